/*
 * Keeping one exclusive lock across changes of view (crates/locks; the argument is in crates/locks/README.md).
 *
 * The last two nodes each want the lock once, and give it up at some later time. Up to FAILURES nodes are
 * suspected, rightly or wrongly; a live suspect may return, and a dead one is fenced and replayed.
 * Nodes learn of views late and may skip any. A call is one step at the callee, taken at any time
 * after it was made; a grant crawls along the chain of keepers a step at a time.
 *
 * With DETOURS, a node that wants the lock may also choose other keepers by itself, rightly or wrongly. A detour takes the
 * next number, as a view does, but only messages spread it. With SLOW, that node may stop for ever and is never suspected,
 * so that nothing but a detour ends a wait for it.
 *
 * Safety:   no node accepts the lock while another has it, even a dead one that is not yet replayed.
 * Liveness: every node that stays alive gets the lock.
 *
 * -DNO_SEAL     old keepers go on passing grants after they were read
 * -DNO_COMPARE  the record on the disk is written without comparing
 * -DNO_FLOOR    a node accepts an old grant after reporting to a rebuild
 * -DNO_OUTDATED nobody tells a first keeper that a view it skipped has replaced it
 * -DNO_DETOUR   nobody avoids a keeper that is slow
 * -DNO_PREFIX   a request does not tell its keeper of the detour that it takes
 * -DNO_REDIRECT nobody tells a requester that it has turned to former keepers
 * -DNO_WARNING  nobody tells a former first keeper that sends a grant down its chain
 */

#ifndef DETOURS
#define DETOURS 0
#endif
#ifndef NODES
#define NODES 3
#endif
#ifndef KEEPERS
#define KEEPERS 2
#endif
#ifndef FAILURES
#define FAILURES 2
#endif
#ifndef WANTING
#define WANTING (3 << (NODES - 2))
#endif
#ifndef RETURNS
#define RETURNS 1
#endif

#ifdef SLOW
#define SLOW_DETOURS 1
#else
#define SLOW_DETOURS 0
#endif

/* Views are numbered from 1, and an epoch is the view in which it began. */
#define VIEWS (2 + FAILURES + RETURNS + DETOURS + SLOW_DETOURS)
#define NOBODY NODES
#define ALL ((1 << NODES) - 1)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define LOWEST(set) (HAS(set, 0) -> 0 : (HAS(set, 1) -> 1 : (HAS(set, 2) -> 2 : (HAS(set, 3) -> 3 : NOBODY))))
#define AFTER(set, n) LOWEST((set) & ~(BIT((n) + 1) - 1))

/* The cluster. The partition ranks nodes by number, so the lowest keeper is the first. */
byte newest = 1; /* of views and detours */
byte newest_view = 1;
byte trusted = ALL;
byte keepers[VIEWS];
byte seen[NODES];
byte dead, gone;

/* The sector on the disk. */
byte recorded = 1;

/* Each node's copy of the table in each epoch. */
#define ABSENT 0
#define OPEN 1
#define SEALED 2
#define AT(n, epoch) ((n) * VIEWS + (epoch))
byte copy[NODES * VIEWS];
byte listed[NODES * VIEWS];
byte deciding[NODES]; /* the epoch in which it is first keeper, or 0 */

/* The grant under way in each epoch: for whom, and who is to get it next (NOBODY: the grantee). */
byte grantee[VIEWS];
byte bound_for[VIEWS];

/* The holders. */
byte wanting = WANTING, holding;
byte floor[NODES];

#define ALIVE(n) (!HAS(dead, n))
#define IS_FIRST(n) (LOWEST(keepers[seen[n]]) == (n))

hidden byte i, j;

inline publish_view(number) {
    j = 0;
    for (i : 0 .. NODES - 1) {
        if
        :: HAS(trusted, i) && j < KEEPERS -> keepers[number] = keepers[number] | BIT(i); j++
        :: else
        fi
    }
    newest = number;
    newest_view = newest
}

inline seal(n, epoch) {
#ifndef NO_SEAL
    copy[AT(n, epoch)] = (copy[AT(n, epoch)] == OPEN -> SEALED : copy[AT(n, epoch)]);
#endif
    deciding[n] = (deciding[n] == epoch -> 0 : deciding[n])
}

/* A message brings its receiver's view up to its sender's. */
inline learn(n, number) {
    seen[n] = (seen[n] < number -> number : seen[n]);
    for (i : 1 .. VIEWS - 1) {
        if
        :: keepers[i] != keepers[seen[n]] -> seal(n, i)
        :: else
        fi
    }
    i = 0
}

inline drop_copy(n, epoch) {
    copy[AT(n, epoch)] = ABSENT;
    listed[AT(n, epoch)] = 0
}

inline die(n) {
    for (i : 1 .. VIEWS - 1) { drop_copy(n, i) }
    dead = dead | BIT(n);
    wanting = wanting & ~BIT(n);
    seen[n] = 0; deciding[n] = 0; floor[n] = 0
}

/* A node dies at some moment, and is suspected at a later one. */
#define MAY_FAIL(n) (failures < FAILURES && ALIVE(n) && HAS(trusted, n))
#define FAILURES_OF(n) \
    :: d_step { MAY_FAIL(n) -> failures++; die(n) } \
    :: d_step { MAY_FAIL(n) -> failures++; trusted = trusted & ~BIT(n); publish_view(newest + 1) } \
    :: d_step { FAILURES > 0 && HAS(dead & trusted, n) -> trusted = trusted & ~BIT(n); publish_view(newest + 1) } \
    :: d_step { HAS(dead & ~trusted & ~gone, n) -> gone = gone | BIT(n); holding = holding & ~BIT(n) } \
    :: d_step { returns < RETURNS && ALIVE(n) && !HAS(trusted, n) -> returns++; trusted = trusted | BIT(n); publish_view(newest + 1) }

proctype Failures() {
    byte failures, returns;
end:
    do
    FAILURES_OF(0)
    FAILURES_OF(1)
    FAILURES_OF(2)
#if NODES > 3
    FAILURES_OF(3)
#endif
    od
}

#if DETOURS + SLOW_DETOURS > 0
/* The keepers are then the first that are left without `skipped`, and never fewer than usual. */
inline take_detour(n, skipped) {
    newest++;
    j = 0;
    for (i : 0 .. NODES - 1) {
        if
        :: HAS(trusted, i) && i != skipped && j < KEEPERS -> keepers[newest] = keepers[newest] | BIT(i); j++
        :: else
        fi
    }
    j = 0;
    learn(n, newest)
}

#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MAY_SKIP(n, k) (HAS(wanting, n) && n != k && seen[n] >= newest_view && HAS(keepers[seen[n]], k) && COUNT(trusted) > KEEPERS)
#define MISTAKE(n, k) :: d_step { mistakes < DETOURS && MAY_SKIP(n, k) && !is_slow -> mistakes++; take_detour(n, k) }
/* All who choose the same keepers from the same view choose the same detour. */
#define AVOID(n) :: d_step { is_slow && MAY_SKIP(n, SLOW) -> \
    if :: HAS(keepers[newest], SLOW) -> take_detour(n, SLOW) :: else -> learn(n, newest) fi }

proctype Detours() {
    byte mistakes;
    bool is_slow;
end:
    do
    MISTAKE(NODES - 1, 0)
    MISTAKE(NODES - 1, 1)
    MISTAKE(NODES - 2, 0)
#ifdef SLOW
    :: d_step { !is_slow -> is_slow = true; die(SLOW) }
#ifndef NO_DETOUR
    AVOID(NODES - 1)
    AVOID(NODES - 2)
#endif
#endif
    od
}
#endif

proctype Network(byte epoch) {
    byte n;
end:
    do
    :: d_step {
        grantee[epoch] != NOBODY && bound_for[epoch] != NOBODY ->
        n = bound_for[epoch];
        if
        :: ALIVE(n) && copy[AT(n, epoch)] == OPEN ->
            listed[AT(n, epoch)] = grantee[epoch];
            bound_for[epoch] = AFTER(keepers[epoch], n)
        :: else -> grantee[epoch] = NOBODY; bound_for[epoch] = NOBODY
        fi;
        n = 0
       }
    :: d_step {
        grantee[epoch] != NOBODY && bound_for[epoch] == NOBODY ->
        n = grantee[epoch];
        if
        :: ALIVE(n) && HAS(wanting, n) && epoch >= floor[n] ->
            assert(holding == 0);
            wanting = wanting & ~BIT(n);
            holding = holding | BIT(n)
        :: else
        fi;
        grantee[epoch] = NOBODY;
        n = 0
       }
    od
}

/* A request goes to the first keeper that its node knows of. Every node hears of views in the end, but not of detours. */
#define ITS_FIRST(n) LOWEST(keepers[seen[n]])
#define ASKS(n) (HAS(wanting, n) && ITS_FIRST(n) != NOBODY && ALIVE(ITS_FIRST(n)))
#define TURNS_TO_ME(n) (DETOURS + SLOW_DETOURS == 0 || ITS_FIRST(n) == me)

/* The first keeper may grant to n: the table lists nobody else who has not let go, or gone. */
#define LISTED listed[AT(me, deciding[me])]
#define IS_FREE (LISTED == NOBODY || HAS(gone, LISTED) || ALIVE(LISTED) && !HAS(wanting | holding, LISTED))
#define MAY_GRANT(n) (ALIVE(me) && deciding[me] != 0 && grantee[deciding[me]] == NOBODY && (HAS(wanting, n) && TURNS_TO_ME(n) || HAS(dead & trusted & WANTING, n) && LISTED != n) \
    && (IS_FREE || LISTED == n && ALIVE(n) && deciding[me] >= floor[n] && !IS_BROKEN))
#define SECOND AFTER(keepers[deciding[me]], me)
#define THIRD AFTER(keepers[deciding[me]], SECOND)
#define DROPS(n) (n != NOBODY && (!ALIVE(n) || copy[AT(n, deciding[me])] != OPEN))
#define IS_BROKEN (DROPS(SECOND) || DROPS(THIRD))

inline grant(n) {
    LISTED = n;
    grantee[deciding[me]] = n;
    bound_for[deciding[me]] = SECOND
}

/* Node n finds this first keeper's epoch sealed or too old, and says so to the first keeper of its view. */
#define COMPLAINS(n) (ALIVE(me) && deciding[me] != 0 && ALIVE(n) && LOWEST(keepers[seen[n]]) == me \
    && (copy[AT(n, deciding[me])] == SEALED || floor[n] > deciding[me] && HAS(wanting, n)))
#define OUTDATED(n) d_step { COMPLAINS(n) -> seal(me, deciding[me]); learn(me, seen[n]) }

/* Keeper n gets a grant from a first keeper that has not heard of a detour, and says so. */
#define WARNS(n) (ALIVE(me) && deciding[me] != 0 && n != NOBODY && ALIVE(n) && seen[n] > seen[me])

proctype Node(byte me) {
end:
    do
    :: d_step { ALIVE(me) && seen[me] < newest_view -> learn(me, newest_view) }
#if DETOURS + SLOW_DETOURS > 0
#ifndef NO_PREFIX
    :: d_step { ASKS(me) && seen[ITS_FIRST(me)] < seen[me] -> j = ITS_FIRST(me); learn(j, seen[me]); j = 0 }
#endif
#ifndef NO_REDIRECT
    :: d_step { ASKS(me) && seen[ITS_FIRST(me)] > seen[me] -> j = seen[ITS_FIRST(me)]; learn(me, j); j = 0 }
#endif
#ifndef NO_WARNING
    :: d_step { WARNS(SECOND) -> j = seen[SECOND]; learn(me, j); j = 0 }
    :: d_step { WARNS(THIRD) -> j = seen[THIRD]; learn(me, j); j = 0 }
#endif
    :: d_step { ALIVE(me) && IS_FIRST(me) && deciding[me] == 0 && recorded > seen[me] -> learn(me, recorded) }
#endif
    :: d_step { ALIVE(me) && HAS(holding, me) -> holding = holding & ~BIT(me) }
    :: d_step { MAY_GRANT(0) -> grant(0) }
    :: d_step { MAY_GRANT(1) -> grant(1) }
    :: d_step { MAY_GRANT(2) -> grant(2) }
#if NODES > 3
    :: d_step { MAY_GRANT(3) -> grant(3) }
#endif
#ifndef NO_OUTDATED
    :: OUTDATED(1)
    :: OUTDATED(2)
#if NODES > 3
    :: OUTDATED(3)
#endif
#endif
    od
}

#define READ_FROM(n) d_step { \
    HAS(keepers[previous], n) && ALIVE(n) -> learn(n, epoch); seal(n, previous); table = listed[AT(n, previous)] }

proctype Takeover(byte me) {
    byte epoch, previous, table, left, n;
end:
    atomic {
        ALIVE(me) && IS_FIRST(me) && deciding[me] == 0 && recorded < seen[me] ->
        epoch = seen[me];
        previous = recorded
    };
    {
        if
        :: READ_FROM(0)
        :: READ_FROM(1)
        :: READ_FROM(2)
#if NODES > 3
        :: READ_FROM(3)
#endif
        :: d_step { (keepers[previous] & ~dead) == 0 -> left = ALL; table = NOBODY };
            do
            :: d_step {
                left != 0 && (ALIVE(LOWEST(left)) || HAS(gone, LOWEST(left))) ->
                n = LOWEST(left);
                left = left & ~BIT(n);
                if
                :: ALIVE(n) ->
                    learn(n, epoch);
#ifndef NO_FLOOR
                    floor[n] = (floor[n] < epoch -> epoch : floor[n]);
#endif
                    table = (HAS(holding, n) -> n : table)
                :: else
                fi
               }
            :: left == 0 -> break
            od
        fi;
        left = keepers[epoch];
        do
        :: d_step {
            left != 0 && ALIVE(LOWEST(left)) ->
            n = LOWEST(left);
            left = left & ~BIT(n);
            copy[AT(n, epoch)] = OPEN;
            listed[AT(n, epoch)] = table;
            learn(n, epoch)
           }
        :: left == 0 -> break
        od;
        atomic {
            if
#ifndef NO_COMPARE
            :: recorded != previous
#endif
            :: else ->
                recorded = epoch;
                deciding[me] = (copy[AT(me, epoch)] == OPEN -> epoch : 0)
            fi
        }
    } unless { !ALIVE(me) || keepers[seen[me]] != keepers[epoch] };
    atomic { epoch = 0; previous = 0; table = 0; left = 0; n = 0 };
    goto end
}

init {
    byte n;
    atomic {
        d_step {
            publish_view(1);
            for (n : 0 .. NODES - 1) {
                seen[n] = 1;
                if
                :: HAS(keepers[1], n) -> copy[AT(n, 1)] = OPEN; listed[AT(n, 1)] = NOBODY
                :: else
                fi
            }
            for (n : 0 .. VIEWS - 1) {
                grantee[n] = NOBODY;
                bound_for[n] = NOBODY
            }
            deciding[0] = 1
        };
        run Failures();
#if DETOURS + SLOW_DETOURS > 0
        run Detours();
#endif
        for (n : 1 .. VIEWS - 1) { run Network(n) }
        for (n : 0 .. NODES - 1) { run Node(n); run Takeover(n) }
    }
}

/* While no node is trusted there are no keepers, and everyone waits. */
ltl served { <> [] (trusted == 0 || wanting == 0) }
