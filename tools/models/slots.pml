/*
 * The slot protocol: crates/cluster/src/{recovery,membership}.
 *
 * Three machines contend for one slot: its owner, which comes back as a second incarnation, and
 * two survivors. Any two of these four may fail, at any step. To fail is to be taken for dead, and
 * a node that is may have crashed, or may only have paused and run on until it is fenced.
 *
 * Each atomic step is one command to the disk. A compare-and-write with its retries is one step,
 * and so is a fence with its drain. Time appears only as the order of steps.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_GENERATION         the slot lock is taken without comparing the generation
 *   -DNO_RECOVERER_FENCE    a recoverer is replaced without being fenced
 *   -DNO_LEASE              nobody waits for the dead node's lease
 *   -DNO_TAKEOVER           a dead recoverer keeps the slot lock (liveness)
 */

#define OWNER    0
#define REMOUNT  1
#define NODES    4
#define NOBODY   NODES
#define FAILURES 2

/* The disk: the keys, the control sector, the journal, and the slot's entry in the view. */
bool registered[NODES] = true;
byte generation = 0;
byte tenant = OWNER;
byte recoverer = NOBODY;
byte journal = OWNER;           /* whose records it holds */
byte member = OWNER;
byte member_generation = 0;

/* The world. */
bool taken_for_dead[NODES + 1];
bool crashed[NODES];
bool has_lease[NODES];

/* Only for the checks. */
bool is_recovering[NODES];
bool was_recovered[NODES];

#ifdef NO_GENERATION
#define IS_STILL_THERE (tenant != NOBODY)
#else
#define IS_STILL_THERE (tenant != NOBODY && generation == dead_generation)
#endif

/* A member's locks go to others when it leaves the view. */
inline dismiss() {
    assert(journal != member && !has_lease[member]);
    member = NOBODY
}

inline take_slot_lock() {
    do
    :: atomic { !IS_STILL_THERE -> break }
    :: atomic { IS_STILL_THERE && recoverer == displaced -> recoverer = me; has_lock = true; break }
#ifndef NO_TAKEOVER
    :: atomic { IS_STILL_THERE && recoverer != displaced && taken_for_dead[recoverer] -> holder = recoverer };
#ifndef NO_RECOVERER_FENCE
       registered[holder] = false;
#endif
       atomic { displaced = holder; holder = 0 }
#endif
    od;
    displaced = NOBODY
}

inline recover() {
    /* 1. Fence. */
    registered[dead] = false;

    /* 2. Take the slot lock. */
    take_slot_lock();
    if
    :: has_lock ->
        /* 3. Replay: never a living node's journal, and never beside another recoverer. */
        atomic {
            assert(tenant == dead && !registered[dead] && recoverer == me);
            journal = NOBODY
        };
#ifndef NO_LEASE
        /* Once fenced it cannot renew, so waiting ends its lease. */
        has_lease[dead] = false;
#endif
        /* 4. Raise the generation and free the slot. */
        atomic {
            if
            :: IS_STILL_THERE ->
                assert(!was_recovered[dead] && journal == NOBODY);
                was_recovered[dead] = true;
                generation++; tenant = NOBODY; recoverer = NOBODY
            :: else
            fi;
            has_lock = false
        }
    :: else
    fi
}

proctype Node(byte me) {
    byte dead, dead_generation, holder, displaced = NOBODY;
    bool has_lock, has_claimed = (me == OWNER);

    {
end:    do
        /* Claim the free slot, and enter the view in the place of the last incarnation. */
        :: atomic {
               me == REMOUNT && !has_claimed && tenant == NOBODY ->
               assert(journal == NOBODY);
               tenant = me; has_claimed = true
           };
           atomic {
               if :: member != NOBODY -> dismiss() :: else fi;
               member = me; member_generation = generation
           }

        /* Work: a write that the disk accepts also renews the lease. */
        :: atomic { has_claimed -> assert(tenant == me); journal = me; has_lease[me] = true }

        /* Any number of nodes may set about the same recovery, on knowledge of any age. */
        :: atomic {
               !has_claimed && taken_for_dead[tenant] ->
               dead = tenant; dead_generation = generation; is_recovering[me] = true
           };
           recover();
           atomic { dead = 0; dead_generation = 0; is_recovering[me] = false }

        /* Whoever sees that the generation has risen takes the member out of the view. */
        :: atomic { !has_claimed && member != NOBODY && generation > member_generation -> dismiss() }
        od
    } unless { crashed[me] || !registered[me] }
}

init {
    byte failures, victim;
    atomic {
        has_lease[OWNER] = true;
        run Node(OWNER); run Node(REMOUNT); run Node(2); run Node(3)
    };
    do
    :: atomic {
           failures < FAILURES ->
           select (victim : 0 .. NODES - 1);
           taken_for_dead[victim] = true;
           if :: crashed[victim] = true :: skip fi;
           victim = 0; failures++
       }
    :: break
    od;
    /* Time goes on. Without this a deadlock is no cycle, and the search for cycles misses it. */
    do
    :: victim = 1 - victim
    od
}

#define IS_AT_REST(node) (taken_for_dead[node] || !is_recovering[node])
#define NOBODY_WAITS (IS_AT_REST(1) && IS_AT_REST(2) && IS_AT_REST(3))
#define THE_DEAD_ARE_GONE (!taken_for_dead[tenant] && !taken_for_dead[member])
#define THE_OWNER_IS_BACK (!taken_for_dead[OWNER] || taken_for_dead[REMOUNT] || member == REMOUNT)

#ifdef LIVENESS
ltl recovery_ends { <> [] (THE_DEAD_ARE_GONE && NOBODY_WAITS && THE_OWNER_IS_BACK) }
#endif
