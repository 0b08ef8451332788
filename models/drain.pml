/*
 * When a drain needs no reset, with more than two paths: `Registrar::drain` in crates/iscsi/src/registrar.rs.
 * paths.pml has only two, and with data connections a node usually has more.
 *
 * One path loses its connection with a write that is past recall. Others are admitted, retired and drained from, in
 * any order. A fencer takes any key away at any time, so a GOOD answer to the node's own preemption may be for some
 * other path than the lost one. The node must never take the write to have ended while it can still land.
 *
 *   -DNO_COUNT    a GOOD answer is trusted without counting the registrations; it must give a counterexample
 */

#define PATHS      4
#define LOST       0
#define NONE       0
#define KEY        1
#define CANDIDATE  2
#define DRAINING   3

#define ANY_PATH(is)  (is(0) || is(1) || is(2) || is(3))
#define SUM(of)       (of(0) + of(1) + of(2) + of(3))
#define VOUCHES(q)    (key[q] == KEY || key[q] == DRAINING)
#define HAS_KEY(q)    (key[q] == KEY -> 1 : 0)
#define EXPECTED(q)   (q != p && may_be_registered[q] -> 1 : 0)

byte key[PATHS] = { KEY, NONE, NONE, NONE };
bool may_be_registered[PATHS] = { true, false, false, false };
bool is_older[PATHS];           /* the path has had the key since before the write was sent */
bool is_sent;
bool can_land;

inline take(k) {
    key[0] = (key[0] == k -> NONE : key[0]); key[1] = (key[1] == k -> NONE : key[1]);
    key[2] = (key[2] == k -> NONE : key[2]); key[3] = (key[3] == k -> NONE : key[3])
}

active proctype disk() {
    atomic {
        key[LOST] == KEY -> is_sent = true; can_land = true;
        is_older[1] = key[1] == KEY; is_older[2] = key[2] == KEY; is_older[3] = key[3] == KEY
    };
    can_land = false
}

active proctype fencer() {
    do
    :: atomic { take(KEY) }
    :: atomic { take(CANDIDATE) }
    :: atomic { take(DRAINING) }
    od
}

active proctype registrar() {
    byte p;
    bool is_covered, took_lost;
    do
    :: select(p : 1 .. 3);
        if
        :: atomic { key[p] == NONE -> key[p] = CANDIDATE; may_be_registered[p] = true; is_older[p] = false };
            ANY_PATH(VOUCHES);
            atomic { key[p] = (key[p] == CANDIDATE -> KEY : key[p]) }
        :: atomic { key[p] == KEY -> key[p] = NONE; may_be_registered[p] = false; is_older[p] = false }
        :: atomic { is_sent && key[p] == KEY -> key[p] = DRAINING }; break
        fi
    od;
#ifdef NO_COUNT
    is_covered = true;
#else
    is_covered = is_older[p] || SUM(HAS_KEY) >= SUM(EXPECTED);
#endif
    atomic { key[p] == DRAINING && SUM(HAS_KEY) > 0 -> took_lost = key[LOST] == KEY; take(KEY) };
    !(took_lost && can_land);
    assert(!is_covered || !can_land)
}
