package dev.skald.core.object;

import dev.skald.api.Refusal;
import dev.skald.core.context.TurnContext;
import dev.skald.core.port.SideJob;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.SpareStack;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a handler off the loop. A handler changes nothing by itself, so its outcome can be
 * applied later, provided that no other turn has changed the object in between.
 */
final class SideTurn implements SideJob {
  /**
   * Each read of a collection waits for the loop, so a handler with more is quicker on the loop.
   */
  private static final int MAX_READS = 256;

  /** Hears, on the loop, what becomes of it. */
  interface Listener {
    void over(SideTurn turn);
  }

  final Address object;
  final CodeName name;
  private final byte[] body;
  private final TurnContext context;
  private final BufferedTurn turn;
  private final UserCode.Code<Turns.Done> code;
  private final Listener listener;

  // Set on the job's thread, and read on the loop once it has ended.
  private Turns.@Nullable Done done;
  private @Nullable Throwable thrown;
  private int reads;

  /** Another turn has changed the object since this one read it. */
  boolean overtaken;

  boolean hung;

  SideTurn(
      TurnContext context,
      Address object,
      CodeName name,
      byte[] body,
      BufferedTurn turn,
      UserCode.Code<Turns.Done> code,
      Listener listener) {
    this.context = context;
    this.object = object;
    this.name = name;
    this.body = body;
    this.turn = turn;
    this.code = code;
    this.listener = listener;
  }

  @Override
  public void run(LoopAccess loop) {
    turn.readShardThrough(
        new LoopAccess() {
          @Override
          public <T extends @Nullable Object> T call(Supplier<T> use) {
            if (++reads > MAX_READS) {
              throw new IllegalStateException("The turn is given up, and will be run again");
            }
            SpareStack.require();
            return loop.call(() -> context.user.useShard(use));
          }
        });
    try {
      done = code.run();
    } catch (Throwable any) {
      thrown = any;
    }
  }

  @Override
  public void ended(long nanos) {
    context.slowCode.ran(name, object, nanos);
    context.slowCode.produced(name, bytes());
    if (thrown instanceof OutOfMemoryError) {
      context.user.ranOutOfMemoryAside(object);
    }
    listener.over(this);
  }

  @Override
  public Address abandoned() {
    hung = true;
    listener.over(this);
    return object;
  }

  /** What its outcome holds, once it is over. */
  long bytes() {
    return hung
        ? 0
        : turn.bytes() + (done == null ? 0 : done.state().length + done.result().length);
  }

  /** Whether its outcome is that of this message. */
  boolean ran(CodeName handler, byte[] message) {
    return name.equals(handler) && Arrays.equals(body, message);
  }

  boolean readTooMuch() {
    return reads > MAX_READS;
  }

  /** Returns or throws what the handler did. */
  Turns.Done outcome() throws Refusal, Failure {
    return switch (thrown) {
      case null -> Objects.requireNonNull(done);
      case Refusal refusal -> throw refusal;
      case Failure failure -> throw failure;
      case RuntimeException unchecked -> throw unchecked;
      case Error error -> throw error;
      default -> throw new Failure(ResultCode.FAILED, Failure.describe(thrown));
    };
  }
}
