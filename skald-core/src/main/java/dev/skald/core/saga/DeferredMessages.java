package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a handler's signal with its saga until a build that can judge it leads the shard. Later
 * signals and cancels from handlers queue behind it.
 */
final class DeferredMessages {
  /** One turn may have to send a whole queue on. */
  private static final int MAX_BYTES = 1 << 20;

  private static final int BYTES_PER_MESSAGE = 1024;

  /** Follows the kinds of row that {@link SagaStore} has in the same table. */
  private static final int KIND = 2;

  /**
   * A saga's queue, which has the numbers from {@code first} up to {@code end}.
   *
   * @param bytes of all that it has ever held
   * @param reason why the first must wait
   * @param stopsTime whether the saga's time-outs wait too
   */
  record Queue(int first, int end, int bytes, String reason, boolean stopsTime) {
    static Queue read(Input in) {
      return new Queue(in.varint(), in.varint(), in.varint(), in.string(), in.bool());
    }

    void writeTo(Output out) {
      out.varint(first).varint(end).varint(bytes).string(reason).bool(stopsTime);
    }
  }

  private final TurnContext context;
  private final Outbox outbox;

  DeferredMessages(TurnContext context, Outbox outbox) {
    this.context = context;
    this.outbox = outbox;
  }

  /** Says whether it could be kept. The caller has the saga {@link #waitLonger}. */
  boolean add(RunningSaga saga, Envelope message, String reason) {
    Queue queue = saga.deferred != null ? saga.deferred : new Queue(0, 0, 0, reason, false);
    if (queue.bytes > MAX_BYTES) {
      return false;
    }
    Output stored = new Output(256);
    message.writeTo(stored);
    context.rows.put(key(saga, queue.end), new Row.Raw(stored.toBytes()));
    int bytes = queue.bytes + stored.size() + BYTES_PER_MESSAGE;
    saga.deferred = new Queue(queue.first, queue.end + 1, bytes, queue.reason, queue.stopsTime);
    return true;
  }

  /**
   * Time stands still only for a saga that {@code lacksPlan}. That plan must come back, whereas the
   * version that a signal names may never.
   */
  void waitLonger(RunningSaga saga, boolean lacksPlan) {
    Queue queue = requireNonNull(saga.deferred);
    saga.deferred = new Queue(queue.first, queue.end, queue.bytes, queue.reason, lacksPlan);
    saga.retryAt = context.time.retryTime(++saga.failures);
  }

  Envelope first(RunningSaga saga) {
    return read(context.rows, saga, requireNonNull(saga.deferred).first);
  }

  static List<Envelope> all(Rows rows, RunningSaga saga) {
    Queue queue = saga.deferred;
    return queue == null
        ? List.of()
        : IntStream.range(queue.first, queue.end).mapToObj(n -> read(rows, saga, n)).toList();
  }

  private static Envelope read(Rows rows, RunningSaga saga, int number) {
    return Envelope.read(new Input(rows.require(key(saga, number), Row.Raw::read).bytes()));
  }

  void removeFirst(RunningSaga saga) {
    Queue queue = requireNonNull(saga.deferred);
    context.rows.delete(key(saga, queue.first));
    saga.deferred =
        queue.first + 1 == queue.end
            ? null
            : new Queue(queue.first + 1, queue.end, queue.bytes, queue.reason, queue.stopsTime);
  }

  /** The saga is ending, so any build can answer what is left. */
  void sendAgain(RunningSaga saga) {
    while (saga.deferred != null) {
      outbox.post(first(saga));
      removeFirst(saga);
    }
  }

  private static Key key(RunningSaga saga, int number) {
    return Key.of(SagaStore.partKey(saga, KIND).varint(number));
  }
}
