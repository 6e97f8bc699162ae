package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import java.net.URI;
import java.time.Duration;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A value is the same on both sides of the client, or is refused. */
class WholeValuesTest {
  record Account(
      @JsonProperty(access = JsonProperty.Access.READ_ONLY) long balance,
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) Optional<String> pin) {}

  record Alarm() {
    @Exposed
    record Set(@JsonFormat(pattern = "HH:mm") LocalTime at) implements Event<Alarm> {
      @Override
      public Alarm apply(Alarm alarm, Turn<Alarm> turn) {
        return alarm;
      }
    }
  }

  record Seat(int row, String letter) {}

  record Name(String text) {}

  record Hall(Map<Seat, String> seats, Map<Name, Long> paid, Map<List<Integer>, Long> blocks) {}

  private static Object answered(Object value) {
    return AnswerJson.value(
        requireNonNull(AnswerJson.tree(Json.writeAnswer(value))), value.getClass());
  }

  @Test
  void aFieldThatIsOnlyInAnswersIsRead() {
    Account account = new Account(500, Optional.empty());
    assertThat(answered(account)).isEqualTo(account);
  }

  @Test
  void aFieldThatIsOnlyInRequestsIsSent() {
    Account account = new Account(0, Optional.of("1234"));
    Codec<Account> codec = Codec.of(Account.class);
    assertThat(codec.fromClient(codec.toNode(account))).isEqualTo(account);
  }

  @Test
  void aMessageWhoseJsonLosesPartOfItIsNotSent() {
    ClientOptions options =
        ClientOptions.of(List.of(URI.create("http://127.0.0.1:1")), "t")
            .withTimeout(Duration.ofMillis(50));
    try (SkaldClient skald =
        SkaldClient.connect(App.named("alarms").object("alarm", new Alarm()), options)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> skald.send(new Alarm.Set(LocalTime.of(7, 0, 30)), "a"))
          .withMessageContaining("reads as another value");
      assertThatThrownBy(() -> skald.send(new Alarm.Set(LocalTime.of(7, 0)), "a"))
          .isInstanceOf(SkaldException.class);
    }
  }

  @Test
  void recordsAndListsAreKeysBothWays() {
    Hall hall =
        new Hall(
            Map.of(new Seat(1, "A\""), "ann", new Seat(2, "B"), "bob"),
            Map.of(new Name("ann"), 5L),
            Map.of(List.of(1, 2), 3L));
    Codec<Hall> codec = Codec.of(Hall.class);
    assertThat(answered(hall)).isEqualTo(hall);
    assertThat(codec.fromClient(codec.toNode(hall))).isEqualTo(hall);
  }

  @Test
  void suchAKeyIsCheckedAsAValueIs() {
    for (String keys :
        List.of("\"[1\":1", "\"\":1", "\"null\":1", "\"[1] 2\":1", "\"[1]\":1,\"[ 1]\":2")) {
      byte[] json = ("{\"seats\":{},\"paid\":{},\"blocks\":{" + keys + "}}").getBytes(UTF_8);
      assertThatThrownBy(() -> Codec.of(Hall.class).fromClient(json))
          .isInstanceOf(BadJsonException.class);
    }
  }
}
