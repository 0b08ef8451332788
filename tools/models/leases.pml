/*
 * Voiding a lease without a fence (crates/cluster/src/{liveness/heartbeat,detection/void}.rs and crates/locks/src/cache/void.rs;
 * the argument is in crates/cluster/README.md).
 *
 * A reader caches one lock and answers from it. It may be suspected, and may pause, between any two steps, and
 * so may each of two guardians and the lock's keeper. A writer takes the lock whenever the keeper lets it. The
 * reader and the keeper learn of views late, and may skip any. Each atomic step is one command or one message.
 *
 * Safety: the reader never answers from an old copy, nor carries one into an exclusive grant, and the contents
 * never change under its pages.
 *
 * A call may also be answered with no lease, once a heartbeat that followed its start has renewed one, however long
 * ago that has run out. The copy must then have been up to date when the call began.
 *
 * The reader starts with the lock shared. With -DLOCKS it has created the key, and may downgrade it unasked.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_CHECK       a node renews its lease although its heartbeat found a mark
 *   -DNO_FRESH_VIEW  it goes by a view that it read before it replaced the mark
 *   -DNO_COUNT_OUT   a guardian does not wait for the lease to end
 *   -DNO_REMARK      a guardian that loses the race for the view tries again without a new mark
 *   -DNO_LATER_BEAT  a call without a lease goes by a heartbeat from before it began
 *   -DNO_SETTLING    it goes by any heartbeat that has succeeded, though that or an earlier one met a mark
 * and with -DLOCKS:
 *   -DNO_NOTE_VIEW   the keeper uses the watermark without catching up with its writer's view
 *   -DNO_CLOSE       a void node leaves its requests open
 *   -DNO_HOLD_BACK   it asks for locks before it has cleared itself
 *   -DNO_PAGES       the writer changes the contents without waiting for a void reader
 *
 * All that takes for granted that a lease which has been counted out has ended. -DTERMS checks this with a clock, for
 * heartbeats that each state their own lease and the time to drop their pages (crates/cluster/src/liveness/terms.rs):
 *   -DNO_RUN_DOWN    a heartbeat states a shorter lease than is left of an earlier one
 *   -DNO_READING     the others count the usual lease, whatever is stated
 *   -DNO_CONFIRMING  pages are exposed as soon as their heartbeat has been sent
 *   -DNO_LOWERING    a drop time is relied on while a shorter one is in flight
 *   -DNO_FILL_LEASE  a page is filled without a lease
 */

#ifdef TERMS

#define TIME_MAX  9
#define BEATS     3
#define LEASE_MAX 3
#define PAGES_MAX 2

byte time;

/* The heartbeat on the disk. */
byte count, stated_lease, stated_drop;
bool is_fenced;

/* The node. While its lease is out, its watchdog drops one page at each tick. */
byte lease_end, lease_until, pages, pages_allowed;

#define HAS_LEASE (time < lease_end)

/* A heartbeat is sent, lands, and is confirmed, with any time in between. The last can come after the fence. */
active proctype Heartbeat() {
    byte lease, drop;
end:
    do
    :: atomic {
           count < BEATS ->
           select(lease : 1 .. LEASE_MAX); select(drop : pages .. PAGES_MAX);
#ifndef NO_RUN_DOWN
           lease = (time + lease < lease_until -> lease_until - time : lease);
#endif
           lease_until = time + lease;
#ifdef NO_CONFIRMING
           pages_allowed = drop
#elif !defined NO_LOWERING
           pages_allowed = (drop < pages_allowed -> drop : pages_allowed)
#endif
       };
end_fenced:
       atomic { !is_fenced -> count++; stated_lease = lease; stated_drop = drop };
       atomic { lease_end = lease_until; pages_allowed = drop; lease = 0; drop = 0 }
    od
}

#ifdef NO_FILL_LEASE
#define MAY_FILL true
#else
#define MAY_FILL HAS_LEASE
#endif

active proctype Machine() {
end:
    do
    :: d_step { MAY_FILL && pages < pages_allowed -> pages++ }
    :: d_step { time < TIME_MAX -> pages = (!HAS_LEASE && pages > 0 -> pages - 1 : pages); time++ }
    :: d_step { pages > 0 -> pages = 0 }
    od
}

#ifdef NO_READING
#define COUNTED 1
#else
#define COUNTED stated_lease
#endif

/* It counts from when it first saw the heartbeat that stands after the fence, or under its mark. */
active proctype Recoverer() {
    byte value, seen;
    atomic { value = count; seen = time };
    atomic { is_fenced = true; seen = (count == value -> seen : time); value = 0 };
end:
    do
    :: d_step { time >= seen + COUNTED -> assert(!HAS_LEASE) }
    :: d_step { time >= seen + COUNTED + stated_drop -> assert(pages == 0) }
    od
}

#else

/* The two halves are checked apart, each with as little of the other as it needs. */
#ifdef LOCKS
#define GUARDIANS  1
#define SUSPICIONS 1
#define BEATS      2
#define TICKETS    2
#else
#define GUARDIANS  2
#define SUSPICIONS 2
#define BEATS      2
#define TICKETS    0
#endif
#define VIEWS (3 * SUSPICIONS + 1)

#define ACTIVE  0
#define SUSPECT 1
#define VOID    2

#define NOTHING   0
#define SHARED    1
#define EXCLUSIVE 2

#define SURE     0
#define MARKED   1
#define REPLACED 2

/* The disk: the reader's heartbeat, and its standing in each view. */
byte count;
bool mark, watermark;
byte watermark_in;
byte newest;
byte standing[VIEWS];

/* The reader. Its lease lasts until the heartbeat that it stems from has been counted out. */
byte seen;
byte lease_from, counted_out;
byte doubt;
byte level, wanted, ticket, asked_in;
bool is_void;

/* The keeper, and its grant to the reader while that is on its way. */
byte keeper_seen;
byte listed, listed_ticket;
byte granted, granted_ticket, granted_in;

/* The writer has the lock, and it came over a void holder. */
bool is_writing, must_ask;

/* The heartbeat that a call on the reader is waiting for, if there is a call. */
byte awaited;

/* Only for the checks: the reader's copy is out of date. */
bool is_stale;

#define HAS_LEASE (lease_from > counted_out)
#define LATER(a, b) ((a) > (b) -> (a) : (b))

inline publish(state) {
    newest++;
    standing[newest] = state
}

inline learn(number) {
    seen = LATER(seen, number);
    if
    :: standing[seen] == VOID ->
        is_void = (level == SHARED);
#ifndef NO_CLOSE
        wanted = NOTHING
#endif
    :: else
    fi
}

inline renew() {
    if
    :: doubt == SURE || doubt == REPLACED && standing[seen] == ACTIVE -> doubt = SURE; lease_from = sent
    :: else
    fi
}

proctype Heartbeat() {
    byte sent;
    bool expects_mark;
end:
    do
    :: atomic {
           sent < BEATS && mark != expects_mark ->
           expects_mark = mark;
#ifndef NO_CHECK
           doubt = MARKED
#endif
       }
    :: atomic { sent < BEATS && mark == expects_mark -> sent++; count = sent; mark = false; expects_mark = false };
       if
       :: doubt == MARKED ->
           atomic {
#ifndef NO_FRESH_VIEW
               learn(newest);
#endif
               doubt = REPLACED
           }
       :: else
       fi;
       atomic { renew() }
    od
}

proctype Guardian() {
    byte base, value;
end:
    do
    :: atomic { standing[newest] == SUSPECT -> base = newest; value = count };
#ifndef NO_COUNT_OUT
       counted_out = LATER(counted_out, value);
#endif
       if
       :: atomic { count == value -> mark = true };
          atomic {
#ifdef NO_REMARK
              base = newest;
#endif
              if
              :: newest == base && standing[base] == SUSPECT -> publish(VOID)
              :: else
              fi;
              base = 0; value = 0
          }
       :: atomic { count != value -> base = 0; value = 0 }
       fi
    od
}

#ifdef NO_HOLD_BACK
#define MAY_ASK true
#else
#define MAY_ASK (standing[seen] != VOID)
#endif

#ifdef NO_LATER_BEAT
#define NEXT_BEAT count
#else
#define NEXT_BEAT (count + 1)
#endif

#ifdef NO_SETTLING
#define IS_CONFIRMED (count >= awaited)
#else
#define IS_CONFIRMED (lease_from >= awaited)
#endif

proctype Reader() {
end:
    do
    :: d_step { seen < newest -> learn(newest) }

    /* It clears itself by a compare-and-write against a view that it has seen. */
    :: d_step { seen == newest && standing[seen] != ACTIVE -> publish(ACTIVE); learn(newest) }

    :: d_step {
           MAY_ASK && !is_void && wanted == NOTHING && level < EXCLUSIVE && ticket < TICKETS ->
           ticket++; wanted = level + 1; asked_in = seen
       }
    :: d_step { wanted != NOTHING && asked_in < seen -> asked_in = seen }
    :: d_step {
           granted != NOTHING ->
           learn(granted_in);
           if
           :: granted == wanted && granted_ticket == ticket -> level = granted; wanted = NOTHING; is_void = false
           :: else
           fi;
           granted = NOTHING; granted_ticket = 0; granted_in = 0
       }

    :: d_step { level == EXCLUSIVE -> level = SHARED; is_void = (standing[seen] == VOID) }
#ifdef LOCKS
    :: d_step { !watermark && level < EXCLUSIVE -> watermark = true; watermark_in = seen }
#endif

    /* A surrender, which empties the kernel too. */
    :: d_step { level != NOTHING -> level = NOTHING; is_void = false; is_stale = false; awaited = 0 }

    :: d_step { level != NOTHING && !is_void && HAS_LEASE -> assert(!is_stale && !is_writing) }

    /* Only a call that has a stale copy can go wrong, so no other is followed. It keeps the lock as it is. */
    :: d_step { level != NOTHING && awaited == 0 && (is_stale || is_writing) -> awaited = NEXT_BEAT }
    :: d_step { awaited > 0 && !is_void && IS_CONFIRMED -> assert(false) }
    od
}

#define IS_IN_THE_WAY (listed == EXCLUSIVE || listed == SHARED && standing[keeper_seen] != VOID)

proctype Keeper() {
end:
    do
    :: d_step { keeper_seen < newest -> keeper_seen = newest }

    /* A request, and a release, bring the keeper's view up to the sender's. */
    :: d_step {
           wanted != NOTHING && listed_ticket < ticket && granted == NOTHING && !is_writing ->
           keeper_seen = LATER(keeper_seen, asked_in);
           listed = wanted; listed_ticket = ticket;
           granted = wanted; granted_ticket = ticket; granted_in = keeper_seen
       }
    :: d_step {
           listed > level && (wanted == NOTHING || listed_ticket < ticket) ->
           keeper_seen = LATER(keeper_seen, seen);
           listed = level
       }
    :: d_step {
           watermark && listed == EXCLUSIVE && listed_ticket == 0 ->
#ifndef NO_NOTE_VIEW
           keeper_seen = LATER(keeper_seen, watermark_in);
#endif
           listed = SHARED
       }
    :: d_step { !is_writing && !IS_IN_THE_WAY -> is_writing = true; must_ask = (listed == SHARED) }
    od
}

#ifdef NO_PAGES
#define MAY_WRITE true
#else
#define MAY_WRITE (!must_ask)
#endif

proctype Writer() {
end:
    do
    /* It changes a name or a mode. */
    :: d_step { is_writing -> is_stale = (level != NOTHING) }

    /* It asks the void reader whether that has surrendered, and changes the contents. */
    :: d_step { is_writing && must_ask -> learn(keeper_seen); must_ask = is_void }
    :: d_step { is_writing && MAY_WRITE -> assert(level == NOTHING) }

    :: d_step { is_writing -> is_writing = false; must_ask = false }
    od
}

init {
    byte suspicions;
    atomic {
        level = (TICKETS > 0 -> EXCLUSIVE : SHARED); listed = level;
        run Heartbeat(); run Reader(); run Keeper(); run Writer(); run Guardian();
#if GUARDIANS > 1
        run Guardian()
#endif
    };
end:
    do
    :: d_step { suspicions < SUSPICIONS && standing[newest] == ACTIVE -> suspicions++; publish(SUSPECT) }
    od
}

#endif
