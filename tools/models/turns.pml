/*
 * Doing without LIO's lock (crates/iscsi/src/turns.rs and crates/cluster/src/liveness/heartbeat.rs; the argument is in
 * journal/decisions/taking-turns-on-lio.md).
 *
 * The disk compares and writes in two steps, and keeps no two swaps apart. Each atomic step is one command, or half a swap.
 * A node may pause or die between any two, and may lose its connection. Anybody may strike a raised flag at any time.
 *
 * Safety: no swap's write lands on another value than the one that it compared.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_SECOND_LOOK  a node goes by the keys that it listed before it raised its flag
 *   -DNO_BINDING      it sends its swap in whichever login it has
 *   -DLATE_BINDING    it sends it in the login that it had after its second look
 *   -DEARLY_LOWERING  it lowers its flag when its connection is lost, while the swap may still land
 *   -DNO_LOGIN        a flag is struck without a login under its owner's name
 *   -DSAME_KEY        a flag is raised with the same key each time
 *
 * With -DBEATS it is the heartbeats, which are plain writes that nobody marks. A node pauses anywhere, and so does its guardian.
 *
 * Safety: a node has no lease while the view says that it is void, nor when its fenced heartbeat has been counted out.
 *   -DNO_DOUBT        a heartbeat renews the lease though it ends after the lease of the one before
 *   -DEARLY_CHECK     that is judged when it is sent
 *   -DMARKS           the guardian writes its mark all the same
 * With -DOLD_GUARDIAN too, the guardian is of an earlier release and marks, on a disk that keeps swaps apart, though not plain writes:
 *   -DNO_LATE_SWAP    a heartbeat that ends late is not swapped
 */

#ifndef BEATS

#ifndef NODES
#define NODES 2
#endif
#ifndef TURNS
#define TURNS 2
#endif

/* The disk. A flag is 0 while it is lowered. */
byte sector;
byte flag[NODES];

/* Each node's swap at the disk. */
#define NONE     0
#define SENT     1
#define COMPARED 2
byte stage[NODES], expected[NODES];

/* Whether each node's connection stands, and whether it is still the one that its turn is bound to. */
bool is_up[NODES] = true, is_bound[NODES];

#if NODES == 2
#define OTHERS (flag[1 - me])
#else
#define OTHERS (flag[(me + 1) % 3] + flag[(me + 2) % 3])
#endif

proctype Node(byte me) {
    byte turns;
end:
    do
    :: atomic { turns < TURNS && is_up[me] && OTHERS == 0 -> turns++; is_bound[me] = true };
#ifdef SAME_KEY
       flag[me] = 1;
#else
       flag[me] = turns;
#endif
       if
#ifdef NO_SECOND_LOOK
       :: true ->
#else
       :: OTHERS == 0 && flag[me] != 0 ->
#endif
#ifdef LATE_BINDING
           atomic { is_up[me] -> is_bound[me] = true };
#endif
           if
#ifdef NO_BINDING
           :: atomic { is_up[me] -> stage[me] = SENT; expected[me] = sector }
#else
           :: atomic { is_bound[me] -> stage[me] = SENT; expected[me] = sector }
#endif
           :: !is_bound[me]
           fi;
#ifdef EARLY_LOWERING
           stage[me] == NONE || !is_up[me]
#else
           /* It has the answer, or has logged in again. */
           stage[me] == NONE && is_up[me]
#endif
       :: else
       fi;
       flag[me] = 0
    od
}

/* The disk's work for one node. A command outlasts its connection, and a login waits for it. */
proctype Session(byte me) {
end:
    do
    :: d_step { stage[me] == SENT -> stage[me] = (sector == expected[me] -> COMPARED : NONE) }
    :: d_step { stage[me] == COMPARED -> assert(sector == expected[me]); sector++; stage[me] = NONE; expected[me] = 0 }
    :: d_step { is_up[me] -> is_up[me] = false; is_bound[me] = false }
    :: d_step { !is_up[me] && stage[me] == NONE -> is_up[me] = true }
    od
}

/* Any other node, in its wait for this one's flag. */
proctype Striker(byte owner) {
    byte seen;
end:
    do
    :: atomic { flag[owner] != 0 -> seen = flag[owner] };
#ifndef NO_LOGIN
       atomic { stage[owner] == NONE -> is_up[owner] = false; is_bound[owner] = false };
#endif
       atomic { flag[owner] = (flag[owner] == seen -> 0 : flag[owner]); seen = 0 }
    od
}

init {
    byte node;
    atomic {
        for (node : 0 .. NODES - 1) { run Node(node); run Session(node); run Striker(node) }
    }
}

#else

#define BEATS_MAX  4
#define SUSPICIONS 2

#define ACTIVE  0
#define SUSPECT 1
#define VOID    2

#if defined OLD_GUARDIAN || defined MARKS
#define WRITES_MARKS true
#else
#define WRITES_MARKS false
#endif

/* The disk. */
byte count = 1, view, standing;
bool is_marked, is_locked, is_fenced;

/* The node's lease stems from one heartbeat. Those up to `ended` have given leases that are over, by everybody's clock. */
byte lease_from = 1, ended;
#define HAS_LEASE (lease_from > ended)

/* Only an earlier release's disk has a lock that works. */
#ifdef OLD_GUARDIAN
#define IS_FREE (!is_locked)
#else
#define IS_FREE true
#endif

active proctype Node() {
    byte last = 1;
    bool doubts, must_swap;
end:
    do
    :: last < BEATS_MAX ->
       if
       :: last > ended && count == last && !is_marked ->
end_fenced:
           atomic { !is_fenced -> count = last + 1; is_marked = false };
#if !defined EARLY_CHECK && !defined NO_LATE_SWAP
           must_swap = (last <= ended)
#elif defined NO_LATE_SWAP
           doubts = doubts || last <= ended
#endif
       :: else -> must_swap = true
       fi;
       if
       :: must_swap ->
end_refused:
           atomic { !is_fenced && IS_FREE -> doubts = doubts || is_marked; count = last + 1; is_marked = false };
#ifndef NO_DOUBT
           doubts = doubts || last <= ended;
#endif
           must_swap = false
       :: else
       fi;
       last++;
       /* In doubt it reads the view, and needs one that trusts it. */
       doubts = doubts && standing != ACTIVE;
       lease_from = (doubts -> lease_from : last)
    :: d_step { standing != ACTIVE && IS_FREE -> view++; standing = ACTIVE }
    od
}

active proctype Guardian() {
    byte base, value;
end:
    do
    :: atomic { standing == SUSPECT -> base = view; value = count };
       ended = (value > ended -> value : ended);
       if
       :: atomic { count == value -> is_locked = WRITES_MARKS };
          if
          :: WRITES_MARKS -> atomic { count = value; is_marked = true; is_locked = false }
          :: else
          fi;
          atomic {
              if
              :: view == base -> view++; standing = VOID
              :: else
              fi
          }
       :: else
       fi;
       atomic { base = 0; value = 0 }
    od
}

active proctype World() {
    byte suspicions;
end:
    do
    :: d_step { suspicions < SUSPICIONS && standing == ACTIVE -> suspicions++; view++; standing = SUSPECT }
    :: d_step { standing == VOID -> assert(!HAS_LEASE) }
    /* A recoverer counts out the heartbeat that it finds after the fence. */
    :: d_step { !is_fenced -> is_fenced = true }
    :: d_step { is_fenced -> assert(lease_from <= count || !HAS_LEASE) }
    od
}

#endif
