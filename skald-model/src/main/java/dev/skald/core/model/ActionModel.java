package dev.skald.core.model;

import dev.skald.core.json.Codec;

/** One kind of action, of the service with that name. */
public record ActionModel(
    String service, String name, Class<?> type, Codec<Object> codec, Codec<Object> resultCodec) {}
