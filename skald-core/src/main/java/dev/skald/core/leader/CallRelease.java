package dev.skald.core.leader;

import dev.skald.core.backup.Nonces;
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

  Response begin(boolean acceptNewKeys) {
    boolean held = context.restoration().holdsCalls();
    context.releaseCalls();
    if (acceptNewKeys) {
      context.acceptNewKeys();
    }
    walk = new TableWalk(context, Table.STALLED, ROWS_PER_TICK, this::retryIfHeld);
    JsonObject answer = new JsonObject().number("released", held ? 1 : 0);
    Nonces.Unsure unsure = context.nonces.unsure(context.restoration(), context.now());
    if (unsure != null) {
      answer.number("heldFrom", unsure.from()).number("heldUntil", unsure.until());
      answer.number("otherKeysBefore", unsure.otherKeysBefore());
    }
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
        && (item.reason().endsWith(Restoration.HELD)
            || (item.reason().endsWith(Restoration.KEY_UNKNOWN)
                && context.restoration().acceptsNewKeys()))) {
      retry.accept(item);
    }
  }
}
