package dev.skald.core.call;

import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Output;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * The attempts that a leader had in flight as it handed its shard over, or moved it. Its node reads
 * their answers, and tells each possible successor's {@link AnswersAwaited} how they have ended. So
 * the change neither waits for them nor leaves them in doubt. Nothing is sent twice: a call whose
 * answer is lost is repeated, as after a failure.
 */
public final class AnswersOwed {
  private final Context context;
  private final int term;
  private final List<Integer> successors;
  private final Set<InFlightCall> open;
  private final int total;

  /** The former leader's queue, to which its attempts still add themselves. */
  private final Queue<InFlightCall> ended;

  AnswersOwed(
      Context context,
      int term,
      List<Integer> successors,
      List<InFlightCall> flights,
      Queue<InFlightCall> ended) {
    this.context = context;
    this.term = term;
    this.successors = successors;
    this.ended = ended;
    open = new HashSet<>(flights);
    total = flights.size();
    tick();
  }

  /** Tells the successor to go on waiting. */
  public void tick() {
    long now = context.loop.millis();
    open.removeIf(flight -> !flight.ended() && now > flight.deadline());
    if (!open.isEmpty()) {
      tell(newFrame());
    }
  }

  /** Passes on the answers that have come. It runs the application's code, which reads them. */
  public void send() {
    if (context.user.running() != null) {
      // That code has hung. Only a leader can quarantine it, and each further call could hang too.
      open.clear();
    }
    for (InFlightCall flight; (flight = ended.poll()) != null; ) {
      if (open.remove(flight)) {
        Slot slot = flight.slot();
        long took = context.loop.millis() - flight.launchedAt();
        Ending ending = flight.ending();
        Output frame = newFrame();
        new LateAnswer(slot.number, LateAnswer.markOf(slot), flight.call(), took, ending)
            .writeTo(frame);
        tell(frame);
      }
    }
  }

  public boolean isSettled() {
    return open.isEmpty();
  }

  private void tell(Output frame) {
    byte[] bytes = frame.toBytes();
    successors.forEach(node -> context.loop.send(node, bytes));
  }

  private Output newFrame() {
    return Frames.start(Frames.Kind.LATE_ANSWER, context.shard.id(), 0).varint(term).varint(total);
  }
}
