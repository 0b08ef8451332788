/*
 * The values that a keeper hands to readers (crates/locks/src/{keeper/values,cache/offers,cache/first_recall}.rs; the argument
 * is in crates/locks/README.md).
 *
 * A sender has one key shared, as its creator or under a grant. It offers the value, answers recalls with it, and gives the lock
 * up, each at any time. Its messages to the keeper stay in order, and take any time. Meanwhile it may become void and return, and
 * the partition may go to another keeper and come back. A writer takes the lock whenever the table lets it.
 *
 * Safety: no reader is given a value from before the last write.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_ROUTE  an offer counts in a later view than its own
 *   -DNO_VOID   a void lock's value is sent
 *   -DNO_TERM   a keeper that has the partition again uses the values that it had before
 *   -DNO_STAY   a creator that is left alone in the table is dropped from it without its release
 */

#define VIEWS 6
#define NONE 255

mtype = { VALUE, RELEASE, UNLISTED, EXCLUSIVE, SHARED, RELEASED };

byte written;

/* The views. In each the sender is void or not, and the partition is with the keeper or away. */
byte newest = 1;
bool is_void[VIEWS], is_away[VIEWS];

/* What the table says of the sender. A creator that is not listed may have anything. */
#ifdef READER
mtype row = SHARED;
#else
mtype row = UNLISTED;
#endif

/* The keeper. `epoch` is 0 while its grants do not arrive. */
byte keeper_view = 1, epoch = 1, value = NONE;

/* The sender, whose copy is of the time before all writes. */
byte sender_view = 1, recalled_in;
bool holds = true, is_lost;

/* Each message has the view that it brings along, and the epoch that it names. */
chan to_keeper = [3] of { mtype, byte, byte };

inline publish(void, away) {
    newest++;
    is_void[newest] = void;
    is_away[newest] = away
}

/* A node is trusted again only after it has seen that it was void. */
active proctype Views() {
end:
    do
    :: d_step { newest + 1 < VIEWS && !is_void[newest] -> publish(true, is_away[newest - 1]) }
    :: d_step { newest + 1 < VIEWS && is_void[newest] && is_lost -> publish(false, is_away[newest - 1]) }
    :: d_step { newest + 1 < VIEWS -> publish(is_void[newest - 1], !is_away[newest - 1]) }
    od
}

inline sender_learns(view) {
    sender_view = (sender_view < view -> view : sender_view);
    is_lost = is_lost || is_void[sender_view]
}

#ifdef NO_VOID
#define HAS_VALUE holds
#else
#define HAS_VALUE (holds && !is_lost)
#endif
#define CAN_SEND (!is_away[sender_view] && len(to_keeper) < 3)

active proctype Sender() {
end:
    do
    :: d_step { sender_view < newest -> sender_learns(newest) }
    :: d_step { HAS_VALUE && CAN_SEND -> to_keeper ! VALUE, sender_view, sender_view }
    :: d_step { HAS_VALUE && CAN_SEND && recalled_in > 0 && sender_view >= recalled_in ->
                to_keeper ! VALUE, sender_view, recalled_in; recalled_in = 0 }
    :: d_step { CAN_SEND -> holds = false; to_keeper ! RELEASE, sender_view, 0 }
    :: d_step { is_away[sender_view] && epoch == 0 -> holds = false; row = RELEASED }
    od
}

active proctype Keeper() {
    mtype kind;
    byte view, named;
end:
    do
    :: d_step { keeper_view < newest -> keeper_view = newest }

    /* Another keeper takes over, lets a writer in, and is replaced by this one. */
    :: d_step { is_away[newest] && epoch != 0 -> epoch = 0 }
    :: d_step { is_away[newest] && epoch == 0 && (row == RELEASED || row == SHARED && is_void[newest]) -> written = 1 }
    :: d_step { !is_away[newest] && epoch == 0 ->
                keeper_view = newest; epoch = newest;
#ifndef NO_TERM
                value = NONE
#endif
       }

    :: d_step { epoch != 0 && len(to_keeper) > 0 ->
                to_keeper ? kind, view, named;
                keeper_view = (keeper_view < view -> view : keeper_view);
                if
                :: kind == RELEASE -> row = RELEASED
                :: kind == VALUE && row == EXCLUSIVE -> row = SHARED; value = (named == epoch -> 0 : value)
#ifdef NO_ROUTE
                :: kind == VALUE && row != EXCLUSIVE -> value = 0
#else
                :: kind == VALUE && row != EXCLUSIVE -> value = (named == keeper_view -> 0 : value)
#endif
                fi;
                kind = 0; view = 0; named = 0
       }

#ifndef READER
    /* A request lists the creator, and a watermark lowers it. */
    :: d_step { epoch != 0 && row == UNLISTED -> row = (value == NONE -> EXCLUSIVE : SHARED) }
    :: d_step { epoch != 0 && row == EXCLUSIVE && recalled_in != epoch -> recalled_in = epoch }
    :: d_step { epoch != 0 && row == EXCLUSIVE && is_void[keeper_view] -> row = SHARED }
    :: d_step { epoch != 0 && row == RELEASED -> row = UNLISTED }
#ifdef NO_STAY
    :: d_step { epoch != 0 && row == SHARED && !is_void[keeper_view] -> row = UNLISTED }
#endif
#endif

    :: d_step { epoch != 0 && (row == RELEASED || row == SHARED && is_void[keeper_view]) -> written = 1; value = NONE }
    :: d_step { epoch != 0 && (row == RELEASED || row == SHARED) && value != NONE -> assert(value == written) }
    od
}
