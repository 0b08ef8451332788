/*
 * The verdict of death under strain. The code is detection/verdict.rs and liveness/strain.rs in crates/cluster, and the
 * argument is in journal/decisions/one-verdict.md.
 *
 * Time goes in ticks. The ward stalls, ever longer, and may die at any time. Some others have stalled along with it, or none has.
 * Any one of two judges may be the one who acts, and they may change places in each tick. The first may be slow, so that its
 * watch clock crawls. The second stands for a newcomer, which has seen no view clear a suspect.
 *
 * A ward that lives is never fenced, if no stall of it is longer than its usual time, or than FACTOR times what several have
 * stated, within the cap. A dead one is fenced by the cap, and in calm by its usual time. Its heartbeat is only ever read.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DSECOND_JUDGE  a newcomer goes by the usual time alone
 *   -DCANCEL        a slow judge takes its own lateness off the strain
 *   -DOWN_WORD      what the ward alone has stated counts as strain
 *   -DNO_CAP        every wait counts on the watch clock
 *   -DRESTART       a judge that takes over begins to count again
 */

#define USUAL  3
#define FACTOR 3
#define CAP    10
#define LOST_MAX 4
/* A slow judge's watch clock gains one in so many ticks. */
#define CRAWL  4

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

bool is_crowd, is_slow, is_dead, has_changed;
/* The ward: what its heartbeat states, for how long that has stood, and how much longer its stall may last. */
byte stated, still, stall_left;
/* The judge that acts, and what it has counted. */
bit judge;
byte watch, working, phase;

#define STRAIN (is_crowd -> stated : 0)
#define OWED   MAX(USUAL, MIN(FACTOR * STRAIN, CAP))

inline tick() {
    if
    :: is_dead
    :: !is_dead && stall_left > 0 -> stall_left--
    :: !is_dead -> is_dead = true; stall_left = 0
    :: !is_dead ->
        /* A heartbeat lands. It states the time that was lost, or has forgotten some. */
        if
        :: stated = MIN(stated + still, LOST_MAX)
        :: still == 0 -> stated = stated / 2
        fi;
        still = 0; watch = 0; working = 0; has_changed = false;
        stall_left = OWED - 1;
        goto landed
    fi;
    still++; working++;
    phase = (phase + 1) % CRAWL;
    if
    :: judge == 1 || !is_slow || phase == 0 -> watch++
    :: else
    fi;
landed:
    if
    :: skip
    :: judge = 1 - judge; has_changed = true; watch = 0;
#ifdef RESTART
       working = 0
#endif
    fi
}

init {
    byte strain;
    bool is_fenced;
    if :: is_crowd = true :: skip fi;
    if :: is_slow = true :: skip fi;
    do
    :: !is_fenced -> atomic {
        tick();
#if defined(OWN_WORD)
        strain = stated;
#elif defined(SECOND_JUDGE)
        strain = (judge == 1 -> 0 : STRAIN);
#elif defined(CANCEL)
        strain = (judge == 0 && is_slow -> 0 : STRAIN);
#else
        strain = STRAIN;
#endif
        is_fenced = watch >= USUAL && working >= MIN(FACTOR * strain, CAP);
#ifndef NO_CAP
        is_fenced = is_fenced || working >= CAP;
#endif
        strain = 0;
        assert(!is_fenced || is_dead);
        assert(is_fenced || still < CAP);
        assert(is_fenced || still < USUAL || is_crowd || is_slow || has_changed)
    }
    :: else -> break
    od
}
