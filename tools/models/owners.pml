/*
 * Directory owners: crates/fs/src/names/owner.
 *
 * One file can have three names: A and B in an owned directory, and HERE in one that the asker has to
 * itself. The asker makes one change of any kind. A rival, which never fails, changes the same names and
 * reads them, before, during and after. The asker and the owner may each die at any step, or both.
 *
 * A death loses what is only in memory. A request outlives its sender. A successor takes the dead owner's
 * place at once, and knows only what is durable.
 *
 * Each of these takes out one rule, and must give a counterexample:
 *   -DNO_DURABLE_PREPARE   the request is sent before the prepared link is durable
 *   -DNO_KNOWLEDGE         the asker trusts a lookup from before it had the file's lock
 *   -DNO_LATE_CHECK        the owner serves a node that has been recovered
 *   -DNO_DURABLE_ANSWER    the owner shows what is only in its memory
 *   -DNO_MARK              the directory of a fallback is read without resolving the file
 *   -DNO_RECEIPT           a forwarded call is repeated when its owner dies
 */

#define A    1
#define B    2
#define HERE 4
#define OWNED (A | B)
#define COUNT(names) (((names) & 1) + ((names) >> 1 & 1) + ((names) >> 2 & 1))

mtype = { nobody, asker, owner, rival, done, refused, gone };

/* What the file's lock covers. The asker's own directory changes only together with the file. */
typedef File {
    byte links;
    byte prepared;      /* the name in the owned directory that `links` counts and that may not exist */
    bool has_fallback;  /* HERE stays only if the prepared name does not exist */
    bool here
};
File file, durable_file;
mtype locked_by = nobody;

/* The owned directory. */
byte names, durable_names;
bool receipt, durable_receipt;
#define IS_DURABLE (names == durable_names && receipt == durable_receipt)
#ifdef NO_DURABLE_ANSWER
#define MAY_SHOW true
#else
#define MAY_SHOW IS_DURABLE
#endif

/* The request: `take` must stand for the file and `give` must not. */
bool is_sent, is_forwarded, is_being_served;
byte take, give;
mtype answer = nobody;

bool asker_is_dead, asker_is_recovered;

/* Only for the checks. */
byte applied, durably_applied;
bool was_shown;

inline copy(to, from) {
    to.links = from.links; to.prepared = from.prepared; to.has_fallback = from.has_fallback; to.here = from.here
}

inline resolve(exists) {
    if
    :: file.has_fallback -> file.here = !(exists); file.links--
    :: !file.has_fallback && !(exists) -> file.links--
    :: else
    fi;
    file.prepared = 0; file.has_fallback = false
}

/* A question, answered by the owner or by its successor. */
inline look(into) {
    atomic { MAY_SHOW -> into = names; was_shown = was_shown || applied > 0 }
}

/* A handoff makes everything durable. */
inline unlock() {
    d_step { copy(durable_file, file); locked_by = nobody }
}

inline lock_and_resolve(me, seen) {
    atomic { locked_by == nobody -> locked_by = me };
    if
    :: file.prepared -> look(seen); d_step { resolve(seen & file.prepared) }
    :: else
    fi
}

proctype Asker() {
    byte seen;
    {
        /* The lookup that precedes the call. */
        look(seen);
        if
        :: is_forwarded = true;   /* an unlink stands for any forwarded call */
            take = A;
            do
            :: is_sent = true;
                answer != nobody;
                if
                :: answer == gone ->
#ifndef NO_RECEIPT
                    atomic { MAY_SHOW; if :: receipt -> answer = done; break :: else fi };
#endif
                    answer = nobody
                :: else -> break
                fi
            od
        :: atomic { locked_by == nobody -> locked_by = asker };
#ifndef NO_KNOWLEDGE
            look(seen);
#endif
            atomic {
                if
                :: seen & A -> take = A; file.prepared = A                                  /* unlink */
                :: !(seen & B) && file.links -> give = B; file.prepared = B; file.links++   /* link */
                :: (seen & OWNED) == A -> take = A; give = B                                /* rename */
                :: file.here && !(seen & B) ->                                              /* move in */
                    give = B; file.prepared = B; file.links++; file.has_fallback = true
                :: !file.here && (seen & A) ->                                              /* move out */
                    take = A; file.prepared = A; file.links++; file.has_fallback = true; file.here = true
                :: else -> answer = refused; locked_by = nobody; goto finish
                fi
            };
#ifndef NO_DURABLE_PREPARE
            d_step { copy(durable_file, file) };
#endif
            is_sent = true;
            answer != nobody;
            if
            :: answer == gone ->
                look(seen);
                answer = ((take -> !(seen & take) : (seen & give) != 0) -> done : refused)
            :: else
            fi;
            if
            :: file.prepared -> d_step { resolve((answer == done) == (file.prepared == give)) }
            :: else
            fi;
            unlock()
        fi;
finish:
        /* It happened once if the caller is told so, and otherwise not at all. */
        assert(durably_applied == (answer == done) && applied == durably_applied)
    } unless { asker_is_dead }
}

proctype Owner() {
    byte seen;
end:
    do
    :: atomic { is_sent && !is_being_served && (!is_forwarded || locked_by == nobody) ->
            is_sent = false;
            if
#ifndef NO_LATE_CHECK
            :: asker_is_recovered
#endif
            :: else ->
                is_being_served = true;
                if
                :: (names & (take | give)) == take ->
                    names = names & ~take | give; applied++;
                    if
                    :: is_forwarded -> locked_by = owner; file.links--; receipt = true
                    :: else
                    fi
                :: else
                fi
            fi
        }
    :: d_step { !IS_DURABLE ->
            durable_names = names; durable_receipt = receipt; durably_applied = applied;
            if :: locked_by == owner -> copy(durable_file, file); locked_by = nobody :: else fi
        }
    :: d_step { is_being_served && MAY_SHOW ->
            is_being_served = false; answer = (applied > 0 -> done : refused)
        }
    od
}

proctype Rival() {
    byte seen, rounds;
    do
    :: rounds < 3 ->
        rounds++;
        if
        :: look(seen)
        :: /* The asker's directory, whose lock goes with the file's here. */
#ifdef NO_MARK
            atomic { locked_by == nobody -> locked_by = rival };
#else
            lock_and_resolve(rival, seen);
#endif
            look(seen);
            assert(!file.has_fallback || !file.here || !(seen & file.prepared));
            unlock()
        :: lock_and_resolve(rival, seen);
            look(seen);
            assert(file.links == COUNT(seen) + file.here);
            /* The lock is a lease on the names. */
            atomic { MAY_SHOW -> assert(names == seen) };
            atomic { IS_DURABLE;
                assert(names == seen);
                if
                :: names & A -> names = names & ~A; file.links--
                :: !(names & A) && file.links -> names = names | A; file.links++
                :: !(names & B) && file.links -> names = names | B; file.links++
                :: names == A -> names = B
                :: true
                fi;
                durable_names = names
            };
            unlock()
        fi
    :: break
    od
}

proctype AskerDies() {
    if
    :: asker_is_dead = true;
        d_step {
            asker_is_recovered = true;
            if :: locked_by == asker -> copy(file, durable_file); locked_by = nobody :: else fi
        }
    :: true
    fi
}

proctype OwnerDies() {
    if
    :: d_step {
            /* What anybody has seen, no crash takes back. */
            assert(!was_shown || applied == durably_applied);
            names = durable_names; receipt = durable_receipt; applied = durably_applied;
            if :: locked_by == owner -> copy(file, durable_file); locked_by = nobody :: else fi;
            if :: is_sent || is_being_served -> answer = gone :: else fi;
            is_sent = false; is_being_served = false
        }
    :: true
    fi
}

init {
    atomic {
        if :: names = A :: names = 0; file.here = true :: names = A; file.here = true fi;
        durable_names = names; file.links = COUNT(names) + file.here; copy(durable_file, file);
        run Asker(); run Owner(); run Rival(); run AskerDies(); run OwnerDies()
    }
}
