package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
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
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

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
    record Balance(@JsonProperty(access = JsonProperty.Access.READ_ONLY) long cents) {}
    assertThat(answered(new Balance(500))).isEqualTo(new Balance(500));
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

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Terms(String owner, long debt) {}

  @Test
  void aFreeFormValueIsSentAsItsJson() {
    record Track(Map<String, Object> details, JsonNode tree) {}
    Codec<Track> codec = Codec.of(Track.class);
    Seat seat = new Seat(1, "A");
    JsonNode tree = Json.mapper().createObjectNode().putPOJO("seat", seat);

    for (Object any :
        List.of(seat, new String[] {"a"}, new int[] {1}, Map.of(1, 2), Optional.of(seat), 0.1f)) {
      Track track = new Track(Map.of("any", any), tree);
      assertThat(codec.toNode(track)).isEqualTo(Json.writeRequest(track));
    }
    Object rounded = new Alarm.Set(LocalTime.of(7, 0, 30));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.toNode(new Track(Map.of("any", rounded), tree)));
  }

  @Test
  void anUnwrappedRecordIsSentAndNeedsEveryField() {
    record Trip(
        @JsonUnwrapped Name name,
        @JsonUnwrapped(prefix = "out_") Seat out,
        @JsonUnwrapped(prefix = "in_") Seat in) {}
    Codec<Trip> codec = Codec.of(Trip.class);
    Trip trip = new Trip(new Name("ann"), new Seat(1, "A"), new Seat(2, "B"));
    byte[] partial =
        new String(codec.toNode(trip), UTF_8).replace("\"in_row\":2,", "").getBytes(UTF_8);

    assertThat(codec.fromClient(codec.toNode(trip))).isEqualTo(trip);
    assertThatThrownBy(() -> codec.fromClient(partial))
        .hasMessageContainingAll("in_row", "required");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Payment {}

  record Paid(String charge) implements Payment {}

  @Test
  void aTaggedRecordIsSentAsAFreeFormValue() {
    record Note(Map<String, Object> details) {}
    Paid paid = new Paid("ch_1");

    for (Object any : List.of(paid, List.of(paid), Map.of("a", paid), new Payment[] {paid})) {
      Note note = new Note(Map.of("any", any));
      assertThat(Codec.of(Note.class).toNode(note)).isEqualTo(Json.writeRequest(note));
    }
  }

  record Booking(
      int guests,
      @JsonUnwrapped @Nullable Name who,
      @JsonUnwrapped(prefix = "out_") @Nullable Seat out,
      @JsonUnwrapped(prefix = "t_") @Nullable Terms terms) {}

  @Test
  void aNullableUnwrappedRecordIsNullWithoutItsFields() {
    Codec<Booking> codec = Codec.of(Booking.class);
    for (Booking booking :
        List.of(
            new Booking(1, null, null, null),
            new Booking(1, new Name("ann"), null, new Terms("bob", 5)),
            new Booking(1, null, new Seat(1, "A"), null))) {
      assertThat(codec.fromClient(codec.toNode(booking))).isEqualTo(booking);
    }
    assertThatThrownBy(() -> codec.fromClient("{\"guests\":1,\"out_row\":1}".getBytes(UTF_8)))
        .hasMessageContainingAll("out_", "required");
  }

  @Test
  void aNullableUnwrappedRecordIsGivenByAnAliasOrByANestedField() {
    record Cap(@JsonAlias("max") long cents) {}
    record Order(@JsonUnwrapped @Nullable Cap cap) {}
    record Batch(@JsonUnwrapped(prefix = "o_") @Nullable Order order) {}

    assertThat(Codec.of(Batch.class).fromClient("{\"o_cents\":5}".getBytes(UTF_8)))
        .isEqualTo(new Batch(new Order(new Cap(5))));
    assertThat(Codec.of(Order.class).fromClient("{\"max\":5}".getBytes(UTF_8)))
        .isEqualTo(new Order(new Cap(5)));
  }

  @Test
  void soIsOneInAnOptionalOrBehindAConstructorThatIsWrittenOut() {
    record Gift(@JsonUnwrapped(prefix = "to_") Optional<Terms> terms) {}
    record Loan(@JsonUnwrapped @Nullable Terms terms) {
      Loan(Terms terms) {
        this.terms = terms;
      }
    }

    for (Object value :
        List.of(
            new Gift(Optional.empty()),
            new Gift(Optional.of(new Terms("bob", 5))),
            new Loan(null),
            new Loan(new Terms("bob", 5)))) {
      assertThat(Codec.of(value.getClass()).fromClient(Json.writeRequest(value))).isEqualTo(value);
    }
  }

  @Test
  void anyOtherIsRequired() {
    record Leg(@JsonUnwrapped(prefix = "s_") Seat seat) {}

    assertThatThrownBy(() -> Codec.of(Leg.class).fromClient("{}".getBytes(UTF_8)))
        .hasMessageContaining("required");
  }

  @Test
  void aZeroKeepsItsSignWithoutAFraction() {
    record Zeros(double wide, Float narrow, OptionalDouble maybe, double[] many, long whole) {}
    String json = "{\"wide\":-0,\"narrow\":-0,\"maybe\":-0,\"many\":[-0,0],\"whole\":-0}";

    Zeros read = Codec.of(Zeros.class).fromClient(json.getBytes(UTF_8));

    assertThat(Json.writeAnswer(read))
        .asString(UTF_8)
        .isEqualTo(
            "{\"wide\":-0.0,\"narrow\":-0.0,\"maybe\":-0.0,\"many\":[-0.0,0.0],\"whole\":0}");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Reading {
    record Angle(double degrees) implements Reading {}

    record Many(List<Reading> all, float[] more, long whole, Object any) implements Reading {}
  }

  @Test
  void aZeroKeepsItsSignWhereverItsTagIs() {
    Codec<Reading> codec = Codec.of(Reading.class);
    Reading negative = new Reading.Angle(-0.0);
    assertThat(codec.fromClient("{\"@type\":\"Angle\",\"degrees\":-0}".getBytes(UTF_8)))
        .isEqualTo(negative);
    assertThat(codec.fromClient("{\"degrees\":-0.0,\"@type\":\"Angle\"}".getBytes(UTF_8)))
        .isEqualTo(negative);
    assertThat(codec.fromClient("{\"degrees\":-0,\"@type\":\"Angle\"}".getBytes(UTF_8)))
        .isEqualTo(negative);

    String nested =
        "{'all':[{'degrees':-0,'@type':'Angle'}],'more':[-0,0],'whole':-0,'any':[-0],'@type':'Many'}";
    assertThat(codec.fromClient(nested.replace('\'', '"').getBytes(UTF_8)))
        .usingRecursiveComparison()
        .isEqualTo(new Reading.Many(List.of(negative), new float[] {-0f, 0f}, 0, List.of(0)));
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
