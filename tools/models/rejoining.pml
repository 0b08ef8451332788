/*
 * A mount that outlives its node. The code is in crates/fuse/src/calls/succession, and the argument in
 * journal/decisions/rejoining.md.
 *
 * One kernel has two jobs on one file. Its node may be fenced, crash or be upgraded between any two steps, and a new
 * process then takes over the kernel's connection. Only the kernel and a table of the jobs outlive a process. A peer
 * recovers each node that has gone, and then writes the file, renames it and takes its advisory lock.
 *
 * Safety: no call succeeds for a job that has lost something, or has seen something that was lost or stale. No such
 * job's store reaches the file. No name is stale, no change is made twice, and no old page is written over a newer
 * file. An upgrade that is not too slow fails no job.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DMARK_LATE       a job is entered in the table after its reply, and not before
 *   -DNO_WITNESSES    a job that has only read an unconfirmed change is not entered
 *   -DNO_MAPPERS      a job that has only mapped the file is not barred
 *   -DLATE_PROOF      mappers are spared although their pages went only after the lease had ended
 *   -DNO_LOCKERS      a job that had an advisory lock is not barred
 *   -DNO_EXIT         the successor reads the table while the old process still runs
 *   -DNO_DOUBT        it answers before it has made the kernel doubt its names
 *   -DNO_POISON       it serves pages through an inode that a barred job has mapped
 *   -DRESEND          it carries out a change that the old process had begun
 *   -DNO_WITHHOLDING  an upgrade frees advisory locks, as a leave does
 *   -DNO_FINAL_SYNC   an upgrade hands over with changes that are not durable
 *   -DNO_FINAL_DROP   an upgrade hands over with pages in the kernel
 */

#define LIVES 3

#define ABSENT  0
#define JOINED  1
#define SERVING 2
#define HANDING 3
#define EXITED  4

#define NOBODY 2
#define PEER   3

#define CLEAN 1
#define DIRTY 2

/* The newest process. `earlier_runs` says that the one before it can still answer a call. */
byte life = 1, phase = SERVING;
bool is_fenced, is_recovered, has_buffer, earlier_runs;

/* The table: who would lose something now, who is barred, and whether the last process handed over in order. */
bool at_risk[2], barred[2], is_orderly;
/* The watchdog has dropped all pages within the lease, and none was dirty. */
bool went_in_time;
byte locker = NOBODY;
/* The change under way: whose it is, and whether a process has begun it. */
byte caller = NOBODY;
bool is_begun;

/* The kernel. A page or a name is old once the peer has changed what it shows. */
byte page;
bool is_page_old, has_name, is_name_old, is_poisoned, has_mapped[2];

/* The keepers: who has the advisory lock. */
byte holder = NOBODY;

/* The truth, which no process can read. */
bool relies[2], has_lost[2], is_page_tainted, was_made, was_unplanned;

/* The peer acts only once the lease is out, so until the recovery a process may still answer from its caches. */
#define ANSWERS (phase == SERVING && !is_recovered)

inline enter(job) {
#ifndef MARK_LATE
    at_risk[job] = true;
#endif
    relies[job] = true
}

inline commit() {
    has_buffer = false;
    at_risk[0] = false; at_risk[1] = false;
    relies[0] = false; relies[1] = false
}

inline judge(job) {
    barred[job] = barred[job] || !is_orderly && at_risk[job];
#ifndef NO_MAPPERS
    barred[job] = barred[job] || !is_orderly && !went_in_time && has_mapped[job];
#endif
#ifndef NO_LOCKERS
    barred[job] = barred[job] || locker == job && holder != job;
#endif
#ifndef NO_POISON
    is_poisoned = is_poisoned || barred[job] && has_mapped[job];
#endif
}

active [2] proctype job() {
    bit me = _pid;
end:
    do
    /* It asks for a change. */
    :: d_step { caller == NOBODY && !barred[me] -> caller = me; was_made = false }
    :: d_step { ANSWERS && caller == me && !is_begun && !barred[me] ->
        assert(!has_lost[me] && !was_made);
        is_begun = true; was_made = true; has_buffer = true; enter(me) }
    :: d_step { ANSWERS && caller == me && is_begun -> caller = NOBODY; is_begun = false; was_made = false }
#ifdef MARK_LATE
    :: d_step { ANSWERS && caller != me && relies[me] -> at_risk[me] = true }
#endif
    :: d_step { earlier_runs && !barred[me] -> earlier_runs = false; has_lost[me] = true }
    /* It reads by name. */
    :: d_step { ANSWERS && !barred[me] ->
        assert(!has_lost[me] && !(has_name && is_name_old));
        has_name = true; is_name_old = false;
        relies[me] = relies[me] || has_buffer;
#ifndef NO_WITNESSES
        at_risk[me] = at_risk[me] || has_buffer
#endif
    }
    :: d_step { ANSWERS && !is_fenced && !barred[me] && holder == NOBODY && locker == NOBODY ->
        assert(!has_lost[me]); holder = me; locker = me }
    :: d_step { ANSWERS && !barred[me] && locker == me -> assert(holder == me); holder = NOBODY; locker = NOBODY }
    /* It opens and maps the file. A fault asks the node, but a load or a store asks nobody. */
    :: d_step { ANSWERS && !barred[me] && !is_poisoned -> has_mapped[me] = true }
    :: d_step { ANSWERS && has_mapped[me] && !barred[me] && !is_poisoned && !page -> page = CLEAN; went_in_time = false }
    :: d_step { has_mapped[me] && page -> has_lost[me] = has_lost[me] || is_page_old }
    :: d_step { has_mapped[me] && page -> page = DIRTY; is_page_tainted = is_page_tainted || has_lost[me] }
    od
}

inline drop_page() {
    page = 0; is_page_old = false; is_page_tainted = false
}

active proctype node() {
end:
    do
    :: d_step { (phase == SERVING || phase == HANDING) && !is_fenced && has_buffer -> commit() }
    /* A write-back. One through a poisoned inode fails. */
    :: d_step { page == DIRTY && phase >= JOINED && phase <= HANDING && !is_fenced ->
        assert(is_poisoned || !is_page_old && !is_page_tainted); page = CLEAN }
    :: d_step { page == CLEAN -> drop_page() }
#ifdef LATE_PROOF
    :: d_step { !page -> went_in_time = true }
#else
    :: d_step { !page && !is_recovered -> went_in_time = true }
#endif
    /* It crashes, or finds itself fenced. */
    :: d_step { phase != ABSENT && phase != EXITED && life < LIVES -> phase = EXITED; was_unplanned = true }
    /* An upgrade: it begins no call, ends those under way, and exits once nothing is left to lose. */
    :: d_step { ANSWERS && !is_begun && life < LIVES -> phase = HANDING }
    :: d_step { (phase == HANDING && !is_fenced
#ifndef NO_FINAL_SYNC
        && !has_buffer
#endif
#ifndef NO_FINAL_DROP
        && !page
#endif
        ) -> is_orderly = true; phase = EXITED }
    /* The supervisor starts a successor, which joins as after a reboot. */
    :: d_step { phase == EXITED -> phase = ABSENT }
#ifdef NO_EXIT
    :: d_step { phase == SERVING && is_fenced -> phase = ABSENT; earlier_runs = true }
#endif
    :: d_step { phase == ABSENT && is_recovered ->
        judge(0); judge(1);
        if
        :: locker != NOBODY && barred[locker] -> holder = (holder == locker -> NOBODY : holder); locker = NOBODY
        :: else
        fi;
#ifndef RESEND
        caller = (is_begun -> NOBODY : caller);
#endif
        is_begun = false; is_orderly = false; went_in_time = false; at_risk[0] = false; at_risk[1] = false;
        life++; is_fenced = false; is_recovered = false; phase = JOINED }
    :: d_step { phase == JOINED && !page ->
#ifndef NO_DOUBT
        has_name = false; is_name_old = false;
#endif
        phase = SERVING }
    od
}

active proctype peer() {
end:
    do
    :: d_step { !is_fenced && life < LIVES -> is_fenced = true; was_unplanned = was_unplanned || !is_orderly }
    :: d_step { is_fenced && !is_recovered ->
        is_recovered = true; has_buffer = false;
        has_lost[0] = has_lost[0] || relies[0]; has_lost[1] = has_lost[1] || relies[1];
        relies[0] = false; relies[1] = false;
#ifdef NO_WITHHOLDING
        holder = NOBODY
#else
        holder = (is_orderly || holder == PEER -> holder : NOBODY)
#endif
    }
    /* The successor has taken too long, and the locks that were kept for it expire. */
    :: d_step { is_recovered && holder < NOBODY -> holder = NOBODY; was_unplanned = true }
    :: d_step { is_recovered -> is_page_old = page > 0; is_name_old = has_name }
    :: d_step { holder == NOBODY ->
        holder = PEER;
        if :: locker != NOBODY -> has_lost[locker] = true :: else fi }
    :: d_step { holder == PEER -> holder = NOBODY }
    :: d_step { barred[0] || barred[1] -> assert(was_unplanned) }
    od
}
