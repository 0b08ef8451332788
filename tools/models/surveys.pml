/*
 * One survey, while its judge, its members and its links change. The code is detection/survey in crates/cluster, whose first
 * lines state what must hold.
 *
 * Time goes in ticks. Machine 0 is cut off from the three others, or nobody is; the cut may heal. Twice, a node dies or is
 * paused, at any time. A paused one wakes, and a dead one may be replaced by a new member, who is called afresh. An answer
 * over a whole link takes up to `DELAY` ticks. Each node counts from when it first saw the survey, and any may be the judge.
 *
 * Safety: no node is evicted unless it was cut off. And none of the three is, while two of them have been running for long
 * enough to hear each other. Progress: the survey ends while any node goes on running.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_NEWCOMERS   nobody calls a newcomer, and the judge overlooks its own report until that is final
 *   -DNO_TIME        a newcomer's answer is missed as soon as it has been called
 *   -DBLAME_SILENT   a missing answer counts though one of the two has not been running
 *   -DRESTART        the judge's clock starts again when the members change
 */

#define NODES    4
#define DELAY    1
/* A report is final after LENGTH ticks, and the judge waits for all of them until LATE. */
#define LENGTH   4
#define LATE     7
/* A call that is so old has had its time. */
#define DUE      2

#define PAIR(a, b) (a * NODES + b)
#define REACHES(a, b) (!is_cut || (a != 0 && b != 0))

mtype = { RUNS, PAUSED, DEAD };
mtype state[NODES];
/* For how long each has taken part, has been a judge, and has run without a break. */
byte age[NODES], judging[NODES], steady[NODES];
/* Of each call: its age, for how long it could have been answered, and whether it was. */
byte called[NODES * NODES], possible[NODES * NODES];
bool heard[NODES * NODES];
bool is_new[NODES];
bool is_cut, was_cut, is_prompt, is_over;
byte faults;

hidden byte a, b, many, settled, is_due, all_final, has_cut;
hidden byte counts[NODES];

#define IS_FINAL(n) (state[n] == RUNS && age[n] >= LENGTH)
#ifdef NO_NEWCOMERS
#define SAYS_WHOLE(a, b) (IS_FINAL(a) && !is_new[b] && heard[PAIR(a, b)])
#else
#define SAYS_WHOLE(a, b) (state[a] == RUNS && heard[PAIR(a, b)])
#endif
#ifdef NO_TIME
#define HAS_HAD_TIME(a, b) true
#else
#define HAS_HAD_TIME(a, b) (called[PAIR(a, b)] >= DUE)
#endif
/* A new member may have been beating long before it could be called. One that has woken has not. */
#ifdef BLAME_SILENT
#define IS_LIABLE(n) true
#else
#define IS_LIABLE(n) (state[n] == RUNS && (steady[n] > DELAY || (is_new[n] && steady[n] > 0)))
#endif
#define IS_WHOLE(a, b) (SAYS_WHOLE(a, b) || SAYS_WHOLE(b, a))
#define IS_CUT(a, b) (IS_FINAL(a) && IS_LIABLE(a) && IS_LIABLE(b) && HAS_HAD_TIME(a, b) && !IS_WHOLE(a, b))

inline replace(n) {
    d_step {
        state[n] = RUNS; is_new[n] = true; age[n] = 0; judging[n] = 0;
        for (a : 0 .. NODES - 1) {
            called[PAIR(a, n)] = 0; possible[PAIR(a, n)] = 0; heard[PAIR(a, n)] = false;
            called[PAIR(n, a)] = 0; possible[PAIR(n, a)] = 0; heard[PAIR(n, a)] = false;
#ifdef RESTART
            judging[a] = 0;
#endif
        }
        skip
    }
}

inline change(n) {
    if
    :: state[n] == RUNS && faults < 2 -> faults++; steady[n] = 0; is_new[n] = false; state[n] = PAUSED
    :: state[n] == RUNS && faults < 2 -> faults++; steady[n] = 0; state[n] = DEAD
    :: state[n] == PAUSED -> state[n] = RUNS
    :: state[n] == DEAD -> replace(n)
    :: true
    fi
}

inline tick() {
    for (a : 0 .. NODES - 1) {
        if
        :: state[a] == RUNS ->
            age[a]++; judging[a]++; steady[a]++;
            for (b : 0 .. NODES - 1) {
                called[PAIR(a, b)] = called[PAIR(a, b)] + (called[PAIR(a, b)] < DUE);
                if
                :: a != b && state[b] == RUNS && REACHES(a, b) && !heard[PAIR(a, b)] ->
                    heard[PAIR(a, b)] = is_prompt || possible[PAIR(a, b)] == DELAY;
                    possible[PAIR(a, b)] = (heard[PAIR(a, b)] -> 0 : possible[PAIR(a, b)] + 1)
                :: else
                fi
            }
        :: else
        fi
    }
}

/* The sides are machine 0, and those of the others that are known to reach each other. A tie may go either way. */
inline judge() {
    is_due = false; all_final = true; many = 0; settled = 0; has_cut = false;
    for (a : 0 .. NODES - 1) {
        is_due = is_due || (state[a] == RUNS && judging[a] >= LATE);
        all_final = all_final && IS_FINAL(a)
    }
    is_over = is_due || all_final;
    for (a : 0 .. NODES - 1) {
        assert(is_over || state[a] != RUNS || age[a] < LATE);
        counts[a] = false;
        for (b : 0 .. NODES - 1) {
            if
            :: is_over && a != b && IS_CUT(a, b) -> assert(was_cut && (a == 0 || b == 0)); has_cut = true
            :: else -> counts[a] = counts[a] || (a != b && a != 0 && b != 0 && IS_WHOLE(a, b))
            fi
        }
        many = many + counts[a];
        settled = settled + (a != 0 && state[a] == RUNS && steady[a] > DELAY)
    }
    assert(!has_cut || settled < 2 || many >= 2)
}

active proctype survey() {
    d_step { for (a : 0 .. NODES - 1) { state[a] = RUNS }; skip }
    if :: is_cut = true; was_cut = true :: true fi;
    do
    :: is_over -> break
    :: atomic {
        !is_over ->
        change(0); change(1); change(2); change(3);
        if :: is_cut = false :: true fi;
        if :: is_prompt = true :: true fi;
        skip;
        d_step { tick(); judge(); is_prompt = false }
    }
    od
}
