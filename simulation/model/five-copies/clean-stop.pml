/*
 * A design for three copies that is not built. A replica that stops cleanly tells one peer, its
 * witness, its term and the end of its log. The witness keeps that in memory until the replica next
 * asks it for a report, and that one report then ends the round.
 */

#define mayWitness(n, p) (!has(out, p) || FLAW == WITNESS_OUT)

inline record(n, p) { r[p].stopOf = only(n); r[p].stopTerm = r[n].term; r[p].stopEnd = position(n); r[p].stopSpent = 0 }

inline dropRecord(p) { r[p].stopOf = 0; r[p].stopTerm = 0; r[p].stopEnd = 0; r[p].stopSpent = 0 }

inline stopCleanly(n, p) {
  findOut(n);
  if
  :: mayWitness(n, p) ->
     printf("n%d stops cleanly, and tells n%d\n", nameOf[n], nameOf[p]);
     record(n, p);
     if :: FLAW == RECORD_AT_BOTH -> record(n, 3 - n - p) :: else fi;
     restart(n); done()
  :: else
  fi
}

#define stopsCleanly(n, p) \
  :: d_step { mayRestart(n) && n != p && r[n].caughtUp && joined(p) -> stopCleanly(n, p) }

/* With both peers, the design is given its best chance: the log must be just as it was recorded. */
inline takeRecord(n, p) {
  if
  :: has(r[p].stopOf, n) && !r[p].stopSpent ->
     if
     :: FLAW != RECORD_AT_BOTH || position(n) == r[p].stopEnd ->
        printf("n%d vouches for n%d\n", nameOf[p], nameOf[n]);
        r[n].floor = max(r[n].floor, r[p].stopTerm); r[n].best = max(r[n].best, r[p].stopEnd);
        enough = 1
     :: else
     fi;
     if :: FLAW == RECORD_ON_DISK -> r[p].stopSpent = 1 :: else -> dropRecord(p) fi
  :: else
  fi
}

/* An old disk brings back a record that was used. */
inline restartWitness(n) {
  if
  :: FLAW == RECORD_ON_DISK -> r[n].stopSpent = r[n].stopSpent && !r[n].bad
  :: else -> dropRecord(n)
  fi
}
