package dev.skald.kafka;

import java.util.concurrent.ExecutionException;

/**
 * Where a replay stands among the changes that this history has lost. Connect keeps only one leave,
 * which the operator replaces to replay them, so the sink notes the digests of those it has seen.
 */
record LostChanges(SinkNotes notes, String history) {
  private static final String NONE = "none";

  /** The first lost change that the sink hears of is the last that was made. */
  void noteLast(ChangeLeave leave) throws ExecutionException, InterruptedException {
    if (!remain()) {
      notes.lostChange().write(stamp(leave));
    }
  }

  boolean remain() throws ExecutionException, InterruptedException {
    return notes.lostChange().read(NONE).endsWith(" in " + history);
  }

  boolean isLast(ChangeLeave leave) throws ExecutionException, InterruptedException {
    return notes.lostChange().read(NONE).equals(stamp(leave));
  }

  void forget() throws ExecutionException, InterruptedException {
    notes.lostChange().keep(NONE);
  }

  void noteNext(ChangeLeave leave) throws ExecutionException, InterruptedException {
    notes.nextChange().keep(stamp(leave));
  }

  boolean isNext(ChangeLeave leave) throws ExecutionException, InterruptedException {
    return notes.nextChange().read(NONE).equals(stamp(leave));
  }

  private String stamp(ChangeLeave leave) {
    return SinkConfig.digestOf(leave.text()) + " in " + history;
  }
}
