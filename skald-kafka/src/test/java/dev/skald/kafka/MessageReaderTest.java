package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageReaderTest {
  private final MessageReader reader = new MessageReader(List.of("append"));

  private static SinkRecord record(Object key, Schema schema, Object value) {
    return new SinkRecord("topic", 0, null, key, schema, value, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "{",
        "{} {}",
        "{},\"key\":\"other\"",
        "\uFEFF{}",
        "{\0}\0",
        "\"open",
        "{\"a\":\"\\q\"}"
      })
  void aValueThatCouldSpoilItsBatchIsBad(String value) {
    assertThatThrownBy(() -> reader.read(record("k", null, value.getBytes(UTF_8))))
        .isInstanceOf(DataException.class)
        .hasMessageContaining("JSON");
  }

  @Test
  void aValueMustBeUtf8AndWithinTheLimits() {
    for (Object value :
        List.of(
            new byte[] {'"', -1, '"'},
            '"' + "x".repeat(1 << 20) + '"',
            "[".repeat(499) + "]".repeat(499))) {
      assertThatThrownBy(() -> reader.read(record("k", null, value)))
          .isInstanceOf(DataException.class);
    }
  }

  @Test
  void aKeyIsTextOrAWholeNumber() {
    for (Object key : List.of("7", "7".getBytes(UTF_8), 7, 7L)) {
      assertThat(reader.read(record(key, null, "{}")).key()).isEqualTo("7");
    }
    for (Object key : Arrays.asList(null, "", "x".repeat(513), new byte[] {-1}, 7.0, Map.of())) {
      assertThatThrownBy(() -> reader.read(record(key, null, "{}")))
          .isInstanceOf(DataException.class)
          .hasMessageContaining("key");
    }
  }

  @Test
  void aStructBecomesJsonWithExactNumbers() {
    Schema schema =
        SchemaBuilder.struct()
            .field("n", Schema.INT64_SCHEMA)
            .field("price", Decimal.schema(2))
            .build();
    Struct value = new Struct(schema).put("n", Long.MAX_VALUE).put("price", new BigDecimal("1.10"));
    assertThat(reader.read(record("k", schema, value)).body())
        .asString(UTF_8)
        .isEqualTo("{\"n\":9223372036854775807,\"price\":1.10}");
  }

  @Test
  void aHeaderChoosesOnlyAmongTheListedHandlers() {
    MessageReader ofTwo = new MessageReader(List.of("append", "jam"));
    SinkRecord record = record("k", null, "{}");
    assertThatThrownBy(() -> ofTwo.read(record)).hasMessageContaining("missing");
    record.headers().addString("skald.handler", "jam");
    assertThat(ofTwo.read(record).handler()).isEqualTo("jam");
    assertThatThrownBy(() -> reader.read(record)).hasMessageContaining("one of [append]");
  }
}
