/*
 * Several paths under one fence: crates/iscsi/src/{registrar,keys,path}.rs and crates/cluster/src/recovery/fence.rs.
 *
 * One node has two paths, and sends one write at any moment: every fault that matters is some one write's.
 * Connections break at any step and any number of times, and what was in flight
 * on them, a write or a change of key, takes effect at any later time unless something ends it. Two fencers set
 * out to fence the node, which never stops trying to get its paths back. Any of the three may stop for good at
 * any step: that needs no code, since only safety is checked. A write that the disk has accepted cannot be
 * aborted, so a preemption removes the key at once and then waits. Its sender may lose the connection meanwhile.
 *
 * With -DSLOT the node has a slot, and the array may lose a registration that has no command in flight. A path that
 * finds no older registration may then still take the key, if the control sector has no fencer's note. And a path that
 * has been registered is vetted: it carries and drains nothing until it has found no note there. A drain that finds
 * the key gone needs no reset if there is no note either. A node that finds a note gives up its writes in doubt.
 *
 * With -DSLOT -DOLD_KEYS the array may also put the plain key back in place of a draining one, and end no session.
 * The node therefore marks its control sector before each drain, and a fencer that finds the mark resets the unit.
 * The write that takes the mark away may be lost with its connection, and land at any later time.
 *
 * No write may land after the fence has been recorded, nor after the node has taken it to be over.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_PROOF          a candidate takes the node's key without looking for an older registration
 *   -DNO_CANDIDATE      a new path registers under the node's key at once, and then looks
 *   -DNO_DRAIN          a write in doubt is sent again at once
 *   -DNO_FENCER_NOTE    a fencer trusts its preemption though another has begun
 *   -DNO_RESET          a missing key is taken for proof
 *   -DNO_NEED_FOR_GOOD  a drain sends its writes again after any answer to a preemption
 * and with -DSLOT:
 *   -DNO_EARLY_NOTE     a fencer leaves its note only after it has preempted
 *   -DNO_VETTING        a path carries writes as soon as it has the key
 *   -DNO_LOOK_FOR_NOTE  a drain takes any missing key for one that the array has lost
 *   -DNO_KEEPING_MARK   a candidate takes the node's key beside a write whose path has lost it
 *   -DNO_STOP_AT_NOTE   a drain whose writes have been given up goes back to the node's key
 * and with -DSLOT -DOLD_KEYS:
 *   -DNO_MARK           a fencer goes by the keys alone
 *   -DNO_LOOK_IN_MARK   a node marks its sector, and drains, though a fencer has left its note there
 *   -DNO_COUNT          the mark is a flag and not a count, so a late write can take a newer one away
 *   -DNO_WAIT_TO_CLEAR  the mark is taken away while a write is still in doubt
 */

#define PATHS  2
#define OTHER  (1 - p)

/* Keys. */
#define NONE        0
#define KEY         1
#define CANDIDATE   2
#define DRAINING(p) (3 + (p))
#define ANY         9

#define VOUCHES(p)   (key[p] != NONE && key[p] != CANDIDATE)

/* The disk. */
byte key[PATHS];
bool on_wire[PATHS];            /* a write that the disk has not looked at yet */
bool accepted[PATHS];           /* a write that is past recall */
byte late_from[PATHS];          /* a change of key that was in flight on a lost connection */
byte late_to[PATHS];
bool has_rival;                 /* the note in the control sector */
bool is_noted;
bool is_recorded;
bool is_marked;                 /* "draining", in the control sector too */
bool late_clear;                /* a write that would take that away, in flight on a lost connection */

#ifdef SLOT
#define MAY_BE_FENCED (is_noted || has_rival)
#else
#define MAY_BE_FENCED true
#endif

/* The node. */
bool is_unvetted[PATHS];
bool is_up[PATHS] = true;
bool is_admitted[PATHS];
bool is_draining[PATHS];
bool has_written[PATHS];        /* since the path's last login */
bool key_in_doubt[PATHS];
bool covers[PATHS];             /* the path has had the key since before the write was sent */
bool knows_marked;
bool has_joined;
bool is_fenced;
byte chosen;                    /* the path that the registrar is working on */
bool is_cut;                    /* whether that has lost its connection since it began */

/* Only for the checks. */
bool is_sent;
bool is_stale[PATHS];
#define IS_OVER (is_sent && !on_wire[0] && !on_wire[1] && !accepted[0] && !accepted[1])

inline lose(p) {
    is_up[p] = false; is_admitted[p] = false; is_draining[p] = false; is_cut = is_cut || chosen == p
}

inline pass_over(p) {
    is_stale[p] = on_wire[p] || accepted[p]
}

/* Sets `good`, after the commands of the paths that had key `k` have ended. */
inline preempt(k) {
    atomic {
        took = (key[0] == k -> 1 : 0) + (key[1] == k -> 2 : 0);
        key[0] = (took & 1 -> NONE : key[0]);
        key[1] = (took & 2 -> NONE : key[1])
    };
    atomic { !(took & 1 && accepted[0]) && !(took & 2 && accepted[1]) -> good = took != 0; took = 0 }
}

inline reset_unit() {
    !accepted[0];
    !accepted[1]
}

active [PATHS] proctype controller() provided (!IS_OVER) {
    byte p = _pid;
    do
    :: atomic { on_wire[p] -> accepted[p] = key[p] != NONE; on_wire[p] = false }
    :: atomic { accepted[p] -> assert(!is_recorded && !is_stale[p]); accepted[p] = false }
#ifdef SLOT
    :: atomic { key[p] != NONE && !on_wire[p] && !accepted[p] && late_to[p] == NONE -> key[p] = NONE }
    :: atomic { is_unvetted[p] && is_up[p] && (is_admitted[p] || is_draining[p]) && !MAY_BE_FENCED -> is_unvetted[p] = false }
#endif
#ifdef OLD_KEYS
    :: atomic { key[p] == DRAINING(p) -> key[p] = KEY }
    :: atomic { late_clear -> is_marked = is_marked && MAY_BE_FENCED; late_clear = false }
#endif
    /* Some other write is refused. */
    :: atomic { key[p] == NONE && (is_admitted[p] || is_draining[p]) -> is_admitted[p] = false; is_draining[p] = false }
    :: atomic { late_to[p] != NONE ->
                key[p] = (late_from[p] == ANY || late_from[p] == key[p] -> late_to[p] : key[p]);
                late_from[p] = NONE; late_to[p] = NONE }
    :: atomic { is_up[p] -> lose(p) }
    /* A login ends what is left of the path's old session. */
    :: atomic { !is_up[p] && !accepted[p] -> on_wire[p] = false; late_from[p] = NONE; late_to[p] = NONE;
                is_up[p] = true; has_written[p] = false; key_in_doubt[p] = false }
    :: atomic { is_up[p] && (is_admitted[p] || is_draining[p]) && !is_unvetted[p] && !is_fenced && !is_sent ->
                on_wire[p] = true; is_sent = true; has_written[p] = true;
                covers[OTHER] = is_admitted[OTHER] }
#ifdef NO_DRAIN
    :: atomic { !is_up[p] -> pass_over(p) }
#endif
    od
}

inline change_key(from, to) {
    if
    :: atomic { !is_cut && (from == ANY || key[p] == from) -> key[p] = to }
    :: atomic { !is_cut && from != ANY && key[p] != from -> is_draining[p] = false; goto next }
    :: atomic { !is_cut ->
                lose(p); late_from[p] = from; late_to[p] = to; key_in_doubt[p] = true; goto next }
    :: atomic { is_cut -> goto next }
    fi
}

inline admit() {
    is_admitted[p] = !is_cut; is_draining[p] = false
}

/* There is only one other path, so a preemption that is answered GOOD has taken its key, whatever came before. */
#ifdef NO_NEED_FOR_GOOD
#define IS_PROOF_BY_ITSELF true
#else
#define IS_PROOF_BY_ITSELF good
#endif

#ifdef NO_KEEPING_MARK
#define MAY_HIDE_A_WRITE false
#else
#define MAY_HIDE_A_WRITE (has_written[OTHER] && key[OTHER] != KEY)
#endif

#ifdef NO_WAIT_TO_CLEAR
#define IS_IN_DOUBT(p) false
#else
#define IS_IN_DOUBT(p) (!is_up[p] && (on_wire[p] || accepted[p]) && !is_stale[p])
#endif

/* One compare-and-write. It raises the count, against which no earlier one can succeed. */
inline mark() {
    atomic {
#ifndef NO_LOOK_IN_MARK
        if :: !knows_marked && MAY_BE_FENCED -> is_fenced = true; goto next :: else fi;
#endif
#ifndef NO_COUNT
        late_clear = false;
#endif
        is_marked = is_marked || !knows_marked; knows_marked = true
    }
}

#define NEEDS_ADMISSION(p) (is_up[p] && !is_fenced && !is_admitted[p] && !is_draining[p])
#define MAY_DRAIN(p)       (is_up[p] && !is_fenced && !is_unvetted[p] && (is_draining[p] || is_admitted[p] && !is_up[1 - p]))

active proctype registrar() provided (!IS_OVER) {
    byte p, took, victim;
    bool good, is_proved, was_gone, must_drain;
    atomic { key[0] = KEY; is_admitted[0] = true; has_joined = true };
next:
    atomic { took = 0; victim = 0; good = false; is_proved = false; was_gone = false; must_drain = false;
             p = 0; chosen = PATHS; is_cut = false };
    if
    :: atomic { if :: NEEDS_ADMISSION(0) -> p = 0 :: NEEDS_ADMISSION(1) -> p = 1 fi; chosen = p };
        if
        :: atomic { key[p] == DRAINING(p) -> is_draining[p] = !is_cut; covers[p] = false }
        :: atomic { key[p] == KEY -> admit() }
        :: atomic { !VOUCHES(p) && has_written[p] -> lose(p) }
        :: atomic { !VOUCHES(p) && !has_written[p] -> covers[p] = false };
#ifdef NO_CANDIDATE
            change_key(ANY, KEY);
            atomic { is_fenced = !VOUCHES(OTHER); admit() }
#else
            change_key(ANY, CANDIDATE);
            atomic {
                must_drain = MAY_HIDE_A_WRITE;
#ifndef NO_PROOF
                if :: !VOUCHES(OTHER) && MAY_BE_FENCED -> is_fenced = true; goto next :: else fi
#endif
            };
#if defined(SLOT) && !defined(NO_VETTING)
            is_unvetted[p] = true;
#endif
            if
            :: must_drain -> change_key(CANDIDATE, DRAINING(p)); is_draining[p] = !is_cut
            :: else -> change_key(CANDIDATE, KEY); atomic { admit() }
            fi
#endif
        fi
#ifdef OLD_KEYS
    :: atomic { is_marked && !is_fenced && !MAY_BE_FENCED && !IS_IN_DOUBT(0) && !IS_IN_DOUBT(1) ->
                knows_marked = false; if :: is_marked = false :: late_clear = true fi }
#endif
    :: atomic { if :: MAY_DRAIN(0) -> p = 0 :: MAY_DRAIN(1) -> p = 1 fi; chosen = p };
#ifdef OLD_KEYS
        mark();
#endif
        if
        :: atomic { !is_draining[p] -> is_admitted[p] = false; is_proved = covers[p]; covers[p] = false };
           change_key(KEY, DRAINING(p))
        :: is_draining[p]
        fi;
        atomic {
            is_draining[p] = !is_cut; lose(OTHER); victim = KEY;
            is_proved = is_proved && !key_in_doubt[OTHER]
        };
        do
        :: atomic { victim != NONE && (is_cut || key[p] != DRAINING(p)) -> is_draining[p] = false; goto next }
        :: atomic { victim != NONE && !is_cut && key[p] == DRAINING(p) -> preempt(victim) };
            atomic { if :: IS_PROOF_BY_ITSELF && !is_up[OTHER] -> pass_over(OTHER) :: else fi;
                     is_proved = is_proved && victim < DRAINING(0); was_gone = was_gone || !good;
                     good = false; victim = key[OTHER] }
        :: atomic { victim != NONE && !is_cut && key[p] == DRAINING(p) ->
                    key[OTHER] = (key[OTHER] == victim -> NONE : key[OTHER]); lose(p); goto next }
        :: victim == NONE -> break
        od;
#ifndef NO_LOOK_FOR_NOTE
        atomic { is_proved = is_proved && !(was_gone && MAY_BE_FENCED); was_gone = false };
#endif
#ifdef SLOT
        if
#ifdef NO_STOP_AT_NOTE
        :: atomic { MAY_BE_FENCED -> is_fenced = true }; change_key(DRAINING(p), KEY); goto next
#else
        :: atomic { MAY_BE_FENCED -> is_fenced = true; goto next }
#endif
        :: true
        fi;
#endif
        if :: !is_proved -> reset_unit() :: else fi;
        atomic { if :: !is_up[OTHER] -> pass_over(OTHER); key_in_doubt[OTHER] = false :: else fi };
        change_key(DRAINING(p), KEY);
        atomic { admit(); covers[p] = false }
    fi;
    goto next
}

/*
 * The fencers are alike, so it is enough to check what one records. Of the other, only the preemptions matter.
 * One that finds no key listed sends none and leaves no note. It records after a reset, as this one may.
 */
active proctype rival() provided (!IS_OVER) {
    byte victim;
    atomic { has_joined -> has_rival = true };
    do
    :: atomic { if :: victim = key[0] :: victim = key[1] fi;
                key[0] = (key[0] == victim -> NONE : key[0]); key[1] = (key[1] == victim -> NONE : key[1]); victim = 0 }
    od
}

active proctype fencer() provided (!IS_OVER) {
    byte took, victim;
    bool good, is_proved;
    atomic {
        has_joined -> victim = KEY; is_proved = true;
#ifndef NO_MARK
        is_proved = !is_marked;
#endif
#if defined(SLOT) && !defined(NO_EARLY_NOTE)
        is_noted = true
#endif
    };
    do
    :: victim != NONE ->
        preempt(victim);
        atomic { is_proved = is_proved && good && victim < DRAINING(0); good = false;
                 victim = (key[0] != NONE -> key[0] : key[1]) }
    :: else -> break
    od;
#ifdef NO_EARLY_NOTE
    is_noted = true;
#endif
    if
#if defined(NO_RESET)
    :: true -> is_recorded = true
#elif defined(NO_FENCER_NOTE)
    :: atomic { is_proved -> is_recorded = true }
#else
    :: atomic { is_proved && !has_rival -> is_recorded = true }
#endif
    :: atomic { is_proved = false }; reset_unit(); is_recorded = true
    fi
}
