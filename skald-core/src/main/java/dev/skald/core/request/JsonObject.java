package dev.skald.core.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.List;

/** Builds an answer around values that are already JSON. Empty texts and values are left out. */
public final class JsonObject {
  private final Output out = new Output(64).u8('{');

  /** Takes up what {@link #toBytes} gave. */
  public static JsonObject of(byte[] written) {
    JsonObject object = new JsonObject();
    object.out.raw(written, 1, written.length - 2);
    return object;
  }

  /**
   * Takes JSON or a stored value. White space at its end is dropped, since it could break a line of
   * the feed.
   */
  public JsonObject json(String name, byte[] given) {
    byte[] value = Stored.jsonWithVersion(given);
    int end = value.length;
    while (end > 0 && Character.isWhitespace(value[end - 1])) {
      end--;
    }
    if (end > 0) {
      field(name).raw(Json.validText(value), 0, end);
    }
    return this;
  }

  public JsonObject text(String name, String value) {
    return value.isEmpty() ? this : json(name, Json.write(value));
  }

  public JsonObject number(String name, long value) {
    return json(name, Long.toString(value).getBytes(UTF_8));
  }

  public JsonObject array(String name, List<JsonObject> items) {
    field(name).u8('[');
    for (int i = 0; i < items.size(); i++) {
      (i == 0 ? out : out.u8(',')).raw(items.get(i).toBytes());
    }
    out.u8(']');
    return this;
  }

  /** Roughly its bytes so far. */
  public int size() {
    return out.size();
  }

  public byte[] toBytes() {
    byte[] bytes = Arrays.copyOf(out.array(), out.size() + 1);
    bytes[out.size()] = '}';
    return bytes;
  }

  private Output field(String name) {
    return (out.size() == 1 ? out : out.u8(',')).u8('"').raw(name.getBytes(UTF_8)).u8('"').u8(':');
  }
}
