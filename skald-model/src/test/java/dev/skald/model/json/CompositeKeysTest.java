package dev.skald.model.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

class CompositeKeysTest {
  record Seat(String row, String place) {
    @Override
    public String toString() {
      return row + place;
    }
  }

  static class SeatKey extends KeyDeserializer {
    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      return new Seat(text.substring(0, 1), text.substring(1));
    }
  }

  record Ticket(String code, int persons) {}

  record Guest(String name) {}

  record Hall(
      @JsonDeserialize(keyUsing = SeatKey.class) Map<Seat, Integer> seats,
      Map<Ticket, Integer> tickets,
      Map<Guest, Integer> guests) {}

  sealed interface Pay {}

  record Card(String number) implements Pay {}

  @Test
  void aTaggedRecordOfOneStringIsNotSpeltAsItsTag() {
    assertThat(Json.write(Map.of(new Card("4242"), 1))).asString().contains("4242");
  }

  @Test
  void aKeyWithItsOwnSpellingAndReaderComesBackBesidePlainOnes() {
    Hall hall =
        new Hall(
            Map.of(new Seat("A", "12"), 1),
            Map.of(new Ticket("t", 3), 2),
            Map.of(new Guest("ann"), 3));
    ClientJson<Hall> form = ClientJson.of(Hall.class);

    assertThat(form.read(form.write(hall))).isEqualTo(hall);
  }
}
