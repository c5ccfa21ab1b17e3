/*
 * The witnesses of one site's log. The site is witness 0. At any moment it may go back to a snapshot, forget what it has
 * witnessed, and write another history. A hub remembers nothing from one final to the next.
 *
 * Each history has two seals after the one that they share. A set of marks has a bit for each of those five.
 */
#ifndef SITES
#define SITES 4
#endif
#ifndef ROUNDS
#define ROUNDS 2        /* finals that each hub tries to make */
#endif
#ifndef LIAR
#define LIAR 9          /* the witness with a stolen key, which confirms everything */
#endif

#ifdef PLAIN_MAJORITY
#define QUORUM (SITES / 2 + 1)
#elif defined(EVERY_WITNESS)
#define QUORUM SITES
#else
#define QUORUM (SITES < 4 -> SITES / 2 + 1 : (SITES + 1) / 2 + 1)
#endif

#define mark(history, seal) (seal == 0 -> 1 : 1 << (2 * history + seal))
#define newest(s) (s >= 16 -> 16 : (s >= 8 -> 8 : (s >= 4 -> 4 : (s >= 2 -> 2 : s))))
#ifdef ANY_SHARED_MARK
#define meets(held, offered) ((held & offered) != 0)
#else
#define meets(held, offered) ((offered & newest(held)) != 0 || (held & newest(offered)) != 0)
#endif

byte held[SITES];
bit isRestored;
byte shown;             /* the first mark after the shared one, of the history that a final rests on */

inline offerTo(i) {
    if
    :: i == LIAR -> yes++
    :: i != LIAR && (held[i] == 0 || meets(held[i], offered)) -> held[i] = held[i] | offered; yes++
    :: else
    fi
}

inline endRound() { offered = 0; yes = 0; next = 0; rounds++ }

/* One hub follows each history. It asks the witnesses in turn, and any message may be lost. */
active [2] proctype Hub() {
    byte offered, yes, next, rounds;
    bit history = _pid;
    do
    :: atomic {
        offered == 0 && history == isRestored && rounds < ROUNDS ->
        if
        :: offered = mark(history, 0) | mark(history, 1)
        :: offered = mark(history, 1) | mark(history, 2)
        :: offered = mark(history, 2)
        fi
    }
    :: atomic { offered != 0 && next < SITES -> if :: offerTo(next) :: skip fi; next++ }
    :: atomic {
        yes >= QUORUM ->
        assert(shown == 0 || shown == mark(history, 1));
#ifdef REACH
        assert(history != REACH);
#endif
        shown = mark(history, 1); endRound()
    }
    :: atomic { next == SITES -> endRound() }
    od
}

active proctype Snapshot() {
    atomic { isRestored = 1; held[0] = 0 }
}
