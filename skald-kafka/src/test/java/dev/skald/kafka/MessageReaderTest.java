package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.ClientJson;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageReaderTest {
  private final MessageReader reader =
      new MessageReader(List.of("append"), (handler, path) -> ConnectJson.TimeForm.TEXT);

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
    for (Object key : List.of("7", "7".getBytes(UTF_8), 7, 7L, (short) 7, (byte) 7)) {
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

  record Seat(int row, String letter) {}

  record Booking(
      Instant at,
      LocalDate day,
      LocalTime time,
      Map<Integer, String> names,
      Map<Seat, Long> prices,
      int size) {}

  @Test
  void timesMapsAndDefaultsReadAsTheMatchingJavaTypes() {
    Schema seat =
        SchemaBuilder.struct()
            .field("row", Schema.INT32_SCHEMA)
            .field("letter", Schema.STRING_SCHEMA)
            .build();
    Schema schema =
        SchemaBuilder.struct()
            .field("at", Timestamp.SCHEMA)
            .field("day", Date.SCHEMA)
            .field("time", Time.SCHEMA)
            .field("names", SchemaBuilder.map(Schema.INT32_SCHEMA, Schema.STRING_SCHEMA))
            .field("prices", SchemaBuilder.map(seat, Schema.INT64_SCHEMA))
            .field("size", SchemaBuilder.int32().defaultValue(2))
            .build();
    Struct value =
        new Struct(schema)
            .put("at", Timestamp.toLogical(Timestamp.SCHEMA, 1500))
            .put("day", Date.toLogical(Date.SCHEMA, -3))
            .put("time", Time.toLogical(Time.SCHEMA, 60_000))
            .put("names", Map.of(7, "ann"))
            .put("prices", Map.of(new Struct(seat).put("row", 1).put("letter", "A"), 5L));

    assertThat(ClientJson.of(Booking.class).read(reader.read(record("k", schema, value)).body()))
        .isEqualTo(
            new Booking(
                Instant.ofEpochMilli(1500),
                LocalDate.ofEpochDay(-3),
                LocalTime.of(0, 1),
                Map.of(7, "ann"),
                Map.of(new Seat(1, "A"), 5L),
                2));
  }

  @Test
  void aHeaderChoosesOnlyAmongTheListedHandlers() {
    MessageReader ofTwo =
        new MessageReader(List.of("append", "jam"), (handler, path) -> ConnectJson.TimeForm.TEXT);
    SinkRecord record = record("k", null, "{}");
    assertThatThrownBy(() -> ofTwo.read(record)).hasMessageContaining("missing");
    record.headers().addString("skald.handler", "jam");
    assertThat(ofTwo.read(record).handler()).isEqualTo("jam");
    assertThatThrownBy(() -> reader.read(record)).hasMessageContaining("one of [append]");
  }
}
