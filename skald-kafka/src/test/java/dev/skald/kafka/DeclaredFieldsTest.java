package dev.skald.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.connect.data.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

  record Diary(List<Long> times) {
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
    App app = App.named("diaries").object("diary", new Diary(List.of()));
    try (Skald node = Skald.embedded(app, dir, Ports.freeRow());
        Transport transport =
            new Transport(
                ClientOptions.of(
                    List.of(node.uri()),
                    Files.readString(dir.resolve("n1/admin.tokens")).strip()))) {
      DeclaredFields fields = new DeclaredFields(transport, "diary");
      byte[] body = new ConnectJson(path -> fields.isNumber("note", path)).write(null, value);
      transport
          .send(
              HttpCall.object("POST", "diary", "d", "note").withBody(body).withIdempotencyKey("k"))
          .join();

      JsonNode times =
          transport.send(HttpCall.object("GET", "diary", "d")).join().at("/state/times");
      assertThat(times.valueStream().map(JsonNode::asLong)).hasSize(7).containsOnly(millis);
    }
  }
}
