package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Refusal;
import dev.skald.model.catalog.Address;
import java.io.ByteArrayOutputStream;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.io.JsonStringEncoder;

/** One message for one object, from when it is queued until it is settled. */
final class Call {
  /** The errors that are due to the call itself. */
  private static final Set<Integer> VERDICTS = Set.of(400, 409, 410, 413, 422);

  final Address address;

  /** Empty for a query. */
  final String idempotencyKey;

  /**
   * Whether its key, once the server knows it, proves that the calls before it were handled. Only a
   * fresh key does: the caller's own may be known from an earlier try, and a query has none.
   */
  final boolean provesOrder;

  final long deadline;
  final CompletableFuture<Answer> result = new CompletableFuture<>();

  /** Its entry in a batch, without the closing brace. */
  private final byte[] entry;

  /** The caller's future, which is done a little after {@link #result}. Set before it is queued. */
  CompletableFuture<?> told = result;

  /** Its number in its line, from 1. */
  long place;

  /** Whether it lies behind a failed call, and so must not be sent. */
  boolean held;

  /** What this attempt must follow. */
  String after = "";

  /** The most calls in a batch that it travels in. */
  int largestBatch = Batch.MAX_CALLS;

  private Answer last = Answer.QUEUED_TOO_LONG;
  private boolean unknown;
  private boolean settled;
  private boolean halved;

  Call(Address address, String handler, byte[] body, String key, boolean fresh, long deadline) {
    this.address = address;
    this.idempotencyKey = key;
    this.provesOrder = fresh;
    this.deadline = deadline;
    ByteArrayOutputStream out = new ByteArrayOutputStream(body.length + 160);
    out.writeBytes("{\"body\":".getBytes(UTF_8));
    out.writeBytes(body);
    field(out, "type", address.type());
    field(out, "key", address.key());
    field(out, "handler", handler);
    field(out, "idempotencyKey", key);
    CurrentTrace.get().forEachHeader((name, value) -> field(out, name, value));
    entry = out.toByteArray();
  }

  int size() {
    return entry.length;
  }

  void writeTo(ByteArrayOutputStream out) {
    out.writeBytes(entry);
    field(out, "after", after);
    out.write('}');
  }

  private static void field(ByteArrayOutputStream out, String name, String value) {
    if (!value.isEmpty()) {
      out.writeBytes((",\"" + name + "\":\"").getBytes(UTF_8));
      out.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(value));
      out.write('"');
    }
  }

  /** Its batch of {@code size} was turned away whole, perhaps for another call's fault. */
  void halveBatch(int size) {
    largestBatch = size / 2;
    halved = true;
  }

  void heard(Answer answer) {
    unknown |= answer.unknown();
    boolean notItsOwn = halved || (answer.says(412) && !after.isEmpty());
    halved = false;
    last = notItsOwn ? Answer.QUEUED_TOO_LONG : answer;
    settled = !notItsOwn && !answer.worthRetrying();
  }

  void giveUp() {
    settled = true;
  }

  /** Gives up because running this call could put it ahead of an earlier one. */
  void abandon() {
    last = Answer.local(412, "An earlier call to " + address + " has an unknown outcome", false);
    settled = true;
  }

  /** Gives up because running this call would put it ahead of an earlier one's repeat. */
  void holdBack() {
    last =
        Answer.local(
            429, "An earlier call to " + address + " failed, so this one was held back", false);
    settled = true;
  }

  /** Whether it is a write that ended with no verdict. */
  boolean awaitsRepeat() {
    return !idempotencyKey.isEmpty() && !hasVerdict();
  }

  /** Whether it has succeeded, or failed for a fault of its own. */
  boolean hasVerdict() {
    return last.succeeded() || VERDICTS.contains(last.status());
  }

  /** Whether the caller can see its outcome. */
  boolean reported() {
    return result.isDone() && told.isDone();
  }

  boolean settled() {
    return settled;
  }

  /** Whether it ended in an error although it may still take effect. */
  boolean inDoubt() {
    return unknown && !idempotencyKey.isEmpty() && !last.succeeded() && failure().outcomeUnknown();
  }

  /** Runs the caller's continuations, so it must be called with no lock held. */
  void complete() {
    if (last.succeeded()) {
      result.complete(last);
    } else if (last.says(422)) {
      result.completeExceptionally(new Refusal(last.detail()));
    } else if (idempotencyKey.isEmpty()) {
      result.completeExceptionally(last.failureOfRead());
    } else {
      result.completeExceptionally(failure());
    }
  }

  private SkaldException failure() {
    return last.failure(unknown, idempotencyKey);
  }
}
