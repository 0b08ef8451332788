# Runs the functions named step_NAME side by side, each once those that it needs have passed. No step
# outlives its time limit or Ctrl-C. `scripts/test` sources this, and sets `needs`, `follows`, `urgent` and `logs`.
# shellcheck shell=bash disable=SC2154

# Only a hang reaches this, even on two cores.
STEP_LIMIT_SECONDS=$((90 * 60))

steps=() groups=()

await_step() {
    until [[ -s $logs/$1.verdict ]]; do sleep 0.2; done
}

# run_step NAME: leaves the step's output in NAME.log, and then its line of the report in NAME.verdict.
run_step() {
    local need began verdict=ok
    for need in ${needs[$1]:-}; do
        await_step "$need"
        grep -qw ok "$logs/$need.verdict" || verdict="NOT RUN"
    done
    for need in ${follows[$1]:-}; do
        [[ " ${steps[*]} " != *" $need "* ]] || await_step "$need"
    done
    began=$SECONDS
    if [[ $verdict == ok ]]; then
        [[ $urgent == *" $1 "* ]] || chrt --idle --pid 0 $BASHPID || true
        # As a job, since the shell ignores `set -e` in a function whose result is tested.
        "step_$1" &>"$logs/$1.log" &
        while kill -0 $! 2>/dev/null && ((SECONDS - began < STEP_LIMIT_SECONDS)); do sleep 0.2; done
        if kill -0 $! 2>/dev/null; then verdict=HUNG; else wait $! || verdict=FAILED; fi
    fi
    printf '%-12s %-7s %4d s, until %4d s\n' "$1" "$verdict" $((SECONDS - began)) $SECONDS | tee "$logs/$1.verdict"
    [[ $verdict != HUNG ]] || kill 0
}

# add_step NAME: adds it to `steps`, after what it needs.
add_step() {
    local need
    [[ " ${steps[*]} " != *" $1 "* ]] || return 0
    for need in ${needs[$1]:-}; do add_step "$need"; done
    steps+=("$1")
}

# A job in the background cannot ask for a password, so this asks once and keeps sudo from forgetting it.
keep_sudo() {
    ((EUID != 0)) || return 0
    sudo true
    while sleep 30 && kill -0 $$; do sudo -n true; done &>/dev/null &
}

# run_steps NAME...: returns when all have ended, and prints the end of each failed step's output.
run_steps() {
    local step
    echo "Running $*. Their output goes to $logs."
    trap 'kill -- "${groups[@]}" 2>/dev/null || true; exit 130' INT TERM HUP
    for step; do add_step "$step"; done
    # With job control, each step is a process group.
    set -m
    for step in "${steps[@]}"; do
        run_step "$step" &
        groups+=("-$!")
    done
    set +m
    wait "${groups[@]#-}" || true
    for step in "${steps[@]}"; do
        grep -qw 'FAILED\|HUNG' "$logs/$step.verdict" || continue
        echo "==== $step"
        sed '/^ *PASS \[/d' "$logs/$step.log" | tail -n 1000
    done
}

# Prints each step's verdict and time, and returns whether all have passed.
report_steps() {
    local step status=0
    for step in "${steps[@]}"; do
        cat "$logs/$step.verdict" && grep -qw ok "$logs/$step.verdict" || status=1
    done
    return $status
}
