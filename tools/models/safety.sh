# What the checks of safety share. They source this file, and set `model`.
# shellcheck shell=bash
set -euo pipefail

models=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# check DESCRIPTION ERRORS [DEFINE...]
check() {
    spin "${@:3}" -a "$model" >/dev/null
    cc -O1 -w -DSAFETY -o pan pan.c
    ./pan -m1000000 >report || true
    grep -q "errors: $2" report && ! grep -q 'too small' report || { cat report; exit 1; }
    [[ $2 == 0 ]] || grep -q '^pan:1: assertion violated' report || { cat report; exit 1; }
    printf '%-48s %s counterexamples (%s states)\n' "$1" "$2" "$(awk '/states, stored/ { print $1 }' report)"
}
