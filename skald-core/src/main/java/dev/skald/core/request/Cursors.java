package dev.skald.core.request;

import dev.skald.core.cluster.Topology;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pages of a list, and the opaque text that leads to the next one. */
public final class Cursors {
  private Cursors() {}

  /** A page, whose {@code next} is null if it is the last. */
  public static byte[] page(String name, List<JsonObject> items, byte @Nullable [] next) {
    String cursor = next == null ? null : encode(next);
    return new JsonObject().array(name, items).json("next", Json.write(cursor)).toBytes();
  }

  /** In a list that is in order of hash, the place before all rows from {@code hash} on. */
  public static byte @Nullable [] before(int hash) {
    return hash == Topology.HASHES ? null : new Output(Integer.BYTES).i32(hash).toBytes();
  }

  public static String encode(byte[] place) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(place);
  }

  /** In a list that is in order of hash, where a cursor leads. The empty one is the start. */
  public static int hashOf(String cursor) {
    return cursor.isEmpty() ? 0 : new Input(decode(cursor)).i32();
  }

  public static byte[] decode(String cursor) {
    try {
      return Base64.getUrlDecoder().decode(cursor);
    } catch (IllegalArgumentException notBase64) {
      throw new MalformedException("not a cursor");
    }
  }
}
