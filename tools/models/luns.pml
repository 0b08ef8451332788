/*
 * Adding a LUN against fencing.
 *
 * Two nodes have their keys on the first LUN. Each may learn of a second at any time after it has been published, and then
 * registers and writes there. Each may also fence the other, and a third party fences node 0. Any of them may stop anywhere.
 *
 * Once a fence is proved, no write of its victim lands on either LUN. And of two nodes that fence each other, one keeps its
 * key on both.
 *
 * Each define takes one rule out:
 *   NO_PROOF      a node writes to the new LUN without looking for its key on the first
 *   EARLY_PROOF   it looks before it registers
 *   EARLY_LIST    a fencer reads the list of LUNs before it preempts on the first
 *   FIRST_ONLY    a fencer preempts only on the first
 *   NO_RESET      a fencer that finds no key on the new LUN takes that for proof
 *   LOSER_GOES_ON a fencer that has lost its own key goes on to the new LUN
 */

#define TOOL 2

bool published;
bool on_first[3] = 1;
bool on_new[3];
bool has_registered[3]; /* a handle registers only once on each LUN */
bool may_write[3];
bool held[2];           /* the new LUN has accepted a write, which has not landed */
bool proved[2];

active proctype adder() {
    published = 1
}

inline take_up(me) {
#ifdef EARLY_PROOF
    if :: on_first[me] :: else -> goto over fi;
#endif
    atomic { on_new[me] = on_new[me] || !has_registered[me]; has_registered[me] = 1 };
#if !defined(NO_PROOF) && !defined(EARLY_PROOF)
    if :: on_first[me] :: else -> goto over fi;
#endif
    may_write[me] = 1
}

proctype node(byte me) {
end_waiting:
    published;
    take_up(me);
end_writing:
    do
    :: atomic { on_new[me] && !held[me] -> held[me] = 1 }
    od;
over:
    skip
}

proctype array(byte owner) {
end_idle:
    do
    :: atomic { held[owner] -> assert(!proved[owner]); held[owner] = 0 }
    od
}

proctype fencer(byte me; byte victim) {
    bool knows, is_whole = 1;
#ifdef EARLY_LIST
    knows = published;
#endif
    if
    :: atomic { on_first[me] -> is_whole = on_first[victim]; on_first[victim] = 0 }
#ifdef LOSER_GOES_ON
    :: !on_first[me] -> is_whole = 0
#else
    :: !on_first[me] -> goto over
#endif
    fi;
#if !defined(EARLY_LIST) && !defined(FIRST_ONLY)
    knows = published;
#endif
    if
    :: knows ->
        if
        :: !may_write[me] -> take_up(me)
        :: else
        fi;
        if
        :: atomic { on_new[me] && on_new[victim] -> on_new[victim] = 0; assert(!on_first[victim]) };
            /* A preemption waits for the writes of the registration that it takes. */
            !held[victim]
        :: !on_new[me] -> goto over
        :: atomic { on_new[me] && !on_new[victim] } ->
#ifndef NO_RESET
            is_whole = 0
#else
            is_whole = 1
#endif
        fi;
        if
        :: !is_whole -> !held[victim] /* the reset */
        :: else
        fi
    :: else
    fi;
    proved[victim] = 1;
over:
    skip
}

init {
    atomic {
        run node(0); run node(1); run array(0); run array(1);
        run fencer(0, 1); run fencer(1, 0); run fencer(TOOL, 0)
    }
}
