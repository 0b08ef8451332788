/*
 * A dead node's advisory lock, retained for its successor. The code is recovery/retention.rs in crates/cluster and
 * advisory/retained.rs in crates/fs, and the argument is in journal/decisions/retained-locks.md.
 *
 * Node 0 has a read lock or a write lock on one file, and dies. Nodes 1 and 2 are its successors, one after the other.
 * Each may come at any time or never, and may die at any step. The time runs out whenever it likes, and keepers are
 * replaced or all lost. A rival keeps asking for either kind of lock. Every node's copy of the view may be old.
 *
 * Safety: a successor keeps the lock by the list only if the rival has not found a conflicting one free. A successor that
 * comes before the time is out does keep it. A reader never waits for a read lock, unless all keepers were lost.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DLISTED_LATE    a node is listed when it leaves the view, and not when it expires
 *   -DNEW_KEEPER     a keeper that has not seen the death drops the node's rows
 *   -DEMPTY_REBUILD  a rebuilt table says nothing of retained nodes
 *   -DOLD_VIEW       a grant of the turn brings no view along
 *   -DLOOK_FIRST     the successor looks at the list before it has pinned the turn
 *   -DRELEASE_FIRST  it ends the retention before the next successor would know that it has the lock
 *   -DNO_MARK        a successor does not mark its write lock
 */

#define NODES 3
#define NOBODY 9
#define RIVAL 8

mtype = { absent, alive, dead, expired, gone };
mtype state[NODES];
/* The view's list, as a set, and the copies that the rival and the present successor have. */
byte listed, rivals_list, heirs_list;
/* The keepers' table: who has the turn, who has pinned it, who has marked a write lock, and who is listed for every key. */
byte turn = NOBODY, pins, marks, every_key;
/* Whose lock the mount's tables record. */
byte holder;
bool is_write_lock, is_missed, has_timed_out, is_judged;

#define BIT(node) (1 << (node))
#define IS_MEMBER(node) (state[node] == alive || state[node] == dead || state[node] == expired)
#define MEMBERS (IS_MEMBER(0) | IS_MEMBER(1) << 1 | IS_MEMBER(2) << 2)
#define UNEXPIRED(node) (state[node] == alive || state[node] == dead)
#define ASKED (pins & (UNEXPIRED(0) | UNEXPIRED(1) << 1 | UNEXPIRED(2) << 2))

inline take_turn(who, copy) {
    turn == NOBODY -> turn = who;
#ifndef OLD_VIEW
    copy = listed
#endif
}

/* The keepers forget a node at the earliest moment. */
inline sweep() {
    pins = pins & (MEMBERS | listed); marks = marks & (MEMBERS | listed); every_key = every_key & listed
}

inline may_refresh(copy) {
    if :: copy = listed :: skip fi
}

proctype fate(byte node) {
end_0: atomic { state[node] == alive -> state[node] = dead }
    d_step {
        state[node] = expired;
#ifndef LISTED_LATE
        listed = listed | BIT(node)
#endif
    }
    d_step { state[node] = gone; listed = listed | BIT(node); turn = (turn == node -> NOBODY : turn) }
    d_step { has_timed_out = has_timed_out || (listed & BIT(node)); listed = listed & ~BIT(node); sweep() }
}

proctype keepers() {
end:
    do
#ifdef NEW_KEEPER
    :: d_step { pins = pins & MEMBERS; marks = marks & MEMBERS }
#endif
    /* A rebuild waits until the dead have gone. */
    :: d_step { state[0] != dead && state[1] != dead && state[2] != dead &&
        state[0] != expired && state[1] != expired && state[2] != expired ->
        pins = pins & MEMBERS; marks = marks & MEMBERS;
#ifndef EMPTY_REBUILD
        every_key = listed
#endif
    }
    od
}

proctype rival() {
    bool wants_write, is_refused;
    byte asked, retained;
end:
    do
    :: atomic { take_turn(RIVAL, rivals_list); asked = ASKED; if :: wants_write = true :: wants_write = false fi }
        /* A dead node's answer is the view in which it has expired. */
end_1:  atomic { !(asked & ((state[0] == dead) | (state[1] == dead) << 1 | (state[2] == dead) << 2)) ->
            is_refused = (asked & ASKED) && (wants_write || is_write_lock);
            rivals_list = (asked & ~ASKED -> listed : rivals_list) }
        atomic { may_refresh(rivals_list); retained = rivals_list & (pins | every_key); asked = 0 }
        d_step {
            retained = (wants_write -> retained : retained & (marks | every_key));
            assert(!retained || wants_write || is_write_lock || every_key);
        }
        d_step {
            is_missed = is_missed || (!is_refused && !retained && (wants_write || is_write_lock));
            turn = NOBODY; is_refused = false; wants_write = false; retained = 0; rivals_list = 0
        }
    od
}

proctype successor(byte me) {
    bool is_kept;
end_0: atomic { state[me - 1] == gone && !is_judged -> state[me] = alive; heirs_list = listed }
    {
#ifdef LOOK_FIRST
        is_kept = (heirs_list & BIT(holder)) != 0;
#endif
#ifdef NO_MARK
        skip;
#else
        marks = marks | is_write_lock << me;
#endif
end_1:  atomic { take_turn(me, heirs_list); pins = pins | BIT(me) }
        turn = NOBODY;
        atomic {
            may_refresh(heirs_list);
#ifndef LOOK_FIRST
            is_kept = (heirs_list & BIT(holder)) != 0;
#endif
            assert(!is_kept || !is_missed);
            assert(is_kept || has_timed_out);
            /* The rest is for the proof by testimony. */
            is_judged = !is_kept; heirs_list = 0
        }
end_2:  is_kept;
#ifdef RELEASE_FIRST
        d_step { listed = listed & ~(BIT(me) - 1); sweep() }
#endif
        holder = me;
        d_step { listed = listed & ~(BIT(me) - 1); sweep() }
    } unless { state[me] != alive }
}

init {
    atomic {
        if :: is_write_lock = true :: skip fi;
        state[0] = alive; state[1] = absent; state[2] = absent; pins = 1; marks = is_write_lock;
        run fate(0); run fate(1); run fate(2); run keepers(); run rival(); run successor(1); run successor(2)
    }
}
