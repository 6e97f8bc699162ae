package dev.skald.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.model.Address;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * The callback that an object asked for: a message of its own, still to be given an outcome.
 *
 * @param cause its event's {@link Envelope.Event#cause}. It is 0 before format 3.
 * @param unsureAt its event's {@link Envelope.Event#unsureAt}
 */
public record ReplyTo(Address object, String handler, byte[] body, long cause, long unsureAt) {
  private static final int WITH_CAUSE = 2;
  private static final int UNSURE = 3;

  /** Starts the reason for an unknown outcome. A refusal's is UTF-8, which never has this byte. */
  private static final int UNKNOWN = 0xFF;

  public static @Nullable ReplyTo read(Input in) {
    int kind = in.u8();
    return kind == 0
        ? null
        : new ReplyTo(
            Address.read(in),
            in.string(),
            in.bytes(),
            kind >= WITH_CAUSE ? in.i64() : 0,
            kind == UNSURE ? in.varlong() : 0);
  }

  public static void write(@Nullable ReplyTo replyTo, Output out) {
    if (replyTo == null) {
      out.u8(0);
      return;
    }
    int kind = replyTo.unsureAt != 0 ? UNSURE : replyTo.cause != 0 ? WITH_CAUSE : 1;
    out.u8(kind);
    replyTo.object.writeTo(out).string(replyTo.handler).bytes(replyTo.body);
    if (kind >= WITH_CAUSE) {
      out.i64(replyTo.cause);
    }
    if (kind == UNSURE) {
      out.varint(replyTo.unsureAt);
    }
  }

  public Envelope.Event done(Address from, byte[] result) {
    return new Envelope.Event(from, object, handler, body, false, result, cause, unsureAt);
  }

  public Envelope.Event unknown(Address from, String reason) {
    byte[] text = reason.getBytes(UTF_8);
    byte[] marked = new Output(1 + text.length).u8(UNKNOWN).raw(text).toBytes();
    return new Envelope.Event(from, object, handler, body, true, marked, cause, unsureAt);
  }

  /** The reason in an event that {@link #unknown} made, or null for any other. */
  public static @Nullable String reasonIfUnknown(Envelope.Event event) {
    byte[] outcome = event.outcome();
    return event.refused() && outcome.length > 0 && (outcome[0] & 0xFF) == UNKNOWN
        ? new String(outcome, 1, outcome.length - 1, UTF_8)
        : null;
  }

  public Envelope.Event refused(Address from, String reason) {
    return new Envelope.Event(
        from, object, handler, body, true, reason.getBytes(UTF_8), cause, unsureAt);
  }
}
