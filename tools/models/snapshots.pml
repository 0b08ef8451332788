/*
 * Snapshots (crates/fs/src/snapshots): taking two, deleting them and pruning, while two nodes overwrite one block of a file
 * and one of them writes a second file because of what it has heard of the first.
 *
 * A node learns the view's epoch and the catalogue at any later time. It may be slow for as long as it likes, and may die.
 * A snapshot that is ready must have every write that had returned before, must not have an effect without its cause, must
 * never change, and must have no block that is free. Once all are deleted, only the live block may be left.
 *
 * The inode's copy is not a block of its own here: it is listed and freed by the same rule.
 */

#define WRITES 2
#define BLOCKS (WRITES + 1)
#define EPOCHS 5
#define NONE 255

/* The epochs from `from` to `to`, as a set. */
#define SPAN(from, to) (((1 << ((to) + 1)) - 1) & ~((1 << (from)) - 1))
#define ODD 10
#ifdef UNREAD_IS_EMPTY
#define POSSIBLE(n) known[n]
#else
#define POSSIBLE(n) (known[n] | (ODD & ~SPAN(0, known_to[n])))
#endif
#define MAY_HAVE(n, from, to) ((from) <= (to) && (POSSIBLE(n) & SPAN(from, to)) != 0)

byte view, catalogue, ready;
byte epoch[2], known[2], known_to[2];
bool is_dead[2];

/* The first file: its lock, its inode, and for each epoch the block of the copy that was born then. */
byte holder, inode_born, block;
byte copy[EPOCHS] = NONE;
/* The write whose checksum each of those has. */
byte sum[EPOCHS];
/* Its buffered write, if there is one. */
byte pledge = NONE, buffered;
bool is_in_place, has_landed;
byte written, returned, committed;

byte value[BLOCKS], born[BLOCKS], died[BLOCKS];
bool is_free[BLOCKS];

/* The second file has one write, which follows from this value of the first. */
byte cause, effect_born = NONE;

byte least, seen[EPOCHS], found;

/* Sets `found` to the block that snapshot `s` has. Only a death leaves that with a write of which its inode knows nothing. */
inline find(s) {
    if
    :: inode_born <= s -> found = block; assert(is_dead[1] || value[found] == committed)
    :: else ->
        found = s;
        do
        :: found > 0 && copy[found] == NONE -> found--
        :: else -> break
        od;
        assert(is_dead[1] || copy[found] != NONE && value[copy[found]] == sum[found]);
        found = copy[found]
    fi
}

inline check(s) {
    if
    :: ready & (1 << s) ->
        find(s);
        assert(found != NONE && !is_free[found] && value[found] == seen[s]);
        assert(effect_born > s || cause <= seen[s]);
        found = 0
    :: else
    fi
}

inline check_all() { check(1); check(3) }

/* No message overtakes a view. */
inline hear(to, from) {
    if
#ifndef MESSAGE_OVERTAKES
    :: epoch[from] > epoch[to] -> epoch[to] = epoch[from]
#endif
    :: else
    fi
}

active [2] proctype node() {
    byte n = _pid, b;
end:
    do
    :: d_step { !is_dead[n] && epoch[n] < view -> epoch[n] = view }
    :: d_step { !is_dead[n] && (known[n] != catalogue || known_to[n] != epoch[n]) -> known[n] = catalogue; known_to[n] = epoch[n] }
    /* The lock moves, with its buffer written back. It always brings a view along. */
    :: d_step { !is_dead[n] && holder != n && pledge == NONE && written < WRITES ->
        epoch[n] = (epoch[holder] > epoch[n] -> epoch[holder] : epoch[n]); holder = n }
    /* A write returns, and is planned. */
    :: d_step { !is_dead[n] && holder == n && pledge == NONE && written < WRITES ->
        written++; buffered = written; returned = written; pledge = epoch[n];
#ifdef ODD_EPOCH_OVERWRITES
        is_in_place = pledge == 0 || !MAY_HAVE(n, born[block], pledge - 1)
#else
        is_in_place = !MAY_HAVE(n, born[block], pledge)
#endif
    }
    :: d_step { !is_dead[n] && holder == n && pledge != NONE && !has_landed ->
        has_landed = true; value[(is_in_place -> block : buffered)] = buffered;
        born[buffered] = (is_in_place -> 0 : epoch[n]); is_free[buffered] = is_in_place; check_all() }
    /* Its commit, in whatever epoch the node knows by then. */
    :: d_step { !is_dead[n] && holder == n && has_landed ->
        if
        :: epoch[n] > 0 && MAY_HAVE(n, inode_born, epoch[n] - 1) -> copy[inode_born] = block; sum[inode_born] = committed
        :: else
        fi;
        inode_born = epoch[n];
        if
        :: is_in_place
        :: else ->
            if
            :: epoch[n] > 0 && MAY_HAVE(n, born[block], epoch[n] - 1) -> died[block] = epoch[n]
            :: else -> is_free[block] = true
            fi;
            block = buffered
        fi;
        committed = buffered; pledge = NONE; has_landed = false; is_in_place = false; check_all() }
    :: d_step { !is_dead[n] && holder != n && !is_dead[holder] && effect_born == NONE && committed > 0 ->
        hear(n, holder); cause = committed; effect_born = epoch[n]; check_all() }
    /* Pruning. */
    :: d_step { !is_dead[n] && n == 0 ->
        for (b : 0 .. BLOCKS - 1) {
            if
#ifdef PRUNE_IGNORES_BIRTH
            :: died[b] > 0 && !MAY_HAVE(n, died[b] - 1, died[b] - 1) -> died[b] = 0; is_free[b] = true
#else
            :: died[b] > 0 && !MAY_HAVE(n, born[b], died[b] - 1) -> died[b] = 0; is_free[b] = true
#endif
            :: else
            fi
        }
        if
        :: view == 4 && catalogue == 0 && known[n] == 0 && known_to[n] == 4 && pledge == NONE ->
            for (b : 0 .. written) { assert(is_free[b] || b == block) }
        :: else
        fi;
        b = 0; check_all() }
    /* It is fenced and replayed. Its buffer is lost, but for what has landed in place. */
    :: d_step { n == 1 && !is_dead[n] ->
        is_dead[n] = true; epoch[n] = view;
        if
        :: holder == n && pledge != NONE ->
            is_free[buffered] = true; pledge = NONE; has_landed = false; is_in_place = false;
            returned = committed; least = (least > committed -> committed : least)
        :: else
        fi }
    od
}

#ifdef SILENCE_ANSWERS
#define HAS_ENTERED(n) (n == 1 || epoch[n] == view && !(holder == n && pledge < view))
#else
#define HAS_ENTERED(n) (is_dead[n] || epoch[n] == view && !(holder == n && pledge < view))
#endif

active proctype taker() {
    do
    :: view < 4 ->
        d_step { least = returned; catalogue = catalogue | (1 << (view + 1)) }
        view++;
#ifndef NO_FIRST_ROUND
end1:   HAS_ENTERED(0);
end2:   HAS_ENTERED(1);
#endif
        view++;
end3:   HAS_ENTERED(0);
end4:   HAS_ENTERED(1);
        d_step {
            find(view - 1);
            assert(found != NONE && value[found] >= least);
            seen[view - 1] = value[found]; found = 0; least = 0;
            ready = ready | (1 << (view - 1));
            check_all()
        }
    :: else -> break
    od
}

active proctype deleter() {
end:
    do
    :: d_step { ready & 2 -> ready = ready & ~2; catalogue = catalogue & ~2; seen[1] = 0 }
    :: d_step { ready & 8 -> ready = ready & ~8; catalogue = catalogue & ~8; seen[3] = 0 }
    od
}
