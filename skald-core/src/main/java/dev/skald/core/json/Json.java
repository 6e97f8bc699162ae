package dev.skald.core.json;

import tools.jackson.databind.json.JsonMapper;

/** Turns applications' values into JSON and back. */
public final class Json {
  private static final JsonMapper MAPPER = JsonMapper.builder().build();

  private Json() {}

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }
}
