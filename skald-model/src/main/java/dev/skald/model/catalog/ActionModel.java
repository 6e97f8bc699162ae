package dev.skald.model.catalog;

import dev.skald.model.json.Codec;

/** One kind of action, of the service with that name. */
public record ActionModel(
    String service, String name, Class<?> type, Codec<Object> codec, Codec<Object> resultCodec) {
  public boolean hasResult() {
    return !resultCodec.type().hasRawClass(Void.class);
  }
}
