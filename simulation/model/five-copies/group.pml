/*
 * One shard's replicas in groups of three, four or five.
 * journal/five-copies.md gives the rules in words. `check`, beside this file, runs the searches.
 *
 * As in ../replication.pml, a step reads its sender's present state, and a leader or a candidate
 * keeps an acknowledgement or a vote while the node that gave it restarts and forgets. An old disk
 * holds any prefix of the log. A disk is bad until its replica has caught up. Sets are bit masks.
 */

/* FLAW in the environment breaks one rule. These flaws lose a commit. */
#define COMMIT_ON_TWO 1      /* One follower's acknowledgement commits an entry. */
#define FIRST_VOTE_WINS 2    /* One peer's vote elects a leader. */
#define THREE_REPORTS 3      /* A quorum of reports ends a round. */
#define WITH_LEADER 4        /* It does if one is from the leader of the highest term. */
#define NO_SECOND_ROUND 5    /* Reports still count after a peer is found to have restarted. */
#define LEAST_OF_EACH 6      /* The bar falls as soon as the peer that set it reports less. */
#define NO_BAR 7             /* A restarted replica votes by its own log. */
#define NO_FLOOR 8           /* It keeps its own term and vote. */
#define ONE_PROOF 9          /* One report that proves a member out ends a round. */
#define ANY_PROOF 10         /* A report proves a member out even if another is further on. */
#define OWN_PROOF_ALONE 11   /* So does the replica's own log. */
#define LOGGED_PROOF 12      /* An exclusion is reported before it has committed. */
#define OUT_COUNTS 13        /* A member that is out is sent everything, and counts. */
#define ANY_LOST_PEERS 14    /* A replica that has lost its data goes by any number of such peers. */
#define TWO_HOLDERS 15       /* A move is announced when two of the next group hold the last batch. */
#define ANY_FOUNDER 16       /* A member that has restarted still founds the next group. */
#define EARLY_BUDGET 17      /* A group that grows from three is said to bear two bad disks at once. */
/* These wait for ever, which healing.pml finds. */
#define NO_PROOFS 18         /* A round needs every peer. */
#define BAR_NEVER_FALLS 19   /* A replica that has joined begins no more rounds. */
#define NO_LOST_PEERS 20     /* A replica that has lost its data goes by no such peer. */
#define ALL_BLOCK_RETURN 21  /* A return waits for every follower that counts to catch up. */
#define STORELESS_IS_BEST 22 /* A log without its store, which proves nothing, outranks those that do. */
/* These are designs in clean-stop.pml that lose a commit. */
#define RECORD_AT_BOTH 23    /* Both peers record a clean stop, and either can vouch for it. */
#define RECORD_ON_DISK 24    /* The one witness keeps its record through a restart. */
#define WITNESS_OUT 25       /* The witness may be a member that is out. */
#define LATE_RECORD 26       /* It takes a record that the replica's next probe has overtaken. */
#define ANY_WITNESS_RUN 27   /* It takes a record that was sent to an earlier run of its own. */
/* With this one, the design in clean-stop.pml waits for ever. */
#define WITNESS_DIES 28      /* The host that dies during the restart is the witness. */
hidden byte FLAW;

/*
 * Every search defines NODES, the bounds ENTRIES (in a log), ELECTIONS and RESTARTS (in a run), and
 * BAD (disks at a time). Node 0 leads at first. These are optional:
 *
 *   EXCLUSION      Leaders leave members out, and take them back.
 *   FIRST_OUT=set  These members are out at first.
 *   FALLS          A replica asks again and begins new rounds until it has caught up, so its bar may fall.
 *   LOSS           Disks are also emptied or lose their stores, which a replica can tell.
 *   ONLY_LOSS      With LOSS, there are no other restarts.
 *   FROM=set TO=set  The leader has just proposed the last batch of a move between these groups.
 *   LATE_FAULTS    In a move, nothing restarts until every node has saved the next map.
 *   HEALING, CLEAN_STOP  See healing.pml and clean-stop.pml.
 */
#ifndef FIRST_OUT
#define FIRST_OUT 0
#endif
#ifdef TO
#define MOVE
#else
#define FROM ((1 << NODES) - 1)
#define TO 0
#endif
#ifdef HEALING
#define ROOM (ENTRIES + 9)
#else
#define ROOM (ENTRIES + 1)
#endif
#define END 2         /* The index of the last batch, which is of term 1. */
#define NEXT_FLOOR 7  /* The next group's terms are above this. */

#define Starting 0
#define Follower 1
#define Candidate 2
#define Leader 3
#define Absent 4

/* symmetry.h takes every field before `votes` for a number, and the rest for sets of nodes. */
typedef Replica {
  byte role, term, voted, length, commit;
  byte ledTerm;              /* A term that this process led, while it may have to withdraw entries. */
  byte caughtUp, floor, bar; /* The restart guard. */
  byte best, runnerUp;       /* The best log of this round. Only LEAST_OF_EACH keeps the next best. */
  byte proofAt;              /* The best log of this round that has its store. */
  byte bad;                  /* Only the checker knows this. */
  byte lost;                 /* It knows that it has lost data, and has not caught up since. */
  byte storeless;            /* It still has its log, which it clears when it joins. */
  byte generation, founder;
  byte stopTerm, stopEnd, stopState; /* The record of a peer's clean stop. */
  byte termAt[ROOM];         /* The log, from index 1. */
  byte votes;
  byte heard, heardLost;     /* Who has reported in this round, and which of them had lost data. */
  byte proof;                /* Whom the reports of `proofAt` prove out. */
  byte seen;                 /* The peers whose present runs have voided a round. */
  byte barFrom, stopOf;
  byte outAt[ROOM];          /* Each entry names all who are out. */
  byte acks[ROOM]
}

Replica r[NODES];
byte members[2]; /* By generation. */
byte victims;    /* The nodes that may fail, or be left out. */
byte firstOut, elections, restarts, announced;

/* What only the checker knows. */
byte chosenTerm[ROOM], chosenLength, lastCommitTerm;
short wonTerms;

hidden byte i, j, k, out, proven, ownProof, needed, enough, tally;
hidden byte nameOf[NODES]; /* A trail calls each node by its first number. */

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define only(n) (1 << (n))
#define has(set, n) ((set) >> (n) & 1)
#define count(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define group(n) members[r[n].generation]
#define size(n) (r[n].generation -> count(TO) : count(FROM))
#define quorum(n) (size(n) / 2 + 1)
#define lastTerm(n) r[n].termAt[r[n].length]
#define positionAt(n, index) (r[n].termAt[index] * 16 + (index))
#define position(n) positionAt(n, r[n].length)
#define joined(n) (r[n].role != Starting && r[n].role != Absent)
#define peers(n, p) ((n) != (p) && r[n].generation == r[p].generation && r[p].role != Absent)
#define voters(n, p) (peers(n, p) && has(group(n), n) && has(group(n), p))
#define hasLastBatch(n) (TO != 0 && r[n].termAt[END] == 1)
#define ended(n) (r[n].generation == 0 && hasLastBatch(n))

/* A new group starts with nobody out. */
#define outBy(n, index) \
  (r[n].generation == 1 && r[n].termAt[index] < NEXT_FLOOR -> 0 : r[n].outAt[index])

c_decl {
\#include "symmetry.h"
}

/* Sets `out` to those whom n's log does not count, and `proven` to those that it may report. */
inline findOut(n) {
  out = 0; proven = 255;
  for (i : r[n].commit .. r[n].length) { out = out | outBy(n, i); proven = proven & outBy(n, i) }
  proven = (FLAW == LOGGED_PROOF -> outBy(n, r[n].length) : proven) & ~only(n);
  proven = (r[n].storeless || FLAW == NO_PROOFS -> 0 : proven)
}

inline truncate(n, to) {
  do
  :: r[n].length > to -> lastTerm(n) = 0; r[n].outAt[r[n].length] = 0; r[n].length--
  :: else -> break
  od;
  r[n].commit = min(r[n].commit, r[n].length)
}

/* Appends an entry that changes whether the nodes in `change` are out. */
inline append(n, change) {
  r[n].outAt[r[n].length + 1] = outBy(n, r[n].length) ^ (change);
  r[n].length++;
  lastTerm(n) = r[n].term;
  printf("n%d logs entry %d in term %d\n", nameOf[n], r[n].length, r[n].term)
}

inline follow(n, newTerm) {
  if
  :: r[n].role == Leader ->
     r[n].ledTerm = (r[n].length > r[n].commit -> r[n].term : 0);
     for (i : 1 .. ROOM - 1) { r[n].acks[i] = 0 }
  :: else
  fi;
  if :: newTerm > r[n].term -> r[n].term = newTerm; r[n].voted = 0 :: else fi;
  r[n].role = Follower; r[n].votes = 0
}

/* The restart guard. */

inline newRound(n) { r[n].heard = 0; r[n].heardLost = 0; r[n].proof = 0; r[n].proofAt = 0; r[n].best = 0 }

inline dropGuard(n) {
  newRound(n);
  r[n].bar = 0; r[n].floor = 0; r[n].seen = 0; r[n].barFrom = 0; r[n].runnerUp = 0
}

inline guard(n) {
  follow(n, 0); dropGuard(n);
  r[n].voted = r[n].voted && FLAW == NO_FLOOR;
  r[n].role = Starting; r[n].caughtUp = 0; r[n].ledTerm = 0; r[n].floor = r[n].term;
  for (i : 0 .. NODES - 1) { r[i].seen = r[i].seen & ~only(n) }
}

/* A disk is trusted again once its node is healthy, which it is not in a group that has ended. */
inline checkCaughtUp(n) {
  if
  :: !r[n].caughtUp && r[n].length > 0 && position(n) >= r[n].bar ->
     printf("n%d has caught up\n", nameOf[n]);
     dropGuard(n);
     r[n].caughtUp = 1; r[n].lost = 0;
     r[n].bad = r[n].bad && r[n].generation == 0 && (ended(n) || announced)
  :: else
  fi
}

inline endRound(n) {
  if
  :: r[n].role == Starting ->
     r[n].floor = (r[n].generation == 1 && hasLastBatch(n) -> max(r[n].floor, NEXT_FLOOR) : r[n].floor);
     if :: r[n].storeless -> truncate(n, 0); r[n].storeless = 0 :: else fi;
     if
     :: FLAW == NO_FLOOR -> follow(n, 0)
     :: else -> follow(n, r[n].floor); r[n].voted = 1
     fi;
     r[n].floor = 0; r[n].bar = r[n].best
  :: else -> r[n].bar = min(r[n].bar, r[n].best)
  fi;
  printf("n%d ends a round in term %d, with bar %d:%d\n", nameOf[n], r[n].term, r[n].bar / 16, r[n].bar % 16);
  newRound(n);
#if !defined(FALLS) && !defined(HEALING)
  r[n].seen = 0;
#endif
  checkCaughtUp(n)
}

/* Whether the round may end, if the members in `excused` are out. */
#define lostPeersAllowed(n) (FLAW == ANY_LOST_PEERS -> NODES : (FLAW == NO_LOST_PEERS -> 0 : quorum(n) - 2))
inline endsWithout(n, excused) {
  needed = group(n) & ~only(n) & ~(excused);
  enough = enough || ((needed & ~r[n].heard) == 0 && count(needed & r[n].heardLost) <= lostPeersAllowed(n))
}

inline takeReport(n, p) {
  if
  :: size(n) > 3 && !r[p].caughtUp && !has(r[n].seen, p) && FLAW != NO_SECOND_ROUND ->
     r[n].seen = r[n].seen | only(p); newRound(n)
  :: else
  fi;
  printf("n%d hears n%d: term %d, log %d:%d\n", nameOf[n], nameOf[p], r[p].term, lastTerm(p), r[p].length);
  findOut(n); ownProof = proven;
  findOut(p);
  r[n].floor = (r[n].role == Starting -> max(r[n].floor, r[p].term) : 0);
  r[n].heard = r[n].heard | only(p);
  r[n].heardLost = r[n].heardLost & ~only(p) | (r[n].lost && r[p].lost -> only(p) : 0);
  if
  :: FLAW == LEAST_OF_EACH && r[n].role == Starting ->
     r[n].runnerUp = max(r[n].runnerUp, min(r[n].best, position(p)));
     r[n].barFrom = (position(p) > r[n].best -> only(p) : r[n].barFrom)
  :: else
  fi;
  if
  :: !r[p].storeless || FLAW == STORELESS_IS_BEST ->
     r[n].proof = (position(p) == r[n].proofAt || FLAW == ANY_PROOF -> r[n].proof | proven :
                   (position(p) > r[n].proofAt -> proven : r[n].proof));
     r[n].proofAt = max(r[n].proofAt, position(p))
  :: else
  fi;
  r[n].best = max(r[n].best, position(p));

  enough = (FLAW == THREE_REPORTS && count(r[n].heard) >= quorum(n)) ||
           (FLAW == WITH_LEADER && count(r[n].heard) >= quorum(n) &&
            r[p].role == Leader && r[p].term == r[n].floor) ||
           (FLAW == ONE_PROOF && (proven & ~only(n)) != 0);
  endsWithout(n, r[n].proof);
  if :: position(n) >= r[n].proofAt || FLAW == OWN_PROOF_ALONE -> endsWithout(n, ownProof) :: else fi;
#ifdef CLEAN_STOP
  takeRecord(n, p);
#endif
  if
  :: enough && (!r[n].storeless || r[n].best >= positionAt(n, r[n].commit)) -> endRound(n)
  :: else
  fi
}

/* Sets k to the length of the prefix that two logs share. */
inline findCommon(n, p) {
  k = 0;
  do
  :: k < r[n].length && r[n].termAt[k + 1] == r[p].termAt[k + 1] ->
     k++;
     assert(r[n].outAt[k] == r[p].outAt[k]) /* A term and an index name one entry. */
  :: else -> break
  od
}

/* n has lost its store, and offers p its tail. Here it may also clear its log without doing so. */
inline handOver(n, p) {
  j = r[n].commit;
  do
  :: j < r[n].length && r[n].outAt[j + 1] == r[n].outAt[j] -> j++
  :: else -> break
  od;
  findOut(p); findCommon(n, p);
  if
  :: !has(out, p) && position(p) < positionAt(n, j) && k >= max(r[n].commit, r[p].commit) ->
     printf("n%d hands its tail to n%d\n", nameOf[n], nameOf[p]);
     truncate(p, k);
     for (i : k + 1 .. j) { r[p].termAt[i] = r[n].termAt[i]; r[p].outAt[i] = r[n].outAt[i] }
     r[p].length = j; r[p].commit = max(r[p].commit, r[n].commit);
     if
     :: r[p].role == Starting -> r[p].term = max(r[p].term, lastTerm(p)); r[p].floor = max(r[p].floor, r[p].term)
     :: else ->
        if :: lastTerm(p) > r[p].term -> follow(p, lastTerm(p)) :: else fi;
        checkCaughtUp(p)
     fi
  :: else
  fi
}

/* Raft. */

#define mayCampaign(n) (r[n].caughtUp && joined(n) && has(group(n), n))
#define wouldVoteFor(p, n) \
  (voters(n, p) && joined(p) && position(n) >= position(p) && (position(n) >= r[p].bar || FLAW == NO_BAR))
#define owedCommits(n) (r[n].generation == 0 && TO != 0 -> min(chosenLength, END) : chosenLength)
#define hasCommits(n) (r[n].termAt[owedCommits(n)] == chosenTerm[owedCommits(n)])

/* Sets `tally` to the votes that n could get from the nodes in `among`, in a new term. */
inline countSupport(n, among) {
  findOut(n);
  tally = 1;
  for (i : 0 .. NODES - 1) { tally = tally + (has((among) & ~out, i) && wouldVoteFor(i, n)) }
  tally = (mayCampaign(n) && !has(out, n) -> tally : 0)
}

inline campaign(n, newTerm) {
  follow(n, newTerm);
  r[n].voted = 1; r[n].role = Candidate;
  printf("n%d campaigns in term %d\n", nameOf[n], r[n].term)
}

inline becomeLeader(n) {
  printf("n%d leads term %d\n", nameOf[n], r[n].term);
  do /* It withdraws what it left uncommitted when it last led. */
  :: r[n].length > r[n].commit && lastTerm(n) == r[n].ledTerm ->
     lastTerm(n) = 0; r[n].outAt[r[n].length] = 0; r[n].length--
  :: else -> break
  od;
  assert(!has(wonTerms, r[n].term));                    /* A term has one leader. */
  assert(TO == 0 || (r[n].term > NEXT_FLOOR) == r[n].generation); /* Two groups never share a term. */
  assert(r[n].term < lastCommitTerm || hasCommits(n)); /* A leader has every commit. */
  wonTerms = wonTerms | only(r[n].term);
  r[n].role = Leader; r[n].votes = 0; r[n].ledTerm = 0;
  if :: r[n].length < ROOM - 1 -> append(n, 0) :: else fi
}

inline requestVote(n, p) {
  if :: r[n].term > r[p].term -> follow(p, r[n].term) :: else fi;
  findOut(n);
  if
  :: !r[p].voted && wouldVoteFor(p, n) ->
     printf("n%d votes for n%d\n", nameOf[p], nameOf[n]);
     r[p].voted = 1;
     r[n].votes = r[n].votes | (has(out, p) && FLAW != OUT_COUNTS -> 0 : only(p))
  :: else
  fi;
  if
  :: count(r[n].votes) + 1 >= (FLAW == FIRST_VOTE_WINS -> 2 : quorum(n)) -> becomeLeader(n)
  :: else
  fi
}

/* Commits up to k. The leader's own sync is implied, since it never loses what it has committed. */
inline commitUpTo(n) {
  printf("n%d commits entry %d\n", nameOf[n], k);
  r[n].commit = k;
  for (i : 1 .. k) {
    assert(i > chosenLength || chosenTerm[i] == r[n].termAt[i]); /* No two commits differ. */
    chosenTerm[i] = r[n].termAt[i]; r[n].acks[i] = 0
  }
  for (i : 0 .. NODES - 1) { /* No later leader lacks it. */
    assert(r[i].role != Leader || r[i].term <= r[n].term || r[i].termAt[k] == chosenTerm[k])
  }
  if :: k > chosenLength -> chosenLength = k; lastCommitTerm = r[n].term :: else fi
}

/* The leader n sends p its next entry, or a heartbeat. */
inline appendEntries(n, p) {
  follow(p, r[n].term);
  findOut(n); findCommon(n, p);
  out = (FLAW == OUT_COUNTS -> 0 : out);
  if
  :: k < (has(out, p) -> r[n].commit : r[n].length) ->
     assert(k >= r[p].commit); /* Nothing that was applied is replaced. */
     truncate(p, k);
     k++;
     r[p].length = k; r[p].termAt[k] = r[n].termAt[k]; r[p].outAt[k] = r[n].outAt[k];
     r[p].ledTerm = (lastTerm(p) > r[p].ledTerm -> 0 : r[p].ledTerm);
     printf("n%d takes entry %d from n%d\n", nameOf[p], k, nameOf[n])
  :: else
  fi;
#if defined(EXCLUSION) || defined(MOVE) || defined(LOSS) || defined(HEALING)
  r[p].commit = max(r[p].commit, min(r[n].commit, k));
#endif
  checkCaughtUp(p);
  j = k; k = 0;
  for (i : r[n].commit + 1 .. r[n].length) {
    if
    :: r[n].termAt[i] == r[n].term ->
       r[n].acks[i] = r[n].acks[i] | (i <= j -> only(p) & group(n) & ~out : 0);
       k = (count(r[n].acks[i] & ~out) + 1 >= (FLAW == COMMIT_ON_TWO -> 2 : quorum(n)) -> i : k)
    :: else
    fi
  }
  k = (ended(n) -> min(k, END) : k);
  if :: k > r[n].commit -> commitUpTo(n) :: else fi
}

/* A leader changes one member at a time, once the last change and its own term have a commit. */
inline findMayChange(n, p) {
  findOut(n);
  enough = out == (outBy(n, r[n].commit) & outBy(n, r[n].length)) &&
           r[n].termAt[r[n].commit] == r[n].term && !(ended(n) && r[n].commit >= END) &&
           count(out ^ only(p)) <= size(n) - quorum(n)
}

inline changeSet(n, p) {
  printf("n%d sets out=%d for n%d\n", nameOf[n], !has(out, p), nameOf[p]);
  append(n, only(p))
}

/* Moves. */

#define holdsLastBatch(n) (has(members[1], n) && hasLastBatch(n) && r[n].commit >= END)

/* n has saved a map with the next group. */
inline regroup(n) {
  printf("n%d saves the next map\n", nameOf[n]);
  r[n].generation = 1;
  guard(n);
  if
  :: !has(members[1], n) ->
     truncate(n, 0); dropGuard(n);
     r[n].role = Absent; r[n].term = 0; r[n].voted = 0; r[n].bad = 0; r[n].lost = 0; r[n].storeless = 0
  :: r[n].founder && holdsLastBatch(n) -> follow(n, NEXT_FLOOR); r[n].voted = 1; checkCaughtUp(n)
  :: else
  fi;
  r[n].founder = r[n].founder && FLAW == ANY_FOUNDER
}

/* The newcomer counts as a holder only by saving its map, and then makes the announcement. */
inline announce(n, among) {
  tally = 0; enough = 1;
  for (i : 0 .. NODES - 1) {
    tally = tally + (has(among, i) && holdsLastBatch(i) && (has(members[0], i) || i == n));
    enough = enough && (holdsLastBatch(i) || !has(members[1] & ~victims, i)) /* Only a fault outlasts the wait. */
  }
  if
  :: enough && tally >= (FLAW == TWO_HOLDERS -> 2 : count(TO) / 2 + 1) ->
     printf("n%d announces the move\n", nameOf[n]);
     announced = 1;
     if :: !has(members[0], n) -> regroup(n) :: else fi
  :: else
  fi
}

/* Faults. */

inline restart(n) {
  printf("n%d restarts with %d entries, bad=%d\n", nameOf[n], r[n].length, r[n].bad);
  restarts++;
  r[n].founder = r[n].founder && FLAW == ANY_FOUNDER;
  guard(n);
#ifdef CLEAN_STOP
  restartWitness(n);
#endif
  if /* A learner has no guard, and deletes its copy. */
  :: !has(group(n), n) -> truncate(n, 0); dropGuard(n); follow(n, 0)
  :: else
  fi
}

inline goBack(n, to) {
  truncate(n, to);
  r[n].bad = 1; r[n].term = lastTerm(n); r[n].voted = 0; r[n].lost = 0; r[n].storeless = 0
}

#define sumOf(field) \
  (r[0].field + r[1].field + r[2].field + (NODES > 3) * r[3 % NODES].field + \
   (NODES > 4) * r[4 % NODES].field + (NODES > 5) * r[5 % NODES].field)

/* A group that grows from three bears a second bad disk once every old member has left the first. */
#define budget \
  (count(FROM) == 3 && TO != 0 && !(FLAW == EARLY_BUDGET && announced) && \
   sumOf(generation) < NODES -> 1 : BAD)
#ifndef LATE_FAULTS
#define LATE_FAULTS false
#endif
#define mayRestart(n) (restarts < RESTARTS && has(victims, n) && (!LATE_FAULTS || sumOf(generation) == NODES))
#define mayGoBad(n) (mayRestart(n) && (r[n].bad || sumOf(bad) < budget))

#define budgetBinds (restarts < RESTARTS && (RESTARTS > BAD || count(FROM) == 3))

/*
 * Ends every step. It clears what can no longer matter, and checks that whoever could now be
 * elected has every commit, which spares a search one election.
 */
inline done() {
  for (j : 0 .. NODES - 1) {
    r[j].bad = r[j].bad && budgetBinds; r[j].ledTerm = (elections < ELECTIONS || r[j].role == Candidate -> r[j].ledTerm : 0);
    if
    :: !hasCommits(j) -> countSupport(j, 255); assert(tally < quorum(j))
    :: else
    fi
  }
  c_code { RENUMBER(); }
}

#ifdef HEALING
#include "healing.pml"
#else
#define up(n) true
#endif
#ifdef CLEAN_STOP
#include "clean-stop.pml"
#else
#define stopsCleanly(n, p)
#endif

#ifdef FALLS
#define asks(n, p) (!r[n].caughtUp)
#else
#define asks(n, p) (r[n].role == Starting && !has(r[n].heard, p))
#endif

#ifdef EXCLUSION
#define excludes(n, p) \
  :: d_step { r[n].role == Leader && n != p && has(group(n) & victims, p) && up(p) && r[n].length < ENTRIES -> \
       findMayChange(n, p); if :: enough -> changeSet(n, p); done() :: else fi }
#else
#define excludes(n, p)
#endif

#ifdef LOSS
#define handsOver(n, p) \
  :: d_step { r[n].storeless && voters(n, p) && up(p) && !r[p].lost && r[p].role != Leader && \
       position(p) < position(n) -> handOver(n, p); done() }
#else
#define handsOver(n, p)
#endif

/* An append would change nothing. */
#define level(n, p) \
  (position(p) == position(n) && r[p].term == r[n].term && r[p].caughtUp && r[n].commit == r[n].length && \
   r[p].commit == r[n].commit)

#define exchanges(n, p) \
  :: d_step { asks(n, p) && voters(n, p) && up(p) -> takeReport(n, p); done() } \
  :: d_step { FLAW == LEAST_OF_EACH && joined(n) && has(r[n].barFrom, p) && position(p) < r[n].bar -> \
       printf("n%d hears less from n%d\n", nameOf[n], nameOf[p]); \
       r[n].bar = max(r[n].runnerUp, position(p)); checkCaughtUp(n); done() } \
  :: d_step { r[n].role == Candidate && voters(n, p) && up(p) && joined(p) && r[n].term + 1 > r[p].term + r[p].voted && \
       (position(n) >= r[p].bar || FLAW == NO_BAR) -> requestVote(n, p); done() } \
  :: d_step { r[n].role == Leader && peers(n, p) && up(p) && joined(p) && r[n].term >= r[p].term && \
       !level(n, p) -> appendEntries(n, p); done() } \
  excludes(n, p) handsOver(n, p) stopsCleanly(n, p)

#if defined(ONLY_LOSS) || (defined(CLEAN_STOP) && defined(HEALING))
#define OTHER_RESTARTS false
#else
#define OTHER_RESTARTS true
#endif

/* A leader sends before it syncs, so even a sound disk may lose its uncommitted entries. */
#define restartsWith(n, kept) \
  :: d_step { OTHER_RESTARTS && mayRestart(n) && r[n].role != Absent && (kept == r[n].length || (kept < r[n].length && \
       r[n].role == Leader && kept >= r[n].commit && r[n].termAt[(kept + 1) % ROOM] == r[n].term)) -> \
       truncate(n, kept); restart(n); done() } \
  :: d_step { OTHER_RESTARTS && mayGoBad(n) && r[n].role != Absent && has(group(n), n) && kept <= r[n].length -> \
       goBack(n, kept); restart(n); done() } \
  :: d_step { OTHER_RESTARTS && mayGoBad(n) && r[n].generation == 1 && kept <= END && \
       (kept <= r[n].length || (r[n].role == Absent && kept == 1)) -> \
       printf("n%d loses the next map\n", nameOf[n]); \
       if :: kept > r[n].length -> startLog(n) :: else fi; \
       goBack(n, kept); r[n].generation = 0; restart(n); done() }

inline startLog(n) { r[n].length = 1; r[n].commit = 1; r[n].termAt[1] = 1; r[n].outAt[1] = firstOut }

proctype Node(byte n) {
end_:
  do
  exchanges(n, 0) exchanges(n, 1) exchanges(n, 2)
#if NODES > 3
  exchanges(n, 3)
#endif
#if NODES > 4
  exchanges(n, 4)
#endif
#if NODES > 5
  exchanges(n, 5)
#endif
  restartsWith(n, 0) restartsWith(n, 1) restartsWith(n, 2)
#if ENTRIES > 2
  restartsWith(n, 3)
#endif
#if ENTRIES > 3
  restartsWith(n, 4)
#endif
  :: d_step { r[n].role == Leader && r[n].length < ENTRIES && !ended(n) -> append(n, 0); done() }
  :: d_step {
       mayCampaign(n) && up(n) && elections < ELECTIONS ->
       findOut(n);
       if :: !has(out, n) -> k = r[n].term + 1; campaign(n, k); elections++; done() :: else fi
     }
#ifdef FALLS
  :: d_step { r[n].heard != 0 -> newRound(n); done() }
#endif
#ifdef LOSS
  :: d_step { mayGoBad(n) && r[n].role != Absent && has(group(n), n) -> goBack(n, 0); r[n].lost = 1; restart(n); done() }
  :: d_step {
       mayGoBad(n) && has(group(n), n) && r[n].length > 0 && !r[n].lost ->
       printf("n%d loses its store\n", nameOf[n]);
       r[n].bad = 1; r[n].lost = 1; r[n].storeless = 1; restart(n); done()
     }
#endif
#ifdef MOVE
  :: d_step { !announced && holdsLastBatch(n) -> announce(n, 255); done() }
  :: d_step { announced && r[n].generation == 0 && up(n) -> regroup(n); done() }
#endif
#ifdef HEALING
  :: d_step { n == 0 -> checkHealing() }
#endif
  od
}

init {
  atomic {
    victims = FROM | TO;
#ifdef HEALING
    chooseVictims();
#endif
    d_step {
      c_code { FLAW = getenv("FLAW") ? atoi(getenv("FLAW")) : 0; };
      members[0] = FROM; members[1] = TO; firstOut = FIRST_OUT;
      chosenTerm[1] = 1; chosenLength = 1; lastCommitTerm = 1; wonTerms = 2;
      for (j : 0 .. NODES - 1) {
        nameOf[j] = j + 1;
        startLog(j);
        r[j].role = Follower; r[j].term = 1; r[j].voted = 1; r[j].caughtUp = 1; r[j].founder = has(TO, j)
      }
      r[0].role = Leader;
#ifdef MOVE
      append(0, 0)
#endif
    }
    run Node(0); run Node(1); run Node(2);
#if NODES > 3
    run Node(3);
#endif
#if NODES > 4
    run Node(4);
#endif
#if NODES > 5
    run Node(5)
#endif
  }
}
