package dev.skald.core.request;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * Where a webhook's event goes if a saga takes its signal, and ends without using it.
 *
 * @param object null if it goes to an operator
 * @param body a stored value
 */
public record Fallback(@Nullable Address object, String handler, byte[] body) {
  public static final Fallback OPERATOR = new Fallback(null, "", Bytes.EMPTY);

  public static Fallback read(Input in) {
    return in.bool() ? new Fallback(Address.read(in), in.string(), in.bytes()) : OPERATOR;
  }

  public Output writeTo(Output out) {
    out.bool(object != null);
    return object == null ? out : object.writeTo(out).string(handler).bytes(body);
  }
}
