package dev.skald.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.routing.Address;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import org.jspecify.annotations.Nullable;

/** The callback that an object asked for: a message of its own, still to be given an outcome. */
public record ReplyTo(Address object, String handler, byte[] body) {
  public static @Nullable ReplyTo read(Input in) {
    return in.bool() ? new ReplyTo(Address.read(in), in.string(), in.bytes()) : null;
  }

  public static void write(@Nullable ReplyTo replyTo, Output out) {
    out.bool(replyTo != null);
    if (replyTo != null) {
      replyTo.object.writeTo(out).string(replyTo.handler).bytes(replyTo.body);
    }
  }

  public Envelope.Event done(Address from, byte[] result) {
    return new Envelope.Event(from, object, handler, body, false, result);
  }

  public Envelope.Event refused(Address from, String reason) {
    return new Envelope.Event(from, object, handler, body, true, reason.getBytes(UTF_8));
  }
}
