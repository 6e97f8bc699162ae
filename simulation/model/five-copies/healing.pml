/*
 * Shows that no rule of group.pml waits for ever. From every state, and for every choice of the
 * nodes that stay dead, it runs one fair schedule with no more faults, and then goes back. By the
 * schedule's end a leader must have committed a new entry, every live member must have caught up
 * and must count, and every dead one must be out. So no state is a dead end. It does not show that
 * every schedule gets there, or how soon.
 *
 *   VICTIMS=n  Any n nodes have all the faults. Only they are left out.
 *   DEATHS=n   Up to n of those stay dead.
 *   STUCK=1    A victim that has been emptied may answer, and yet never finish its copy.
 *   DOWN=1     The members in FIRST_OUT never run.
 */
#ifndef DOWN
#define DOWN 0
#endif
#ifndef STUCK
#define STUCK 0
#endif
#define PASSES 6

hidden byte dead, stuck, emptied, choice, live, pass, a, b, leader, topTerm, fit, waiting, healed;

#define down (DOWN -> firstOut : 0)
#define up(n) (!has(down, n))

/* Any other choice blocks. Where nodes die during a move, the old group must be able to bear that. */
inline chooseVictims() {
  select (victims : 0 .. (1 << NODES) - 1);
  count(victims) == VICTIMS && (victims & DOWN * FIRST_OUT) == 0 &&
  (TO == 0 || DEATHS == 0 || 2 * count(victims & FROM) < count(FROM))
}

/* Each replica that has not caught up begins a round, and asks twice in case a report voids it. */
inline healGuards() {
  for (a : 0 .. NODES - 1) {
    if
    :: has(live, a) && !r[a].caughtUp && (r[a].role == Starting || FLAW != BAR_NEVER_FALLS) ->
       newRound(a);
       for (waiting : 0 .. 3 * NODES - 1) {
         b = waiting % NODES;
         if
         :: has(live, b) && voters(a, b) && !r[a].caughtUp && (r[a].role == Starting || FLAW != BAR_NEVER_FALLS) ->
            takeReport(a, b)
         :: else
         fi
       }
    :: else
    fi
  }
}

/* Keeps a leader that hears a quorum, or else elects the first whose pre-vote would pass. */
inline healLeader() {
  topTerm = 0; fit = 0; leader = NODES;
  for (a : 0 .. NODES - 1) {
    if
    :: has(live, a) && joined(a) && has(group(a), a) -> topTerm = max(topTerm, r[a].term); fit = fit | only(a)
    :: else
    fi
  }
  for (a : 0 .. NODES - 1) {
    findOut(a);
    if
    :: has(fit, a) && r[a].role == Leader && r[a].term == topTerm && count(fit & ~out) >= quorum(a) -> leader = a
    :: else
    fi
  }
  for (a : 0 .. NODES - 1) {
    countSupport(a, live);
    if
    :: leader == NODES && has(live, a) && tally >= quorum(a) ->
       leader = a;
       campaign(a, topTerm + 1);
       for (b : 0 .. NODES - 1) {
         if :: has(fit, b) && voters(a, b) && r[a].role == Candidate -> requestVote(a, b) :: else fi
       }
    :: else
    fi
  }
}

inline healLogs() {
  for (waiting : 0 .. r[leader].length + 1) {
    for (b : 0 .. NODES - 1) {
      if
      :: has(live & ~stuck, b) && peers(leader, b) && joined(b) && r[leader].term >= r[b].term &&
         (position(b) != position(leader) || r[b].commit < r[leader].length || r[b].term < r[leader].term) ->
         appendEntries(leader, b)
      :: else
      fi
    }
  }
}

/*
 * Leaves out a member that does not answer appends, if a quorum of the others have caught up. Takes
 * back one that does, on the same condition.
 */
inline healSet(p) {
  findMayChange(leader, p);
  fit = 0;
  for (b : 0 .. NODES - 1) { fit = fit | (has(live, b) && r[b].caughtUp -> only(b) : 0) }
  waiting = (FLAW == ALL_BLOCK_RETURN -> group(leader) & ~fit & ~out : 0);
  if
  :: enough && p != leader && has(group(leader), p) &&
     count(fit & group(leader) & ~out) >= quorum(leader) &&
     (has(live, p) && joined(p) -> has(out, p) && waiting == 0 : !has(out, p)) -> changeSet(leader, p)
  :: else
  fi
}

inline healMove() {
  for (a : 0 .. NODES - 1) {
    if :: !announced && has(live, a) && holdsLastBatch(a) -> announce(a, live) :: else fi
  }
  for (a : 0 .. NODES - 1) {
    if :: announced && has(live, a) && r[a].generation == 0 -> regroup(a) :: else fi
  }
}

inline heal() {
  printf("-- healing, with the nodes %d dead and %d stuck\n", dead, stuck);
  live = ~dead; healed = 0; pass = 0;
  do
  :: !healed && pass < PASSES * NODES ->
#ifdef MOVE
     healMove();
#endif
     healGuards();
     healLeader();
     if
     :: leader < NODES ->
        healLogs();
        findOut(leader);
        healed = r[leader].commit == r[leader].length && lastTerm(leader) == r[leader].term &&
                 out == (dead & group(leader)) && !ended(leader);
        for (b : 0 .. NODES - 1) {
          healed = healed && (!has(live & ~stuck & group(leader), b) || (r[b].caughtUp && position(b) == position(leader)))
        }
        for (a : 0 .. NODES - 1) { healSet(a) }
     :: else
     fi;
     pass++
  :: else -> break
  od;
  assert(healed)
}

/* The nodes that were told of a clean stop. */
#define witnesses ((r[0].stopOf > 0) | (r[1].stopOf > 0) << 1 | (r[2].stopOf > 0) << 2)

inline checkHealing() {
  for (choice : 0 .. (1 << NODES) - 1) {
    if
    :: (choice & ~victims) == 0 && count(choice) <= DEATHS && ((choice & witnesses) == 0 || FLAW == WITNESS_DIES) ->
       dead = choice | down;
       emptied = 0;
       for (a : 0 .. NODES - 1) { emptied = emptied | (STUCK && r[a].lost && r[a].length == 0) << a }
       emptied = emptied & ~dead;
       stuck = 0;
       do /* Every subset of those, beginning with none. */
       :: c_code { SAVE(); };
          heal();
          c_code { RESTORE(); };
          stuck = (stuck - emptied) & emptied;
          if :: stuck == 0 -> break :: else fi
       od
    :: else
    fi
  }
  skip
}

c_decl {
  static char saved[1024];
\#define SAVE() memcpy(saved, &now, vsize)
\#define RESTORE() memcpy(&now, saved, vsize)
}
