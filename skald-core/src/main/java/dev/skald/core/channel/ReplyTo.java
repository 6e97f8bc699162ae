package dev.skald.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * The callback that an object asked for: a message of its own, still to be given an outcome.
 *
 * @param epoch that of the turn that asked for it
 */
public record ReplyTo(Address object, String handler, byte[] body, int epoch) {
  // The first byte, unless there is no callback. The numbers in between were format 3's.
  private static final int OF_FIRST_EPOCH = 1;
  private static final int WITH_EPOCH = 4;

  /** Starts the reason for an unknown outcome. A refusal's is UTF-8, which never has this byte. */
  private static final int UNKNOWN = 0xFF;

  /** The same for the reason why a saga that completed has no result. Since format 5. */
  private static final int WITHOUT_RESULT = 0xFE;

  public static @Nullable ReplyTo read(Input in) {
    int kind = in.u8();
    return switch (kind) {
      case 0 -> null;
      case OF_FIRST_EPOCH -> new ReplyTo(Address.read(in), in.name(), in.bytes(), 0);
      case WITH_EPOCH -> new ReplyTo(Address.read(in), in.name(), in.bytes(), Epochs.read(in));
      default -> throw new MalformedException("unknown kind of callback " + kind);
    };
  }

  public static void write(@Nullable ReplyTo replyTo, Output out) {
    if (replyTo == null) {
      out.u8(0);
      return;
    }
    out.u8(replyTo.epoch == 0 ? OF_FIRST_EPOCH : WITH_EPOCH);
    replyTo.object.writeTo(out).string(replyTo.handler).bytes(replyTo.body);
    if (replyTo.epoch != 0) {
      Epochs.write(replyTo.epoch, out);
    }
  }

  public Envelope.Event done(Address from, byte[] result) {
    return new Envelope.Event(from, object, handler, body, false, result, epoch);
  }

  public Envelope.Event unknown(Address from, String reason) {
    return marked(from, UNKNOWN, reason);
  }

  public Envelope.Event withoutResult(Address from, String reason) {
    return marked(from, WITHOUT_RESULT, reason);
  }

  private Envelope.Event marked(Address from, int mark, String reason) {
    byte[] text = reason.getBytes(UTF_8);
    byte[] marked = new Output(1 + text.length).u8(mark).raw(text).toBytes();
    return new Envelope.Event(from, object, handler, body, true, marked, epoch);
  }

  /** The reason in an event that {@link #unknown} made, or null for any other. */
  public static @Nullable String reasonIfUnknown(Envelope.Event event) {
    return reasonIfMarked(event, UNKNOWN);
  }

  /** The same for {@link #withoutResult}. */
  public static @Nullable String reasonIfWithoutResult(Envelope.Event event) {
    return reasonIfMarked(event, WITHOUT_RESULT);
  }

  private static @Nullable String reasonIfMarked(Envelope.Event event, int mark) {
    byte[] outcome = event.outcome();
    return event.refused() && outcome.length > 0 && (outcome[0] & 0xFF) == mark
        ? new String(outcome, 1, outcome.length - 1, UTF_8)
        : null;
  }

  public Envelope.Event refused(Address from, String reason) {
    return new Envelope.Event(from, object, handler, body, true, reason.getBytes(UTF_8), epoch);
  }
}
