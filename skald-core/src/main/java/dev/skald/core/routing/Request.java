package dev.skald.core.routing;

import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/**
 * What a client asks of one object, saga or shard. Unused strings and bodies are empty.
 *
 * @param name the handler, signal or cursor, as {@link Op} says
 * @param after the idempotency key of a call to the same object that must have been handled first
 * @param number a wait or a page size, as {@link Op} says
 * @param trace a W3C traceparent, if the request is being traced
 */
public record Request(
    Op op,
    String type,
    String key,
    String name,
    byte[] body,
    String idempotencyKey,
    String after,
    int number,
    String trace) {
  /** The most bytes in a body, a message, a result or an object's state. */
  public static final int MAX_BODY = 1 << 20;

  private static final int MAX_NAMES = 4096;

  /** Sent by position: add only at the end. */
  public enum Op {
    /** Runs the handler {@code name}. Answers 412 if {@code after} has not been handled. */
    CALL,
    /** Gives {@code {"state"}}. */
    READ,
    /**
     * Gives {@code {"entries": [{"number", "time", "sender", "message", "key", "body", "outcome",
     * "result"}], "next"}} for an object or a saga, newest first: {@code number} of them from the
     * cursor {@code name}.
     */
    JOURNAL,
    /** Starts a saga, and waits {@code number} milliseconds for its end. Answers as SAGA does. */
    START,
    /**
     * Gives {@code {"status", "result"?, "step"?, "reason"?, "stalled"?}}, after waiting as START
     * does.
     */
    SAGA,
    /** Gives a saga the signal {@code name}. Answers as SAGA does. */
    SIGNAL,
    /** Undoes a saga, unless it is decided. Answers as SAGA does, or 409 if it will complete. */
    CANCEL,
    /** Tries an object's or a saga's stalled work again now, even a handler that never returned. */
    RETRY,
    /**
     * Settles the unknown call whose idempotency key is {@code name}, for its object or saga. The
     * body is {@code {"applied": true, "result"?}} or {@code {"applied": false}}.
     */
    RESOLVE,
    /**
     * Gives {@code {"sagas": [{"type", "id", "version", "status", "startedAt", "step"?,
     * "stalled"?}], "next"}}: {@code number} running sagas of the shard that holds the hash {@code
     * key}, from the cursor {@code name}. After a shard's last row, {@code next} leads into the
     * shard above.
     */
    RUNNING,
    /**
     * Gives {@code {"stalled": [{"type", "key", "what", "call"?, "reason", "since", "failures"}],
     * "next"}} for the shard {@code key}, paged as RUNNING is.
     */
    STALLED,
    /**
     * Asks the directory, in the shard {@code key}, to do {@code name} (list, add, drain, remove or
     * activate) to the node called {@code type}. Gives the cluster's overview.
     */
    CLUSTER
  }

  private static final Op[] OPS = Op.values();

  public static Request of(Op op, String type, String key) {
    return new Request(op, type, key, "", Bytes.EMPTY, "", "", 0, "");
  }

  public static Request call(
      String type, String key, String handler, byte[] body, String idempotencyKey) {
    return new Request(Op.CALL, type, key, handler, body, idempotencyKey, "", 0, "");
  }

  public static Request start(String type, String id, byte[] body, int waitMillis) {
    return new Request(Op.START, type, id, "", body, "", "", waitMillis, "");
  }

  /** Asks the directory, which is in the first shard. */
  public static Request cluster(String verb, String node, byte[] body) {
    return new Request(Op.CLUSTER, node, "0", verb, body, "", "", 0, "");
  }

  public Request with(String name, byte[] body, int number) {
    return new Request(op, type, key, name, body, idempotencyKey, after, number, trace);
  }

  public static Request read(Input in) {
    return new Request(
        in.oneOf(OPS),
        in.string(),
        in.string(),
        in.string(),
        in.bytes(),
        in.string(),
        in.string(),
        in.varint(),
        in.string());
  }

  public void writeTo(Output out) {
    out.u8(op.ordinal()).string(type).string(key).string(name).bytes(body);
    out.string(idempotencyKey).string(after).varint(number).string(trace);
  }

  public Address address() {
    return new Address(type, key);
  }

  /** Whether {@code key} is a hash, which stands for its shard. */
  public boolean forWholeShard() {
    return op == Op.RUNNING || op == Op.STALLED || op == Op.CLUSTER;
  }

  /** Whether sending it twice does no more than sending it once, and gets as good an answer. */
  public boolean repeatable() {
    // A second RESOLVE gets 404, which would deny what the first one did.
    return op == Op.CALL ? !idempotencyKey.isEmpty() : op != Op.RESOLVE;
  }

  /** How long it may wait for a saga to end. */
  public int waitMillis() {
    return op == Op.START || op == Op.SAGA ? number : 0;
  }

  /** The same request, with what is left of its wait after {@code millis}. */
  Request afterWaiting(long millis) {
    return waitMillis() == 0 ? this : with(name, body, (int) Math.max(0, number - millis));
  }

  /** Throws IllegalArgumentException if a part of it is beyond the limits. */
  void check() {
    Address.checkKey("The key", key);
    if (!idempotencyKey.isEmpty()) {
      Address.checkKey("The idempotency key", idempotencyKey);
    }
    if (type.length() + name.length() + after.length() + trace.length() > MAX_NAMES) {
      throw new IllegalArgumentException("The type, the handler or the cursor is too long");
    }
    if (body.length > MAX_BODY || number < 0) {
      throw new IllegalArgumentException(
          "The body may have up to "
              + MAX_BODY
              + " bytes, and a wait or a limit can't be negative");
    }
  }
}
