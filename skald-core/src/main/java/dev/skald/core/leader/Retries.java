package dev.skald.core.leader;

import static java.util.Comparator.comparingLong;

import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.Context;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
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

  /** How far a pass has got. Another leader can go on from there. */
  record Progress(Key from, int retried, int passedOver) {
    static Progress read(Input in) {
      return new Progress(new Key(in.bytes()), in.varint(), in.varint());
    }

    void writeTo(Output out) {
      out.bytes(from.bytes()).varint(retried).varint(passedOver);
    }
  }

  /** A refused message whose key does not say where it belongs among the others. */
  private record Unordered(long since, Key key) {}

  private static final class Pass {
    final Queue<Unordered> unordered = new PriorityQueue<>(comparingLong(Unordered::since));
    final Key end;
    final Retrier retrier;
    final Consumer<Progress> paused;
    final Consumer<Response> answer;
    final List<JsonObject> notSent = new ArrayList<>();
    Key from;

    /** It is behind {@link #from} while some messages before that are still to be retried. */
    Key doneUpTo;

    int retried;
    int passedOver;

    Pass(
        Address owner,
        @Nullable Progress earlier,
        Retrier retrier,
        Consumer<Progress> paused,
        Consumer<Response> answer) {
      this.paused = paused;
      this.retrier = retrier;
      this.answer = answer;
      from = Key.of(Table.STALLED.key(owner));
      end = from.endOfPrefix();
      if (earlier != null) {
        from = earlier.from;
        retried = earlier.retried;
        passedOver = earlier.passedOver;
      }
      doneUpTo = from;
    }

    void goOnFrom(Key next) {
      from = next;
      doneUpTo = unordered.isEmpty() ? from : doneUpTo;
    }
  }

  private final Context context;
  private final ArrayDeque<Pass> passes = new ArrayDeque<>();

  Retries(Context context) {
    this.context = context;
  }

  /** Begins at once, and answers when it has been through every item. */
  void begin(Address owner, Retrier retrier, Consumer<Response> answer) {
    resume(owner, null, retrier, unused -> {}, answer);
  }

  /** Goes on from {@code earlier}, and tells {@code paused} whenever it leaves some for later. */
  void resume(
      Address owner,
      @Nullable Progress earlier,
      Retrier retrier,
      Consumer<Progress> paused,
      Consumer<Response> answer) {
    advance(new Pass(owner, earlier, retrier, paused, answer));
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
    KeyPage page = context.rows.page(pass.from, pass.end, KEYS_AT_ONCE);
    for (Key key : page.keys()) {
      // Retrying one of a saga's stalled calls can end its others.
      StalledWork.Item item = context.rows.get(key, StalledWork.Item::read);
      if (item != null && RefusedMessages.hasRandomId(item)) {
        pass.unordered.add(new Unordered(item.since(), key));
      } else if (!retryUnordered(pass, item == null ? Long.MIN_VALUE : item.since())) {
        pause(pass);
        return;
      } else if (item != null) {
        retry(pass, item);
      }
      pass.goOnFrom(key.next());
    }
    Key next = page.next();
    if (next != null) {
      pass.goOnFrom(next);
    }
    if (next != null || !retryUnordered(pass, Long.MAX_VALUE)) {
      pause(pass);
      return;
    }
    JsonObject answer = new JsonObject().number("retried", pass.retried);
    if (pass.passedOver > pass.notSent.size()) {
      answer.number("moreNotSent", pass.passedOver - pass.notSent.size());
    }
    pass.answer.accept(Response.ok(answer.array("notSent", pass.notSent).toBytes()));
  }

  private void pause(Pass pass) {
    passes.add(pass);
    pass.paused.accept(new Progress(pass.doneUpTo, pass.retried, pass.passedOver));
  }

  /**
   * Retries those that were refused by that time, oldest first. Returns whether they are done, and
   * the batch has room for more.
   */
  private boolean retryUnordered(Pass pass, long until) {
    while (context.batch.hasRoomFor(WorkClass.CONTROL)) {
      Unordered next = pass.unordered.peek();
      if (next == null || next.since > until) {
        return true;
      }
      pass.unordered.remove();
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
