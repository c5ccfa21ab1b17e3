/*
 * Claims, and a write-off of any set of sites: by a quorum, by the override of one of two sites, or by refounding the cluster.
 * README.md says what is left out.
 *
 * One window counts only site 0, which is the hardest case, since a hub then needs no other site's records. Its final is
 * either WITH_SITE or WITHOUT_SITE. Each step is one message with its reply, and any step may be put off for ever.
 */
#ifndef SITES
#define SITES 3
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 1      /* to change the fleet; a version is named by the ballot that first proposed it */
#endif
#ifndef LOSSES
#define LOSSES 2        /* reboots of hubs, each on the current disk or on an empty one */
#endif

#define WITH_SITE    1
#define WITHOUT_SITE 2
#define ALL ((1 << SITES) - 1)
#define FLOOR 128       /* a claimant that is always gone */

#define has(set, i) (((set) >> (i)) & 1)
#define count(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4))
#define QUORUM (SITES < 4 -> SITES / 2 + 1 : (SITES + 1) / 2 + 1)
#ifdef CLAIM_AT_ONE_SITE
#define CLAIM_QUORUM 1
#else
#define CLAIM_QUORUM (SITES == 2 -> 1 : QUORUM)
#endif

typedef Voter {         /* a site, or a hub when it votes in place of sites */
    byte version;
    byte promised;
    byte accepted;      /* a ballot */
    byte claimants      /* a bit for each life of a hub's folder */
}
typedef Version {
    byte name;
    byte writtenOff;
    byte claimants
}

Voter site[SITES];
Voter hub[2];
Version proposal[ATTEMPTS + 1];
byte running = ALL;
bit isStopped[2];
byte life[2];
bit isSure[2];          /* that it has missed no version */
byte stored[2];         /* its final */
byte lives = 2;
byte ballots;
byte shown;
byte overridden;        /* by the latest attempt; an operator does not go on to give up the other site */
bit hasForgotten;       /* whether the last site has gone back to a snapshot */

#define me _pid
#define other (1 - _pid)
#define mine proposal[hub[me].version]
#define isUp(i) (i < SITES && has(running, i))

inline publish(answer) {
    stored[me] = answer;
    assert(shown == 0 || shown == answer);
#ifdef REACH
    assert(answer != REACH);
#endif
    shown = answer
}

/* The model has no change after the first, so claims no longer matter under a new version. */
inline adopt(voter, next) {
    if
    :: next > voter.version -> voter.version = next; voter.promised = 0; voter.accepted = 0; voter.claimants = 0
    :: else
    fi
}

inline forget(voter) { voter.version = 0; voter.promised = 0; voter.accepted = 0; voter.claimants = 0 }

#ifdef NO_FENCE
#define takesClaims(voter) (voter.version == 0)
#else
#define takesClaims(voter) (voter.version == 0 && voter.promised == 0)
#endif
#ifdef SURE_BY_CATALOGS
#define vouches(voter) true
#else
#define vouches(voter) (voter.promised == 0)
#endif

inline endAttempt() { phase = idle; ballot = 0; off = 0; yes = 0; seen = 0; newest = 0; isOverride = 0; isAlone = 0 }

inline promise(voter) {
    voter.promised = ballot;
    newest = (voter.accepted > newest -> voter.accepted : newest)
}
inline accept(voter) { voter.promised = ballot; voter.accepted = ballot }
#define heeds(voter) (voter.version == 0 && ballot >= voter.promised)

/* Whether the sites that have said yes are enough. A hub that may have missed a version needs all that are to stay. */
#define hasAllThatStay ((yes | off) == ALL)
#define isEnough (isOverride -> hasAllThatStay : count(yes) >= QUORUM && (isSure[me] || hasAllThatStay))

/* Release 0.3 let the hubs vote in place of any sites. */
#ifdef ANY_OVERRIDE
#define mayOverride (off != ALL)
#elif defined(BOTH_SIDES)
#define mayOverride (SITES == 2 && count(off) == 1)
#else
#define mayOverride (SITES == 2 && count(off | overridden) == 1)
#endif

/* A refounded cluster cannot know of a change that only the sites and the hub which it gives up have heard of. */
#ifdef AFTER_UNSEEN_CHANGE
#define mayRefound true
#else
#define mayRefound (ballot == 1)
#endif

#ifdef HUBS_BEFORE_SITES
#define mayAskHubs true
#else
#define mayAskHubs isEnough
#endif

inline talkTo(i) {
    if
    :: site[i].version != hub[me].version -> adopt(site[i], hub[me].version); adopt(hub[me], site[i].version)
    :: site[i].version == hub[me].version && !isSure[me] && vouches(site[i]) -> heard = heard | 1 << i
    :: isSure[me] && !stored[me] && takesClaims(hub[me]) && takesClaims(site[i]) && !has(grants, i) ->
        hub[me].claimants = hub[me].claimants | life[me];
        site[i].claimants = site[i].claimants | life[me];
        grants = grants | 1 << i
    :: (phase == fencing || phase == fenced) && heeds(site[i]) && !has(yes, i) && !(isOverride && has(off, i)) ->
        promise(site[i]); seen = seen | site[i].claimants; yes = yes | 1 << i
    :: phase == proposing && heeds(site[i]) && !has(yes, i) && !(isOverride && has(off, i)) ->
        accept(site[i]); yes = yes | 1 << i
    fi
}

inline beginAttempt() {
    ballots++; ballot = ballots; phase = fencing;
    /* The sites other than 0 begin alike, so only their number matters in the first attempt. */
    select (off : 1 .. ALL);
    if
    :: ballot == 1 && ((off >> 1) & ((off >> 1) + 1)) != 0 -> off = 1
    :: else
    fi;
    if :: isAlone = 1 :: skip fi;       /* The attempt also removes the other hub. */
    if
    :: skip
    :: mayOverride -> isOverride = 1; overridden = off     /* All that it gives up runs on. */
#ifdef REFOUND
    :: mayRefound -> isOverride = 1;    /* What is given up lacks the new secrets, and so is as good as stopped. */
#ifndef SAME_SECRETS
       running = running & ~off;
       isStopped[other] = isStopped[other] || isAlone
#endif
#endif
    fi
}

inline fenceHubs() {
    promise(hub[me]);
    if
    :: !isAlone -> promise(hub[other])
    :: else
    fi;
    if
    :: isOverride -> seen = seen | hub[me].claimants | (isAlone -> FLOOR : hub[other].claimants)
    :: else
    fi;
    phase = fenced
}

inline propose() {
    if
#ifndef IGNORE_ACCEPTED
    :: newest ->
        proposal[ballot].name = proposal[newest].name;
        proposal[ballot].writtenOff = proposal[newest].writtenOff;
        proposal[ballot].claimants = proposal[newest].claimants
#endif
    :: else -> proposal[ballot].name = ballot; proposal[ballot].writtenOff = off; proposal[ballot].claimants = seen
    fi;
    accept(hub[me]);
    if
    :: !isAlone -> accept(hub[other])
    :: else
    fi;
    phase = proposing; yes = 0; seen = 0; newest = 0
}

inline reboot() {
    life[me] = 1 << lives; lives++;
    if
    :: forget(hub[me]); stored[me] = 0
    :: skip
    fi;
#ifndef TRUST_ANY_DISK
    hub[me].claimants = hub[me].claimants | FLOOR;
#endif
    isSure[me] = 0; heard = 0; grants = 0;
    endAttempt()
}

/* From four sites on, two quorums share two sites, so one that has forgotten its votes cannot hide a change. */
#ifdef NO_WAIT
#define isQuorumEnough true
#else
#define isQuorumEnough (SITES - count(mine.writtenOff) >= 4)
#endif
#define hasHeardEnough ((heard | mine.writtenOff) == ALL || (isQuorumEnough && count(heard) >= CLAIM_QUORUM))
#ifdef VOUCH_WHILE_FENCED
#define peerVouches true
#else
#define peerVouches vouches(hub[other])
#endif

/* A claimant releases the window by saying, under the new version, that it has no final of it. */
#ifdef DENY_UNDER_OLD_VERSION
#define peerDenies (!isStopped[other] && stored[other] == 0)
#else
#define peerDenies (!isStopped[other] && stored[other] == 0 && hub[other].version == hub[me].version)
#endif
#ifdef ANY_LIFE_DENIES
#define isReleased peerDenies
#else
#define isReleased ((mine.claimants & ~(life[me] | (peerDenies -> life[other] : 0))) == 0)
#endif

#define hubsHeed (heeds(hub[me]) && (isAlone || (!isStopped[other] && heeds(hub[other]))))

/* This only shrinks the search. */
hidden byte j;
inline forgetWhatNoLongerMatters() {
    d_step {
        grants = (stored[me] || hub[me].version > 0 -> 0 : grants);
        heard = (isSure[me] -> 0 : heard);
        for (j : 0 .. SITES - 1) {
            if
            :: !has(running, j) -> forget(site[j])
            :: else
            fi
        }
        skip
    }
}

mtype = { idle, fencing, fenced, proposing };

active [2] proctype Hub() {
    mtype phase = idle;
    byte ballot, off, yes, seen, newest, heard, grants;
    bit isOverride, isAlone;
    atomic { life[me] = 1 << me; isSure[me] = 1 }
    do
    :: atomic {
        !isStopped[me] && life[other] != 0 ->
        if
        :: isUp(0) -> if :: talkTo(0) :: else fi
#if SITES > 1
        :: isUp(1) -> if :: talkTo(1) :: else fi
#endif
#if SITES > 2
        :: isUp(2) -> if :: talkTo(2) :: else fi
#endif
#if SITES > 3
        :: isUp(3) -> if :: talkTo(3) :: else fi
#endif
#if SITES > 4
        :: isUp(4) -> if :: talkTo(4) :: else fi
#endif
        :: !isStopped[other] && hub[other].version > hub[me].version -> adopt(hub[me], hub[other].version)
        :: !isSure[me] && hasHeardEnough -> isSure[me] = 1
        :: !isSure[me] && !isStopped[other] && isSure[other] && hub[other].version == hub[me].version && peerVouches ->
            isSure[me] = 1

        :: !stored[me] && hub[me].version == 0 && count(grants) >= CLAIM_QUORUM -> publish(WITH_SITE)
        :: !stored[me] && hub[me].version > 0 && isSure[me] && !has(mine.writtenOff, 0) && isUp(0) -> publish(WITH_SITE)
        :: !stored[me] && has(mine.writtenOff, 0) && isSure[me] && isReleased -> publish(WITHOUT_SITE)

        :: phase == idle && ballots < ATTEMPTS && (ballots > 0 || me == 0) && hub[me].version == 0 -> beginAttempt()
        :: phase == fencing && mayAskHubs && hubsHeed -> fenceHubs()
        :: phase == fenced && isEnough && hubsHeed -> propose()
        :: phase == proposing && isEnough -> adopt(hub[me], proposal[ballot].name); endAttempt()
        :: phase != idle && (ballots < ATTEMPTS || hub[me].version > 0) -> endAttempt()

        :: lives < 2 + LOSSES -> reboot()
#ifdef FORGETS
        :: !hasForgotten -> hasForgotten = 1; forget(site[SITES - 1])
#endif
        :: else
        fi;
        forgetWhatNoLongerMatters()
    }
    od
}
