package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.core.saga.SagaStore.Detail;
import dev.skald.model.value.Immutability;
import dev.skald.model.wire.Bytes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link StepResults} of a wide stage. Its row is read at most once for a plan's
 * function, which therefore need not be charged for that time.
 */
final class PagedResult implements Supplier<@Nullable Object> {
  interface Decoder {
    @Nullable Object decode(@Nullable Detail detail);
  }

  private final TurnContext context;
  private final RunningSaga saga;
  private final FinalPages.Applied applied;
  private final Decoder decoder;

  /** Only a value that could be changed is asked for again. */
  private @Nullable Detail kept;

  PagedResult(TurnContext context, RunningSaga saga, FinalPages.Applied applied, Decoder decoder) {
    this.context = context;
    this.saga = saga;
    this.applied = applied;
    this.decoder = decoder;
  }

  @Override
  public @Nullable Object get() {
    if (kept != null) {
      return decoder.decode(kept);
    }
    Detail detail =
        context.user.<@Nullable Detail>useShardOnce(() -> applied.detail(context.rows, saga));
    Object value = decoder.decode(detail);
    if (detail != null && !Immutability.holds(value)) {
      // A copy counts towards the function's limit of memory, and what the shard allocated does
      // not.
      kept = new Detail(detail.name(), Bytes.EMPTY, detail.result().clone());
    }
    return value;
  }
}
