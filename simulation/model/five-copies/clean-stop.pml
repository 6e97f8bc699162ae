/*
 * A design for three copies that is not built. A replica that stops cleanly tells one peer, its
 * witness, its term and the end of its log. The witness keeps that in memory until the replica next
 * asks it for a report, and that one report then ends the round.
 *
 * The record may be delayed for any time. It names the witness's run, and the witness refuses it
 * once it has been asked by a later run of the replica.
 *
 * With HEALING, the only restarts are clean stops, and their records arrive at once.
 */

#define Held 0
#define Spent 1
#define OnItsWay 2
#define Overtaken 3 /* On its way to a witness that would refuse it. */

#define mayWitness(n, p) (!has(out, p) || FLAW == WITNESS_OUT)

#ifdef HEALING
#define SENT Held
#define KEEPS_SPENT true /* So that the search knows who the witness was. */
#else
#define SENT (FLAW == RECORD_AT_BOTH || FLAW == RECORD_ON_DISK || FLAW == WITNESS_OUT -> Held : OnItsWay)
#define KEEPS_SPENT (FLAW == RECORD_ON_DISK)
#endif

inline record(n, p) { r[p].stopOf = only(n); r[p].stopTerm = r[n].term; r[p].stopEnd = position(n); r[p].stopState = SENT }

inline dropRecord(p) { r[p].stopOf = 0; r[p].stopTerm = 0; r[p].stopEnd = 0; r[p].stopState = Held }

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
  :: d_step { mayRestart(n) && n != p && r[n].caughtUp && joined(p) -> stopCleanly(n, p) } \
  :: d_step { has(r[p].stopOf, n) && r[p].stopState == OnItsWay -> \
       printf("n%d gets the record of n%d\n", nameOf[p], nameOf[n]); r[p].stopState = Held; done() }

/* With both peers, the design is given its best chance: the log must be just as it was recorded. */
inline takeRecord(n, p) {
  if
  :: has(r[p].stopOf, n) && r[p].stopState == Held ->
     if
     :: FLAW != RECORD_AT_BOTH || position(n) == r[p].stopEnd ->
        printf("n%d vouches for n%d\n", nameOf[p], nameOf[n]);
        r[n].floor = max(r[n].floor, r[p].stopTerm); r[n].best = max(position(p), r[p].stopEnd);
        enough = 1
     :: else
     fi;
     if :: KEEPS_SPENT -> r[p].stopState = Spent :: else -> dropRecord(p) fi
  :: has(r[p].stopOf, n) && r[p].stopState == OnItsWay && FLAW != LATE_RECORD ->
     if :: FLAW == ANY_WITNESS_RUN -> r[p].stopState = Overtaken :: else -> dropRecord(p) fi
  :: else
  fi
}

/* An old disk brings back a record that was used. Any restart forgets who has asked. */
inline restartWitness(n) {
  if
  :: FLAW == RECORD_ON_DISK -> r[n].stopState = (r[n].bad -> Held : r[n].stopState)
  :: FLAW == ANY_WITNESS_RUN && r[n].stopState >= OnItsWay -> r[n].stopState = OnItsWay
  :: else -> dropRecord(n)
  fi
}
