package dev.skald.core.call;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * The attempts that a leader had in flight as it handed its shard over, or moved it. Its node reads
 * their answers, and tells each possible successor's {@link AnswersAwaited} how they have ended. So
 * the change neither waits for them nor leaves them in doubt. No request is sent twice: a call
 * whose answer is lost is repeated, as after a failure.
 *
 * <p>A split has no successors as yet. It leaves each such call as a row that is not due until the
 * attempt has timed out, and each answer goes to its own half once that has a leader, a few times
 * over.
 */
public final class AnswersOwed {
  /** How long after an attempt's time-out a split's row is due. */
  static final long MARGIN_MILLIS = 1000;

  private static final long FIRST_REPEAT_MILLIS = 250;
  private static final int MOST_REPEATS = 4;

  /** An answer for a split's row. A half often moves at once, and can then miss one. */
  private static final class ForHalf {
    final LateAnswer answer;
    final long lapsesAt;
    long sendAt = Long.MIN_VALUE;
    int sends;

    ForHalf(LateAnswer answer, long lapsesAt) {
      this.answer = answer;
      this.lapsesAt = lapsesAt;
    }
  }

  private final List<ForHalf> forHalves = new ArrayList<>();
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
    forHalves.removeIf(each -> Math.max(now, each.sendAt) > each.lapsesAt);
    forHalves.forEach(each -> sendIfDue(each, now));
    if (!open.isEmpty()) {
      tell(newFrame(context.shard.id()), successors);
    }
  }

  private void sendIfDue(ForHalf owed, long now) {
    if (now < owed.sendAt) {
      return;
    }
    ShardSpec half = context.env.topology().shardOf(owed.answer.call().owner().hash());
    boolean isSplit = half.end() - half.id() < context.shard.end() - context.shard.id();
    if (isSplit && (context.env.leaders().isKnown(half.id()) || !half.isOn(context.env.node()))) {
      Output frame = newFrame(half.id());
      owed.answer.writeTo(frame);
      tell(frame, half.nodes());
      owed.sendAt =
          owed.sends < MOST_REPEATS ? now + (FIRST_REPEAT_MILLIS << owed.sends++) : Long.MAX_VALUE;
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
        LateAnswer answer = LateAnswer.of(flight, context.loop.millis());
        if (answer.row() == null) {
          Output frame = newFrame(context.shard.id());
          answer.writeTo(frame);
          tell(frame, successors);
        } else {
          forHalves.add(new ForHalf(answer, flight.deadline() + MARGIN_MILLIS));
          sendIfDue(forHalves.getLast(), context.loop.millis());
        }
      }
    }
  }

  public boolean isSettled() {
    return open.isEmpty() && forHalves.isEmpty();
  }

  private void tell(Output frame, List<Integer> nodes) {
    byte[] bytes = frame.toBytes();
    nodes.forEach(node -> context.loop.send(node, bytes));
  }

  private Output newFrame(int shard) {
    return Frames.start(Frames.Kind.LATE_ANSWER, shard, 0).varint(term).varint(total);
  }
}
