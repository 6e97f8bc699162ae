package dev.skald.core.leader;

import dev.skald.core.backup.Restoration;
import dev.skald.core.context.Context;
import dev.skald.core.context.Troubles;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restored shard's outside calls go on, and makes those that were held due. Should the
 * leader change before it is through, the rest come due by themselves a little later.
 */
final class CallRelease {
  private static final int ROWS_PER_TICK = 256;

  private final Context context;
  private final Consumer<Troubles.Trouble> retry;
  private @Nullable Key from;

  CallRelease(Context context, Consumer<Troubles.Trouble> retry) {
    this.context = context;
    this.retry = retry;
  }

  Response begin() {
    boolean held = context.restoration().holdsCalls();
    context.releaseCalls();
    from = Key.of(Table.TROUBLE.key());
    JsonObject answer = new JsonObject().number("released", held ? 1 : 0);
    return Response.ok(answer.number("end", context.shard.end()).toBytes());
  }

  void tick() {
    if (from == null) {
      return;
    }
    List<Key> keys =
        context.rows.keys(from, Key.of(Table.TROUBLE.key()).endOfPrefix(), ROWS_PER_TICK);
    for (Key key : keys) {
      if (!context.batch.hasRoomFor(WorkClass.BACKGROUND)) {
        return;
      }
      Troubles.Trouble trouble = context.rows.get(key, Troubles.Trouble::read);
      if (trouble != null
          && trouble.kind() == Troubles.Kind.CALL
          && trouble.reason().endsWith(Restoration.HELD)) {
        retry.accept(trouble);
      }
      from = key.next();
    }
    from = keys.size() < ROWS_PER_TICK ? null : from;
  }
}
