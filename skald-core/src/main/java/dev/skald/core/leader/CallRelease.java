package dev.skald.core.leader;

import dev.skald.core.backup.Restoration;
import dev.skald.core.context.Context;
import dev.skald.core.context.StalledWork;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restored shard's outside calls go on, and makes those that were held due. Should the
 * leader change before it is through, the rest come due by themselves a little later.
 */
final class CallRelease {
  private static final int ROWS_PER_TICK = 256;

  private final Context context;
  private final Consumer<StalledWork.Item> retry;
  private @Nullable TableWalk walk;

  CallRelease(Context context, Consumer<StalledWork.Item> retry) {
    this.context = context;
    this.retry = retry;
  }

  Response begin() {
    boolean held = context.restoration().holdsCalls();
    context.releaseCalls();
    walk = new TableWalk(context, Table.STALLED, ROWS_PER_TICK, this::retryIfHeld);
    JsonObject answer = new JsonObject().number("released", held ? 1 : 0);
    return Response.ok(answer.number("end", context.shard.end()).toBytes());
  }

  void tick() {
    if (walk != null && walk.advance()) {
      walk = null;
    }
  }

  private void retryIfHeld(Key key) {
    StalledWork.Item item = context.rows.get(key, StalledWork.Item::read);
    if (item != null
        && item.kind() == StalledWork.Kind.CALL
        && item.reason().endsWith(Restoration.HELD)) {
      retry.accept(item);
    }
  }
}
