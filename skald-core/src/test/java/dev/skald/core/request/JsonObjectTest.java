package dev.skald.core.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JsonObjectTest {
  @Test
  void aStoredValuesSealIsNotShown() {
    assertThat(new JsonObject().json("result", "{\"a\":\"é \"}\r  ".getBytes(UTF_8)).toBytes())
        .asString(UTF_8)
        .isEqualTo("{\"result\":{\"a\":\"é \"}}");
  }
}
