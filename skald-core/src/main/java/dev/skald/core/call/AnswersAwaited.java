package dev.skald.core.call;

import dev.skald.model.wire.Input;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * What a replica has heard of the {@link AnswersOwed} by the leader that handed over to it. They
 * may begin to come before it leads.
 */
public final class AnswersAwaited {
  /** After this much silence, the calls that are left are repeated. */
  private static final long SILENCE_MILLIS = 700;

  final Queue<LateAnswer> arrived = new ArrayDeque<>();

  /** The numbers of the calls that have been answered, since a frame may come twice. */
  private final Set<Long> answered = new HashSet<>();

  private int term;
  private int total;
  private long lapsesAt = Long.MIN_VALUE;

  public void receive(Input frame, long now) {
    int sendersTerm = frame.varint();
    int owed = frame.varint();
    LateAnswer answer = frame.remaining() > 0 ? LateAnswer.read(frame) : null;
    if (answer != null && answer.row() != null) {
      arrived.add(answer); // Nothing waits for it, since its row is not due.
      return;
    }
    if (sendersTerm != term) {
      term = sendersTerm;
      answered.clear();
    }
    total = owed;
    lapsesAt = now + SILENCE_MILLIS;
    if (answer != null && answered.add(answer.number())) {
      arrived.add(answer);
    }
  }

  /** The shard has moved, and its next group may elect a leader before the last one is heard. */
  public void expect(long now) {
    if (now >= lapsesAt) {
      total = Integer.MAX_VALUE;
      lapsesAt = now + SILENCE_MILLIS;
    }
  }

  /** Call it at each tick of a replica that does not lead, in case it never does. */
  public void forgetIfLapsed(long now) {
    if (now >= lapsesAt) {
      arrived.clear();
      answered.clear();
    }
  }

  /** Whether an earlier leader's attempts may yet be settled with no repeat. */
  boolean any(long now) {
    return !arrived.isEmpty() || (now < lapsesAt && answered.size() < total);
  }
}
