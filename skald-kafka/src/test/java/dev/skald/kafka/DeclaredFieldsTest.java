package dev.skald.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.client.ClientOptions;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.node.Skald;
import dev.skald.testsupport.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import tools.jackson.databind.annotation.JsonNaming;

class DeclaredFieldsTest {
  record Created(Instant at) {
    @JsonCreator
    static Created of(@JsonProperty("at") long millis) {
      return new Created(Instant.ofEpochMilli(millis));
    }
  }

  record Constructed(Instant at) {
    @JsonCreator
    Constructed(@JsonProperty("at") long millis) {
      this(Instant.ofEpochMilli(millis));
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  sealed interface Mark {
    long millis();
  }

  record Exact(Instant at) implements Mark {
    @Override
    public long millis() {
      return at.toEpochMilli();
    }
  }

  @JsonTypeName("raw")
  record Counted(long at) implements Mark {
    @Override
    public long millis() {
      return at;
    }
  }

  record Nested(Mark inner) implements Mark {
    @Override
    public long millis() {
      return inner.millis();
    }
  }

  record Span(Instant end) {}

  record Diary(List<Long> times) {
    @Exposed
    record Count(
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant seconds,
        @JsonFormat(
                shape = JsonFormat.Shape.NUMBER,
                without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
            Instant millis,
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) Date old,
        @JsonFormat(pattern = "dd.MM.yyyy HH:mmX") List<OffsetDateTime> many)
        implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        return new Diary(
            Stream.of(seconds, millis, old.toInstant(), many.getFirst().toInstant())
                .map(Instant::toEpochMilli)
                .toList());
      }
    }

    @Exposed
    record Bill(
        @JsonFormat(pattern = "yyyy-MM-dd") Date due,
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) Duration grace)
        implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        return new Diary(List.of(due.toInstant().toEpochMilli(), grace.toMillis()));
      }
    }

    @Exposed
    record Wait(@JsonFormat(pattern = "MINUTES") Duration span) implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        return new Diary(List.of(span.toMillis()));
      }
    }

    @Exposed
    record Tick(List<Mark> marks, Instant at, Date old, @JsonUnwrapped(prefix = "span_") Span span)
        implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        Stream<Long> own = Stream.of(at, old.toInstant(), span.end()).map(Instant::toEpochMilli);
        return new Diary(Stream.concat(own, marks.stream().map(Mark::millis)).toList());
      }
    }

    @Exposed
    @JsonNaming(SnakeCaseStrategy.class)
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Note(
        long paidAt,
        Instant sentAt,
        @JsonAlias("seen") Optional<Instant> readAt,
        OptionalLong dueAt,
        Object any,
        Created created,
        Constructed constructed)
        implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        return new Diary(
            List.of(
                paidAt,
                sentAt.toEpochMilli(),
                readAt.orElseThrow().toEpochMilli(),
                dueAt.orElseThrow(),
                ((Number) any).longValue(),
                created.at().toEpochMilli(),
                constructed.at().toEpochMilli()));
      }
    }
  }

  @Test
  void eachTimeOfAnAnnotatedMessageArrivesInTheFormThatItsFieldTakes(@TempDir Path dir)
      throws IOException {
    long millis = 1_800_000_000_000L;
    Object time = Timestamp.toLogical(Timestamp.SCHEMA, millis);
    Map<String, Object> value =
        Map.of(
            "paid_at",
            time,
            "sent_at",
            time,
            "seen",
            time,
            "due_at",
            time,
            "any",
            time,
            "created",
            Map.of("at", time),
            "constructed",
            Map.of("at", time));
    assertThat(timesAfter(dir, "note", value)).hasSize(7).containsOnly(millis);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_800_000_000_123L, -500})
  void aNumberHasTheUnitThatItsFormatReads(long millis, @TempDir Path dir) throws IOException {
    Object time = Timestamp.toLogical(Timestamp.SCHEMA, millis);
    Object value = Map.of("seconds", time, "millis", time, "old", time, "many", List.of(time));

    assertThat(timesAfter(dir, "count", value)).hasSize(4).containsOnly(millis);
  }

  @Test
  void aTimeSuitsTheRecordThatItsTagNames(@TempDir Path dir) throws IOException {
    long millis = 1_800_000_000_123L;
    Object time = Timestamp.toLogical(Timestamp.SCHEMA, millis);
    Object exact = Map.of("kind", "Exact", "at", time);
    Object marks =
        List.of(exact, Map.of("kind", "raw", "at", time), Map.of("kind", "Nested", "inner", exact));
    Object value = Map.of("marks", marks, "at", time, "old", time, "span_end", time);

    assertThat(timesAfter(dir, "tick", value)).hasSize(6).containsOnly(millis);
  }

  @Test
  void aDayOrATimeOfDayHasTheUnitThatItsFormatReads(@TempDir Path dir) throws IOException {
    long day = Duration.ofDays(20_833).toMillis();
    Schema schema =
        SchemaBuilder.struct()
            .field("due", org.apache.kafka.connect.data.Date.SCHEMA)
            .field("grace", Time.SCHEMA)
            .build();
    Struct value =
        new Struct(schema)
            .put("due", Date.from(Instant.ofEpochMilli(day)))
            .put("grace", Time.toLogical(Time.SCHEMA, 34_200_001));

    assertThat(timesAfter(dir, "bill", value)).containsExactly(day, 34_200_001L);
  }

  @Test
  void aTimeIsRefusedForAUnitThatTheSinkCannotGive(@TempDir Path dir) {
    Struct value =
        new Struct(SchemaBuilder.struct().field("span", Time.SCHEMA).build())
            .put("span", Time.toLogical(Time.SCHEMA, 60_000));

    assertThatThrownBy(() -> timesAfter(dir, "wait", value)).hasMessageContaining("span");
  }

  record Blank() {
    @Exposed
    record Count() implements Event<Blank> {
      @Override
      public Blank apply(Blank blank, Turn<Blank> turn) {
        return blank;
      }
    }
  }

  @Test
  void aFieldThatADeployAddsIsLookedUpAndNeverGivenAGuessedUnit(@TempDir Path dir)
      throws IOException {
    int port = Ports.freeRow();
    Object value = Map.of("seconds", Timestamp.toLogical(Timestamp.SCHEMA, 1_800_000_000_000L));
    Skald node =
        Skald.embedded(App.named("diaries").object("diary", new Blank()), dir.resolve("old"), port);
    try (Relay relay = new Relay(settingsOf(node, dir.resolve("old")));
        Transport transport =
            new Transport(ClientOptions.of(List.of(URI.create(relay.url())), "any"));
        node;
        Skald next =
            Skald.embedded(
                App.named("diaries").object("diary", new Diary(List.of())),
                dir.resolve("new"),
                Ports.freeRow())) {
      DeclaredFields fields = new DeclaredFields(transport, "diary");
      assertThat(write(fields, "count", value)).asString().contains("2027-01-15T08:00:00Z");

      relay.cluster = settingsOf(next, dir.resolve("new"));
      fields.mayHaveChanged();

      assertThat(write(fields, "count", value)).asString().contains(":1800000000.000");
    }
  }

  private static Map<String, String> settingsOf(Skald node, Path dir) throws IOException {
    String token = Files.readString(dir.resolve("n1/admin.tokens")).strip();
    return Map.of("skald.urls", node.uri().toString(), "skald.token", token);
  }

  private static byte[] write(DeclaredFields fields, String handler, Object value) {
    Schema schema = value instanceof Struct struct ? struct.schema() : null;
    while (true) {
      try {
        return new ConnectJson(path -> fields.formAt(handler, path)).write(schema, value);
      } catch (DeclaredFields.NotYet waiting) {
        LockSupport.parkNanos(10_000_000);
      }
    }
  }

  private static List<Long> timesAfter(Path dir, String handler, Object value) throws IOException {
    App app = App.named("diaries").object("diary", new Diary(List.of()));
    try (Skald node = Skald.embedded(app, dir, Ports.freeRow());
        Transport transport =
            new Transport(
                ClientOptions.of(
                    List.of(node.uri()),
                    Files.readString(dir.resolve("n1/admin.tokens")).strip()))) {
      byte[] body = write(new DeclaredFields(transport, "diary"), handler, value);
      transport
          .send(
              HttpCall.object("POST", "diary", "d", handler).withBody(body).withIdempotencyKey("k"))
          .join();

      JsonNode times =
          transport.send(HttpCall.object("GET", "diary", "d")).join().at("/state/times");
      return times.valueStream().map(JsonNode::asLong).toList();
    }
  }
}
