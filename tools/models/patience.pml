/*
 * The timers of an early fence. The code is liveness/terms.rs and detection/verdict.rs in crates/cluster, and the argument
 * is in journal/decisions/early-fences.md.
 *
 * Time goes in ticks of one heartbeat. A node that can rejoin states a short lease and a short patience, but only once
 * it has heard that every member reads such statements. The node may
 * stop at any time, and the disk may stall for everybody; they then come back within `SKEW` ticks of each other.
 *
 * Safety: the node's locks go to others only after its last lease, and so its kernel's last gate, has ended. A node
 * that runs is never fenced, and one that has stated nothing gets all of the old patience.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_COUNT_OUT  the fence frees the locks, as it could when the patience was longer than any lease
 *   -DNO_CARRY      a heartbeat states its own lease, though an earlier and longer one still runs
 *   -DOWN_PATIENCE  a watcher goes by its own patience
 *   -DNO_RESTART    it counts on after a stall of the disk, and does not start again
 */

#define OLD_LEASE    10
#define OLD_PATIENCE 20
#define LEASE        5
#define PATIENCE     4
#define SKEW         3

/* The node: the ticks that are left of its lease, and for how long it has been stopped. */
bool can_rejoin, states_terms, is_stopped;
byte lease_left, stopped_for;
/* The heartbeat on the disk. */
byte stated_lease = OLD_LEASE, stated_patience = OLD_PATIENCE;
/* The disk: whether it is away, and for how many more ticks the node has yet to find it. */
bool is_stalled;
byte lag;
/* The watcher: for how long it has seen this heartbeat, and how much of that counts as silence. */
bool is_fenced;
byte seen_for, silence;

#ifdef OWN_PATIENCE
#define ALLOWED PATIENCE
#else
#define ALLOWED stated_patience
#endif

inline beat() {
    stated_lease = (states_terms -> LEASE : OLD_LEASE);
    stated_patience = (states_terms -> PATIENCE : OLD_PATIENCE);
    lease_left = (lease_left > stated_lease -> lease_left : stated_lease);
#ifndef NO_CARRY
    stated_lease = lease_left;
#endif
    seen_for = 0; silence = 0; stopped_for = 0
}

active proctype world() {
    if :: can_rejoin = true :: skip fi;
end:
    do
    :: d_step {
        lease_left = lease_left - (lease_left > 0);
        seen_for = seen_for + (seen_for < OLD_PATIENCE);
        stopped_for = stopped_for + (is_stopped && stopped_for < OLD_PATIENCE);
        silence = silence + (!is_stalled && silence < OLD_PATIENCE);
        if
        :: !is_stalled && lag > 0 -> lag--
        :: !is_stalled && lag == 0 && !is_stopped && !is_fenced -> beat()
        :: else
        fi }
    :: d_step { can_rejoin -> states_terms = true }
    :: is_stopped = !is_stopped
    :: is_stalled = true
    :: atomic { is_stalled ->
        is_stalled = false; select(lag : 0 .. SKEW);
#ifndef NO_RESTART
        silence = 0
#endif
    }
    :: d_step { !is_stalled && !is_fenced && silence >= ALLOWED ->
        assert(stopped_for >= (can_rejoin -> PATIENCE : OLD_PATIENCE) - SKEW); is_fenced = true }
    :: d_step { (is_fenced
#ifndef NO_COUNT_OUT
        && seen_for >= stated_lease
#endif
        ) -> assert(lease_left == 0) }
    od
}
