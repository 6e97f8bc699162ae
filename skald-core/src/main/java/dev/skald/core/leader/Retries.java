package dev.skald.core.leader;

import static java.util.Comparator.comparingLong;

import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.Context;
import dev.skald.core.context.StalledWork;
import dev.skald.core.model.Address;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tries all the stalled work of one object or saga again, over as many batches as that takes. Only
 * an operator's own command repeats outside calls and refused messages.
 */
final class Retries {
  private static final int KEYS_AT_ONCE = 256;

  /** An answer names this many of the calls that it did not send, and counts the rest. */
  private static final int MOST_NAMED = 1000;

  /** Tries one item again. */
  interface Retrier {
    /** Gives the reason if nothing was done. */
    @Nullable String retry(StalledWork.Item item);
  }

  /** A refused message whose key does not say where it belongs among the others. */
  private record Unordered(long since, Key key) {}

  private static final class Pass {
    final Queue<Unordered> unordered = new PriorityQueue<>(comparingLong(Unordered::since));
    final Key end;
    final Retrier retrier;
    final Consumer<Response> answer;
    final List<JsonObject> notSent = new ArrayList<>();
    Key from;
    int retried;
    int passedOver;

    Pass(Address owner, Retrier retrier, Consumer<Response> answer) {
      this.retrier = retrier;
      this.answer = answer;
      from = Key.of(Table.STALLED.key(owner));
      end = from.endOfPrefix();
    }
  }

  private final Context context;
  private final ArrayDeque<Pass> passes = new ArrayDeque<>();

  Retries(Context context) {
    this.context = context;
  }

  /** Begins at once, and answers when it has been through every item. */
  void begin(Address owner, Retrier retrier, Consumer<Response> answer) {
    advance(new Pass(owner, retrier, answer));
  }

  boolean hasWork() {
    return !passes.isEmpty();
  }

  void run() {
    while (hasWork() && context.hasRoom()) {
      advance(passes.remove());
    }
  }

  private void advance(Pass pass) {
    List<Key> keys = context.rows.keys(pass.from, pass.end, KEYS_AT_ONCE);
    for (Key key : keys) {
      // Retrying one of a saga's stalled calls can end its others.
      StalledWork.Item item = context.rows.get(key, StalledWork.Item::read);
      if (item != null && RefusedMessages.hasRandomId(item)) {
        pass.unordered.add(new Unordered(item.since(), key));
      } else if (!retryUnordered(pass)) {
        passes.add(pass);
        return;
      } else if (item != null) {
        retry(pass, item);
      }
      pass.from = key.next();
    }
    if (keys.size() == KEYS_AT_ONCE || !retryUnordered(pass)) {
      passes.add(pass);
      return;
    }
    JsonObject answer = new JsonObject().number("retried", pass.retried);
    if (pass.passedOver > MOST_NAMED) {
      answer.number("moreNotSent", pass.passedOver - MOST_NAMED);
    }
    pass.answer.accept(Response.ok(answer.array("notSent", pass.notSent).toBytes()));
  }

  /** Retries the oldest first. Returns whether all are done, and the batch has room for more. */
  private boolean retryUnordered(Pass pass) {
    while (context.batch.hasRoomFor(WorkClass.CONTROL)) {
      Unordered next = pass.unordered.poll();
      if (next == null) {
        return true;
      }
      StalledWork.Item item = context.rows.get(next.key, StalledWork.Item::read);
      if (item != null) {
        retry(pass, item);
      }
    }
    return false;
  }

  private static void retry(Pass pass, StalledWork.Item item) {
    String why = pass.retrier.retry(item);
    if (why == null) {
      pass.retried++;
    } else if (pass.passedOver++ < MOST_NAMED) {
      pass.notSent.add(new JsonObject().text("call", item.name()).text("reason", why));
    }
  }
}
