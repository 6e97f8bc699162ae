/*
 * One shard's replicas, with the rules that Skald adds to Raft. docs/replication.md explains them.
 * Define GUARD for the restart guard alone, or EXCLUSION, MOVE or SPLIT to add to it. LOSS, with
 * GUARD, EXCLUSION or MOVE, has stores and logs go missing in place of old disks. FLAW in the
 * environment breaks one rule. simulation/model/check runs every combination that matters.
 *
 * A step reads its sender's present state, so no queue of messages is kept. What arrives late is
 * kept where it arrives: a leader remembers an acknowledgement, and a candidate a vote, while the
 * node that gave it restarts and forgets. An old disk holds any prefix of the log and any earlier
 * term. Only one disk is behind at a time, as the promises assume. Any number of replicas may
 * lose a store or a log, in any order, and may have it put back. SECOND_DISK adds to LOSS an empty
 * or old disk, wherever a replica can tell that it is the second bad one. SUSPEND, with GUARD or
 * EXCLUSION, suspends a leader's machine, so that it dates its entries in the past. STEP_DOWN
 * only lets a leader step down, which SUSPEND does too.
 */

#define NO_BAR 1            /* A restarted replica votes by its own log. */
#define NO_FLOOR 2          /* It keeps its own term and vote. */
#define EARLY_CAMPAIGN 3    /* It campaigns before it has caught up. */
#define NO_OWN_SYNC 4       /* A leader commits what it has not synced. */
#define ONE_REPORT 5        /* One peer's report is always enough. */
#define EXCLUDED_ACKS 6     /* A member that is out is sent everything, and helps to commit. */
#define EXCLUDED_VOTES 7    /* A member that is out helps to elect. */
#define UNCOMMITTED_PROOF 8 /* An exclusion is reported before it has committed. */
#define EARLY_RETURN 9      /* A member counts as soon as its return is logged. */
#define EXCLUDED_AHEAD 10   /* A member that is out is sent uncommitted entries. */
#define ONE_HOLDER 11       /* A move is announced when one new member holds the last batch. */
#define ANY_FOUNDER 12      /* A member that has restarted still founds the next group. */
#define NO_TERM_GAP 13      /* Founders go on from their own terms. */
#define COMMIT_AFTER_END 14 /* The old group commits entries after its last batch. */
#define ALWAYS_WAIVED 15    /* A split's child skips the guard even when the split is replayed. */
#define PARENT_NOT_HELD 16  /* The parent checkpoints past a split before it has made its copy. */
#define OWN_PROOF_ALONE 17  /* A restarted replica's own exclusion is enough, whatever its peer has. */
#define NO_OWN_PROOF 18     /* It never goes by its own exclusion, and so waits in vain. */
#define LOW_NEWCOMERS 19    /* Only founders start above the old group's terms. */
#define FORGOTTEN_MOVE 20   /* A member that has lost its map brings its term to the old group. */
#define LOSS_UNSEEN 21      /* A replica that has lost files passes for a sound one. */
#define MARK_NOT_SAVED 22   /* It does so after a restart, once it has cleared what was left. */
#define MARK_ENDS_EARLY 23  /* It does so as soon as it has joined. */
#define ANY_REPORT 24       /* It goes by the report of another that is rebuilding. */
#define SPLIT_SKIPPED 25    /* The parent sends snapshots before the child has committed an entry. */
#define EMPTY_IS_SOUND 26   /* A rebuilding replica goes by an empty disk. */
#define EMPTY_TRUSTS_ANY 27 /* An empty disk goes by a rebuilding replica. */
#define REMAINS_UNTOLD 28   /* A replica without its store reports nothing of its log. */
#define COMMITS_GIVEN_UP 29 /* It clears commits that no peer has shown. */
#define HASTY_RETURN 30     /* A member is taken back while the other follower has not caught up. */
#define REFILL_NOT_SAVED 31 /* After a restart, an empty disk passes for one that lost nothing. */
#define TAIL_GIVEN_UP 32    /* A replica without its store clears entries that no peer has. */
#define TAIL_NOT_BAR 33     /* It hands them over, and then votes for a log that lacks them. */
#define ANY_TAIL 34         /* A peer takes them though its own log is further on. */
#define TAIL_TO_EXCLUDED 35 /* A peer takes them though it is left out. */
#define MEMBERS_IN_TAIL 36  /* They include one that leaves a member out, or takes it back. */
#define NO_REFUSAL 37       /* A follower takes entries from a leader that may have stood still. */
#define NO_RESIGNATION 38   /* A leader that finds that it has stood still goes on leading. */
#define NO_WITHDRAWAL 39    /* Elected again, it keeps the entries that it did not commit. */
#define WITHDRAW_ANY 40     /* Any new leader withdraws what it does not know to be committed. */
#define STANDS_IN 41        /* A member that is out comes back by either peer, without the other. */
hidden byte FLAW;

/* Bounds: the entries in a log, and the elections and restarts in a run. */
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

/* In a move, node 3 replaces LEAVER. Node 0 leads at first. */
#ifdef MOVE
#define NODES 4
#else
#define NODES 3
#endif
#ifndef LEAVER
#define LEAVER 2
#endif
#define END 2 /* The index of the last batch. */
#define NEXT_FLOOR (ELECTIONS + 2)

#define NOBODY 4

/* An entry is its term * 16 + its kind. OUT and IN are followed by a node's number. */
#define PLAIN 0 /* Plus the generation. */
#define LAST 2
#define MISDATED 3
#define OUT 4
#define IN 8
#define termOf(e) ((e) / 16)
#define kindOf(e) ((e) % 16)

mtype = { Starting, Follower, Candidate, Elected, Leader, Absent };

typedef Replica {
  mtype role;
  byte term, length, commit;
  bit voted;               /* In this term, or it may have and forgotten. */
  byte entry[ENTRIES + 1]; /* From index 1. */
  byte match;              /* The most that a follower that counts has acknowledged. */
  bit caughtUp;
  byte floor, heard, bar;  /* The restart guard. Peers that have reported are bits of `heard`. */
  byte ledTerm;            /* A term that this process led, while it may have to withdraw entries. */
  bit unaware;             /* It was suspended as leader, and has heard from no peer since. */
  byte sound, refused;     /* The peers that it may offer its tail, and that can't take it. */
  byte away;               /* The length that its log had, while missing files can be put back. */
  bit wholeLog;            /* What is missing is its store, so it can still see all of that log. */
  bit marked;              /* Its log says that it is rebuilding. */
  bit refilling;           /* Its folder says that it was empty, and has not caught up since. */
  bit generation, founder; /* A move. */
  bit predates, pastSplit; /* A split, as the parent's replica on this node sees it. */
}

Replica r[NODES];
byte elections, restarts, suspensions;
byte spoilt = NOBODY; /* The node whose disk has gone back, until it has caught up. */
bit announced, splitCommitted;

/* What only the checker knows. */
byte chosen[ENTRIES + 1], chosenLength, chosenTerm;
bit forgotten;  /* A process has restarted with a misdated entry in its log. */
short wonTerms; /* A bit for each term of each generation. */

hidden byte i, k, out, changedAt, end, best, tail;

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define lastTerm(n) termOf(r[n].entry[r[n].length])
#define position(n) (lastTerm(n) * 8 + r[n].length)
#define member(n, g) ((g) == 0 -> (n) < 3 : (n) != LEAVER)
#define peers(n, p) \
  ((p) < NODES && (p) != (n) && r[n].generation == r[p].generation && r[p].role != Absent)
#define voters(n, p) \
  (peers(n, p) && member(n, r[n].generation) && member(p, r[n].generation))
#define joined(n) (r[n].role != Starting && r[n].role != Absent)
#define rebuilding(n) (r[n].away > 0 || r[n].marked)
#define blank(n) (r[n].length == 0 && r[n].term == 0 && !rebuilding(n))
#define positionAt(n, index) (termOf(r[n].entry[index]) * 8 + (index))
#define reported(n) \
  (r[n].wholeLog && FLAW != REMAINS_UNTOLD -> positionAt(n, r[n].away) : position(n))
#define holds(n, p) \
  ((p) != (n) && member(p, 1) && min(r[p].commit, r[p].length) >= END && \
   kindOf(r[p].entry[END]) == LAST)
#define bothPeers(n) ((r[n].generation == 0 -> 7 : 15 - (1 << LEAVER)) - (1 << (n)))

/* Sets `out` to the member that n's log leaves out, and `changedAt` to the entry that decides. */
inline findExcluded(n) {
  out = NOBODY; changedAt = 0;
  for (i : 1 .. r[n].length) {
    if
    :: kindOf(r[n].entry[i]) >= OUT ->
       changedAt = i;
       out = kindOf(r[n].entry[i]) % 4;
       if
       :: kindOf(r[n].entry[i]) >= IN && (i <= r[n].commit || FLAW == EARLY_RETURN || FLAW == STANDS_IN) ->
          out = NOBODY
       :: else
       fi
    :: else
    fi
  }
}

/* Sets `end` to the index of the old group's last batch in n's log, or to 0. */
inline findEnd(n) {
  end = 0;
  for (i : 1 .. r[n].length) {
    if :: kindOf(r[n].entry[i]) == LAST -> end = i :: else fi
  }
}

inline truncate(n, to) {
  do
  :: r[n].length > to -> r[n].entry[r[n].length] = 0; r[n].length--
  :: else -> break
  od;
  r[n].commit = min(r[n].commit, r[n].length)
}

inline append(n, kind) {
  r[n].length++;
  r[n].entry[r[n].length] = r[n].term * 16 + kind
}

inline follow(n, newTerm) {
  if
  :: r[n].role == Leader && r[n].length > r[n].commit && lastTerm(n) == r[n].term ->
     r[n].ledTerm = r[n].term
  :: else
  fi;
  if :: newTerm > r[n].term -> r[n].term = newTerm; r[n].voted = 0 :: else fi;
  r[n].role = Follower;
  r[n].match = 0; r[n].unaware = 0
}

inline guard(n) {
  r[n].role = Starting;
  r[n].match = 0; r[n].caughtUp = 0; r[n].heard = 0; r[n].bar = 0;
  r[n].ledTerm = 0; r[n].unaware = 0; r[n].sound = 0; r[n].refused = 0;
  r[n].floor = (r[n].away > 0 -> lastTerm(n) : r[n].term)
}

inline waive(n, least) {
  follow(n, least);
  r[n].voted = 1; r[n].ledTerm = 0; r[n].sound = 0; r[n].refused = 0;
  r[n].caughtUp = 1; r[n].heard = 0; r[n].bar = 0; r[n].floor = 0
}

/* A disk is trusted again once its node is healthy, which it is not in a group that has ended. */
inline checkCaughtUp(n) {
  if
  :: r[n].length > 0 && position(n) >= r[n].bar ->
     r[n].caughtUp = 1; r[n].bar = 0; r[n].marked = 0; r[n].refilling = 0;
     findEnd(n);
     if
     :: spoilt == n && (r[n].generation == 1 || (end == 0 && !announced)) -> spoilt = NOBODY
     :: else
     fi
  :: else
  fi
}

/* After findExcluded(by): whether that log proves the member other than n and p to be out. */
#define proves(by, n, p) \
  (out != NOBODY && out != (n) && out != (p) && \
   (changedAt <= r[by].commit || FLAW == UNCOMMITTED_PROOF))

/* After this, missing files are of no use. */
inline giveUpFiles(n) {
  do
  :: r[n].away > r[n].length -> r[n].entry[r[n].away] = 0; r[n].away--
  :: else -> break
  od;
  r[n].away = 0; r[n].wholeLog = 0;
  r[n].commit = min(r[n].commit, r[n].length)
}

/* n has lost files, and has heard enough to join. Its term may have gone with them. */
inline rebuild(n) {
  giveUpFiles(n);
  r[n].term = 0;
  r[n].marked = (FLAW != LOSS_UNSEEN && FLAW != MARK_ENDS_EARLY);
  k = 0;
  for (i : 0 .. NODES - 1) { k = k || r[i].entry[chosenLength] == chosen[chosenLength] }
  assert(k); /* The last copy of a commit is never given up. */
#ifdef GUARD
  assert(r[0].marked + r[1].marked + r[2].marked <= 1) /* Putting files back ends any wait. */
#endif
}

/* A report is as good as any if the other peer has all that n's log has. */
#define believesEmpty(n) \
  ((r[n].wholeLog && r[n].bar >= positionAt(n, r[n].away)) || FLAW == EMPTY_IS_SOUND)
#define believes(n, p) \
  (FLAW == ANY_REPORT || FLAW == LOSS_UNSEEN || \
   (rebuilding(n) -> !rebuilding(p) && (!blank(p) || believesEmpty(n)) : \
    !(blank(n) && r[n].refilling) || !rebuilding(p) || FLAW == EMPTY_TRUSTS_ANY))

inline join(n) {
  if :: r[n].away > 0 -> rebuild(n) :: else fi;
  if
  :: FLAW == NO_FLOOR -> follow(n, 0)
  :: else -> follow(n, r[n].floor); r[n].voted = 1
  fi;
  r[n].heard = 0; r[n].floor = 0; r[n].sound = 0; r[n].refused = 0;
  checkCaughtUp(n)
}

/* Sets `tail` to the end of what n, without its store, may hand over. */
inline findTail(n) {
  tail = r[n].commit;
  do
  :: r[n].wholeLog && tail < r[n].away &&
     (kindOf(r[n].entry[tail + 1]) < OUT || FLAW == MEMBERS_IN_TAIL) -> tail++
  :: else -> break
  od
}

inline takeReport(n, p) {
  r[n].sound = (r[n].wholeLog && !blank(p) -> r[n].sound | (1 << p) : r[n].sound);
  r[n].floor = max(r[n].floor, (r[p].away > 0 -> lastTerm(p) : r[p].term));
  findEnd(n);
  if
  :: r[n].generation == 1 && end > 0 && FLAW != LOW_NEWCOMERS && FLAW != NO_TERM_GAP ->
     r[n].floor = max(r[n].floor, NEXT_FLOOR)
  :: else
  fi;
  findExcluded(n);
  k = proves(n, n, p);
  findExcluded(p);
  if
  :: FLAW == ONE_REPORT || proves(p, n, p) ||
     (FLAW == STANDS_IN && out == n && changedAt <= r[p].commit) ->
     r[n].heard = bothPeers(n);
     r[n].bar = position(p)
  :: else ->
     if
     :: k && FLAW != NO_OWN_PROOF && (position(p) <= position(n) || FLAW == OWN_PROOF_ALONE) ->
        r[n].heard = bothPeers(n);
        r[n].bar = (FLAW == OWN_PROOF_ALONE -> max(position(n), position(p)) : position(n))
     :: else ->
        /* A sound disk that knows the third to be out does not wait for it on an old one's account. */
        assert(!(k && (spoilt == p || rebuilding(p)) && position(p) <= position(n)));
        r[n].heard = r[n].heard | (1 << p);
        r[n].bar = max(r[n].bar, reported(p))
     fi
  fi;
  if
  :: r[n].heard == bothPeers(n) && r[n].wholeLog && r[n].bar < positionAt(n, r[n].commit) &&
     FLAW != COMMITS_GIVEN_UP ->
#ifndef MOVE
     assert(spoilt != NOBODY); /* Lost files alone never cause this wait. */
#endif
     r[n].heard = 0; r[n].bar = 0; r[n].sound = 0
  :: else
  fi;
  findTail(n);
  if
  :: r[n].heard == bothPeers(n) &&
     (tail == r[n].commit || r[n].bar >= positionAt(n, tail) || FLAW == TAIL_GIVEN_UP) -> join(n)
  :: else
  fi
}

/* n has lost its store, and no peer has reported all of its tail. It offers that to p. */
inline handOver(n, p) {
  findTail(n);
  k = 0;
  do
  :: k < tail && termOf(r[n].entry[k + 1]) == termOf(r[p].entry[k + 1]) -> k++
  :: else -> break
  od;
  end = 0; /* Whether the tail would take p to the next group's terms. */
  for (i : r[n].commit + 1 .. tail) {
    end = end || termOf(r[n].entry[i]) >= NEXT_FLOOR ||
          (kindOf(r[n].entry[i]) == LAST && r[p].generation == 1)
  }
  findExcluded(p);
  if
  :: (out != p || FLAW == TAIL_TO_EXCLUDED) && position(p) >= positionAt(n, tail) &&
     (FLAW != ANY_TAIL || k == tail) ->
     r[n].bar = (FLAW == TAIL_NOT_BAR -> r[n].bar : positionAt(n, tail));
     join(n)
  :: else ->
     if
     :: (out == p && FLAW != TAIL_TO_EXCLUDED) || k < max(r[n].commit, r[p].commit) ||
        (end && r[p].term < NEXT_FLOOR) ->
        r[n].refused = r[n].refused | (1 << p);
        if :: r[n].refused == r[n].sound -> join(n) :: else fi
     :: else ->
        if
        :: joined(p) && termOf(r[n].entry[tail]) > r[p].term -> follow(p, termOf(r[n].entry[tail]))
        :: else
        fi;
        assert(r[p].role != Leader || FLAW == ANY_TAIL);
        truncate(p, k);
        for (i : k + 1 .. tail) { r[p].entry[i] = r[n].entry[i] }
        r[p].length = tail;
        r[p].commit = max(r[p].commit, r[n].commit);
        if
        :: joined(p) -> checkCaughtUp(p)
        :: else -> /* Its own log may now prove enough, so it asks n again. */
           r[p].term = max(r[p].term, lastTerm(p)); r[p].floor = max(r[p].floor, r[p].term);
           r[p].heard = r[p].heard & ~(1 << n)
        fi
     fi
  fi
}

inline campaign(n) {
  elections++;
  follow(n, r[n].term + 1);
  r[n].voted = 1;
  r[n].role = Candidate
}

/* p answers the candidate n. */
inline requestVote(n, p) {
  if :: r[n].term > r[p].term -> follow(p, r[n].term) :: else fi;
  if
  :: r[p].voted == 0 && position(n) >= position(p) ->
     r[p].voted = 1;
     findExcluded(n);
     if :: out != p || FLAW == EXCLUDED_VOTES -> r[n].role = Elected :: else fi
  :: else
  fi
}

inline withdraw(n, from) {
  do
  :: r[n].length > r[n].commit && lastTerm(n) == from -> r[n].entry[r[n].length] = 0; r[n].length--
  :: else -> break
  od
}

inline becomeLeader(n) {
  k = (FLAW == WITHDRAW_ANY -> lastTerm(n) : (FLAW == NO_WITHDRAWAL -> 0 : r[n].ledTerm));
  withdraw(n, k);
  r[n].ledTerm = 0;
  k = r[n].generation * 7 + r[n].term;
  assert((wonTerms & (1 << k)) == 0); /* A term has one leader. */
  wonTerms = wonTerms | (1 << k);
  assert((r[n].term > NEXT_FLOOR) == r[n].generation); /* Two groups never share a term. */
  findEnd(n);
  if
  :: r[n].term > chosenTerm && (r[n].generation == 1 || end == 0) ->
     for (i : 1 .. chosenLength) {
       assert(r[n].entry[i] == chosen[i]) /* A leader has every committed entry. */
     }
  :: else
  fi;
  r[n].role = Leader;
  if :: r[n].length < ENTRIES -> append(n, PLAIN + r[n].generation) :: else fi
}

/* The leader n sends p its next entry, or a heartbeat. */
inline appendEntries(n, p) {
  follow(p, r[n].term);
  findExcluded(n);
  k = 0;
  do
  :: k < r[n].length && termOf(r[n].entry[k + 1]) == termOf(r[p].entry[k + 1]) ->
     k++;
     assert(r[n].entry[k] == r[p].entry[k]) /* A term and an index name one entry. */
  :: else -> break
  od;
  if
  :: k < ((out == p && FLAW != EXCLUDED_AHEAD && FLAW != EXCLUDED_ACKS) ||
          (r[n].unaware && FLAW != NO_REFUSAL) ->
          r[n].commit : r[n].length) ->
     assert(k >= r[p].commit); /* Nothing that was applied is replaced. */
     truncate(p, k);
     k++;
     r[p].length = k;
     r[p].entry[k] = r[n].entry[k];
     if :: lastTerm(p) > r[p].ledTerm -> r[p].ledTerm = 0 :: else fi
  :: else
  fi;
#if !defined(GUARD) || defined(LOSS)
  r[p].commit = max(r[p].commit, min(r[n].commit, k));
#endif
  if
  :: member(p, r[n].generation) && (out != p || FLAW == EXCLUDED_ACKS) &&
     k > r[n].commit && termOf(r[n].entry[k]) == r[n].term && !r[n].unaware ->
     r[n].match = max(r[n].match, k)
  :: else
  fi;
  checkCaughtUp(p)
}

inline advanceCommit(n) {
  findEnd(n);
  k = (r[n].generation == 0 && end > 0 && FLAW != COMMIT_AFTER_END -> min(end, r[n].match) : r[n].match);
  r[n].commit = max(r[n].commit, k);
  r[n].match = 0;
  for (i : 1 .. k) {
    assert(i > chosenLength || chosen[i] == r[n].entry[i]); /* No two commits differ. */
    assert(kindOf(r[n].entry[i]) != MISDATED || forgotten); /* Nothing expires early. */
    chosen[i] = r[n].entry[i]
  }
  if
  :: k > chosenLength -> chosenLength = k; chosenTerm = max(chosenTerm, r[n].term)
  :: else
  fi
}

/* Leaves a peer out, or takes it back, once the last change and this term have a commit. */
inline changeSet(n, p) {
  findExcluded(n);
  if
  :: changedAt > r[n].commit || termOf(r[n].entry[r[n].commit]) != r[n].term
  :: else ->
     if
     :: out == NOBODY -> append(n, OUT + p)
     :: out == p && (r[3 - n - p].caughtUp || FLAW == HASTY_RETURN) -> append(n, IN + p)
     :: else
     fi
  fi
}

inline restart(n) {
  restarts++;
  for (i : 1 .. ENTRIES) { forgotten = forgotten || kindOf(r[n].entry[i]) == MISDATED }
  r[n].marked = r[n].marked && FLAW != MARK_NOT_SAVED;
  r[n].refilling = r[n].refilling && FLAW != REFILL_NOT_SAVED;
  r[n].match = 0;
  r[n].founder = r[n].founder && FLAW == ANY_FOUNDER;
#ifdef SPLIT
  r[n].predates = !splitCommitted;
#endif
  if
  :: r[n].role == Absent
  :: else -> guard(n)
  fi;
#ifdef MOVE
  /* A learner has no guard. Until its saved map has the next group, it deletes its copy. */
  if
  :: n == 3 && r[n].generation == 0 -> truncate(n, 0); follow(n, 0); r[n].floor = 0
  :: else
  fi
#endif
}

/* n has saved a map with the next group. */
inline regroup(n) {
  findEnd(n);
  if
  :: n == LEAVER ->
     truncate(n, 0); giveUpFiles(n); waive(n, 0);
     r[n].role = Absent; r[n].term = 0; r[n].marked = 0
  :: else ->
     r[n].generation = 1;
     if
     :: r[n].founder && end > 0 && r[n].commit >= end ->
        waive(n, (FLAW == NO_TERM_GAP -> 0 : NEXT_FLOOR)); checkCaughtUp(n)
     :: else -> guard(n)
     fi
  fi
}

inline checkExclusion() {
  best = max(position(0), max(position(1), position(2)));
  end = 0;
  for (k : 0 .. 2) {
    findExcluded(k);
    if :: position(k) == best && out != k -> end = 1 :: else fi;
    /* If both its peers have given up their files, it can tell one that the other is out. */
    assert(rebuilding(k) || r[0].marked + r[1].marked + r[2].marked < 2 ||
           (out != NOBODY && out != k && changedAt <= r[k].commit));
    /* Whoever can say that a member is out has had a part in every commit and election. */
    if
    :: out != NOBODY && out != k && changedAt <= r[k].commit && k != spoilt && !rebuilding(k) ->
       assert(r[k].length >= chosenLength && (wonTerms >> (r[k].term + 1)) == 0)
    :: else
    fi
  }
  /* A best log may campaign, or those that wait to catch up with it would wait for ever. */
  assert(end == 1 || spoilt != NOBODY || r[0].away + r[1].away + r[2].away > 0 ||
         r[0].marked + r[1].marked + r[2].marked > 1)
}

#define mayCampaign(n) \
  (joined(n) && r[n].role != Leader && member(n, r[n].generation) && elections < ELECTIONS && \
   (r[n].caughtUp || FLAW == EARLY_CAMPAIGN))
#define reachesBar(n, p) (voters(n, p) && joined(p) && (position(n) >= r[p].bar || FLAW == NO_BAR))

/* Moves and splits have too many states to also try elections that fail, or are interrupted. */
#if defined(MOVE) || defined(SPLIT)
#define elects(n, p) \
  :: d_step { mayCampaign(n) && reachesBar(n, p) && position(n) >= position(p) && \
       r[n].term + 1 >= r[p].term + r[p].voted -> campaign(n); requestVote(n, p); becomeLeader(n) }
#else
#define elects(n, p) \
  :: d_step { r[n].role == Candidate && reachesBar(n, p) && r[n].term >= r[p].term -> \
       requestVote(n, p) }
#endif

/* Only the bound on entries can keep a leader from opening its term, so such a one is left alone. */
#ifdef LOSS
#define handsOver(n, p) \
  :: d_step { r[n].role == Starting && voters(n, p) && r[n].heard == bothPeers(n) && \
       (r[n].sound & ~r[n].refused & (1 << p)) && !rebuilding(p) && \
       (r[p].role != Leader || lastTerm(p) == r[p].term) -> handOver(n, p) }
#else
#define handsOver(n, p)
#endif

#define exchanges(n, p) \
  :: d_step { r[n].role == Starting && voters(n, p) && (r[n].heard & (1 << p)) == 0 && \
       believes(n, p) -> takeReport(n, p) } \
  handsOver(n, p) \
  elects(n, p) \
  :: d_step { r[n].role == Leader && peers(n, p) && joined(p) && r[n].term >= r[p].term -> \
       appendEntries(n, p) } \
  :: d_step { EXCLUDES && r[n].role == Leader && peers(n, p) && r[n].length < ENTRIES -> \
       changeSet(n, p) }

#ifdef EXCLUSION
#define EXCLUDES true
#else
#define EXCLUDES false
#endif

proctype Node(byte n) {
  byte kept;
end_:
  do
  exchanges(n, 0)
  exchanges(n, 1)
  exchanges(n, 2)
#ifdef MOVE
  exchanges(n, 3)
#endif
#if defined(GUARD) || defined(EXCLUSION)
  :: d_step { mayCampaign(n) -> findExcluded(n); if :: out != n -> campaign(n) :: else fi }
  :: d_step { r[n].role == Elected -> becomeLeader(n) }
  :: d_step { r[n].role == Leader && r[n].length < ENTRIES ->
       append(n, (r[n].unaware -> MISDATED : PLAIN)) }
#endif
#ifdef SUSPEND
  :: d_step { r[n].role == Leader && suspensions == 0 -> suspensions++; r[n].unaware = 1 }
  /* It hears a peer, whose clocks show the gap. */
  :: d_step { r[n].unaware ->
       if :: FLAW == NO_RESIGNATION -> r[n].unaware = 0 :: else -> follow(n, r[n].term) fi }
#endif
#if defined(SUSPEND) || defined(STEP_DOWN)
  :: d_step { r[n].role == Leader -> follow(n, r[n].term) }
#endif
  :: d_step { r[n].match > 0 -> advanceCommit(n) }

  /* A restart. A leader sends before it syncs, so it may lose its own uncommitted entries. */
  :: atomic {
#ifdef SECOND_DISK
       (spoilt != n || blank(n)) && /* Once it has joined, a restart makes it an old disk. */
#endif
       restarts < RESTARTS ->
       do
       :: r[n].role == Leader && r[n].length > 1 && termOf(r[n].entry[r[n].length]) == r[n].term &&
          (r[n].length > r[n].commit || FLAW == NO_OWN_SYNC) ->
          kept = r[n].length - 1; truncate(n, kept); kept = 0
       :: break
       od;
       restart(n)
     }

#ifdef LOSS
  /* A restart with a store or a log that is missing, cut or old. Any prefix may still be of use. */
  :: atomic {
       restarts < RESTARTS && r[n].role != Absent && member(n, r[n].generation) &&
       r[n].length > 0 && r[n].away == 0 && spoilt == NOBODY ->
       select (kept : 0 .. r[n].length);
       if :: kept < r[n].commit && !r[n].marked -> r[n].wholeLog = 1 :: skip fi;
#ifdef SECOND_DISK
       /* A log learns of a commit only with its next entry. */
       if
       :: r[n].wholeLog && r[n].commit == r[n].length && kept + 1 < r[n].commit -> r[n].commit--
       :: skip
       fi;
#endif
       r[n].away = r[n].length; r[n].length = kept;
       kept = 0;
       restart(n)
     }
  /* The files are put back, which takes a restart that is not counted. */
  :: d_step { r[n].away > 0 -> r[n].length = r[n].away; r[n].away = 0; r[n].wholeLog = 0; guard(n) }
#ifdef SECOND_DISK
  /* Beside a replica that is rebuilding, a disk is emptied, or is an old one. */
#define unheardBy(p) (r[p].away > 0 && (r[p].heard & (1 << n)) == 0)
#define seesEmpty(p) ((p) != n && (unheardBy(p) || (r[p].marked && r[p].away == 0)))
#define seesOld(p) ((p) != n && unheardBy(p) && r[p].wholeLog)
  :: atomic {
       restarts < RESTARTS && spoilt == NOBODY && !rebuilding(n) &&
       rebuilding(0) + rebuilding(1) + rebuilding(2) == 1 &&
       (seesEmpty(0) || seesEmpty(1) || seesEmpty(2)) ->
       if
       :: (seesOld(0) || seesOld(1) || seesOld(2)) && r[n].length > 1 && chosenLength > 1 &&
          max(r[0].away, max(r[1].away, r[2].away)) >= r[n].length -> truncate(n, 1)
       :: truncate(n, 0); r[n].term = 0; r[n].voted = 0
       fi;
       spoilt = n;
       restart(n);
       r[n].refilling = blank(n)
     }
#endif
#else
  /* A restart from an old or empty disk. */
  :: atomic {
       restarts < RESTARTS && (spoilt == NOBODY || spoilt == n) && r[n].role != Absent ->
       spoilt = n;
       select (kept : 0 .. r[n].length);
       truncate(n, kept);
       kept = 0;
       r[n].term = termOf(r[n].entry[r[n].length]);
       r[n].voted = 0;
#ifdef MOVE
       if
       :: r[n].generation == 1 && r[n].term < NEXT_FLOOR && r[n].length <= 2 -> r[n].generation = 0
       :: skip
       fi;
#endif
#ifdef SPLIT
       if
       :: r[n].length == 0 -> r[n].role = Absent; r[n].pastSplit = 0 /* A copy from before it. */
       :: skip
       fi;
#endif
       restart(n)
     }
#endif

#ifdef MOVE
#ifndef LOSS
  /* A restart without the map. Having the last batch and a later term, it stays out of the old group. */
  :: d_step {
       restarts < RESTARTS && (spoilt == NOBODY || spoilt == n) && r[n].generation == 1 && n != 3 ->
       spoilt = n;
       findEnd(n);
       if
       :: end > 0 && r[n].term >= NEXT_FLOOR && FLAW != FORGOTTEN_MOVE
       :: else -> r[n].generation = 0
       fi;
       restart(n)
     }
#endif

  /* The newcomer counts as one of two holders only by saving its map, and then announces. */
  :: d_step {
       member(n, 1) && !announced && holds(NOBODY, n) &&
       (FLAW == ONE_HOLDER || holds(n, 0) || holds(n, 1) || holds(n, 2)) ->
       if :: n == 3 -> regroup(n) :: else fi;
       announced = 1
     }
  :: d_step { announced && r[n].generation == 0 && r[n].role != Absent -> regroup(n) }
#endif

#ifdef SPLIT
  /* Here the group is the split's child, and its first entry stands for the parent's rows. */
  :: d_step { !splitCommitted -> splitCommitted = 1 }
  :: d_step {
       splitCommitted && !r[n].pastSplit && r[n].length == 0 ->
       r[n].length = 1; r[n].entry[1] = 16; r[n].commit = 1;
       if
       :: r[n].term == 0 && (r[n].predates || FLAW == ALWAYS_WAIVED) -> waive(n, 1); checkCaughtUp(n)
       :: else -> r[n].term = max(r[n].term, 1); guard(n)
       fi
     }
  /* News of the split outruns the parent's replica, and the child starts empty. */
  :: d_step { splitCommitted && r[n].role == Absent -> guard(n) }
  /* The parent's store passes the split: by a checkpoint, or by a peer's snapshot. */
  :: d_step {
       splitCommitted && !r[n].pastSplit &&
       (r[n].length > 0 || FLAW == PARENT_NOT_HELD ||
        ((r[(n + 1) % 3].pastSplit || r[(n + 2) % 3].pastSplit) &&
         (chosenLength > 1 || FLAW == SPLIT_SKIPPED))) -> r[n].pastSplit = 1
     }
  :: d_step {
       /* The upper half's rows are always somewhere. */
       n == 0 -> assert(r[0].length + r[1].length + r[2].length > 0 ||
                        r[0].pastSplit + r[1].pastSplit + r[2].pastSplit < 2)
     }
#endif

#ifdef EXCLUSION
  /* STANDS_IN must be caught losing a commit, and not just breaking the argument. */
  :: d_step { n == 0 && FLAW != STANDS_IN -> checkExclusion() }
#endif
  od
}

init {
  atomic {
    d_step {
      c_code { FLAW = getenv("FLAW") ? atoi(getenv("FLAW")) : 0; };
      chosen[1] = 16; chosenLength = 1; chosenTerm = 1; wonTerms = 2;
      for (i : 0 .. NODES - 1) {
#ifdef SPLIT
        r[i].role = Absent; r[i].voted = 0; r[i].predates = 1
#else
        r[i].role = Follower; r[i].term = 1; r[i].voted = 1; r[i].caughtUp = 1;
        r[i].length = 1; r[i].entry[1] = 16; r[i].commit = 1
#endif
      }
#ifndef SPLIT
      r[0].role = Leader;
#endif
#ifdef MOVE
      /* The leader has just proposed the last batch, which names the present runs. */
      append(0, LAST);
      for (i : 0 .. 3) { r[i].founder = member(i, 1) }
#endif
    }
    run Node(0); run Node(1); run Node(2);
#ifdef MOVE
    run Node(3)
#endif
  }
}
