package dev.skald.model.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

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

  record Account(String owner, String currency) {
    @Override
    public String toString() {
      return owner;
    }
  }

  record Party(String code, int persons) {
    Party(String code) {
      this(code, 1);
    }
  }

  record Name(String text) {
    @JsonCreator
    Name {}

    @Override
    public String toString() {
      return "Dear " + text;
    }
  }

  record Plain(String text) {
    @JsonCreator
    Plain {}
  }

  record Path(String folder, String file) {
    @JsonCreator
    static Path valueOf(String text) {
      String[] parts = text.split(":", 2);
      return new Path(parts[0], parts[1]);
    }

    @Override
    public String toString() {
      return folder + ":" + file;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Tagged {}

  record Gift(String code) implements Tagged {}

  record Counts<K>(Map<K, Integer> counts) {}

  @Test
  void anOwnTextIsKeptInAnswersAndNeverMisread() {
    record Till(Map<Account, Integer> sums) {}
    record Letters(Map<Name, Integer> sent) {}
    Till till = new Till(Map.of(new Account("ann", "EUR"), 5, new Account("ann", "USD"), 7));

    assertThat(ClientJson.of(Till.class).read(Json.writeRequest(till))).isEqualTo(till);
    assertThatThrownBy(() -> Json.writeAnswer(till)).hasMessageContaining("the same text");
    assertOnlyShown(new Till(Map.of(new Account("ann", "EUR"), 5)), "ann");
    assertOnlyShown(new Letters(Map.of(new Name("ann"), 5)), "Dear ann");
  }

  private static void assertOnlyShown(Object value, String text) {
    byte[] json = Json.writeAnswer(value);

    assertThat(json).asString().contains("{\"" + text + "\":5}");
    assertThatThrownBy(() -> AnswerJson.value(Json.tree(json), value.getClass()))
        .hasMessageContaining("a text of its own");
  }

  @Test
  void aTextIsUsedOnlyIfItParsesBack() {
    Map<Path, Integer> odd = Map.of(new Path("a:b", "c"), 1);

    assertThat(texts(Party.class, new Party("t", 3))).containsExactly("{'code':'t','persons':3}");
    assertThat(texts(Path.class, new Path("a", "b:c"))).containsExactly("a:b:c");
    assertThat(Json.writeRequest(odd)).asString().contains("folder");
    assertThatThrownBy(() -> Json.writeAnswer(odd)).hasMessageContaining("would not be read back");
  }

  @Test
  void aRecordOfOneStringIsThatStringUnlessItHasATag() {
    assertThat(texts(Plain.class, new Plain("ann"), new Plain("{\"text\":\"ann\"}"), new Plain("")))
        .containsExactly("ann", "{'text':'ann'}", "");
    assertThat(texts(Gift.class, new Gift("g"))).containsExactly("{'@type':'Gift','code':'g'}");
    assertThat(texts(Tagged.class, new Gift("g"))).containsExactly("{'@type':'Gift','code':'g'}");
  }

  record Shown(@JsonKey String code, int size) {}

  record Misread(@JsonKey String code, int size) {
    Misread(String code) {
      this(code, 1);
    }
  }

  static class Initial extends ValueSerializer<Object> {
    @Override
    public void serialize(Object key, JsonGenerator out, SerializationContext context) {
      out.writeName(key.toString().substring(0, 1));
    }
  }

  record Initials(@JsonSerialize(keyUsing = Initial.class) Map<String, Integer> counts) {}

  @Test
  void aDeclaredTextStandsUnlessItCollidesOrIsMisread() {
    Map<Shown, Integer> one = Map.of(new Shown("a", 1), 1);
    assertThat(Json.writeAnswer(List.of(one, one))).asString().isEqualTo("[{\"a\":1},{\"a\":1}]");
    assertThat(Json.writeAnswer(new Initials(Map.of("ann", 1)))).asString().contains("{\"a\":1}");

    assertRefused(Map.of(new Shown("a", 1), 1, new Shown("a", 2), 2), "the same text");
    assertRefused(new Initials(Map.of("ann", 1, "ada", 2)), "\"counts", "the same text");
    assertRefused(Map.of(new Misread("a", 2), 1), "would not be read back");
    assertRefused(new Hall(Map.of(new Seat("AA", "1"), 1), Map.of(), Map.of()), "\"seats");
  }

  @Test
  void aRecordOfOneStringMayBeMaskedOrNullOrDeriveMore() {
    record Masked(String number) {
      @JsonKey
      String masked() {
        return "#" + number.length();
      }
    }
    record Wallet(Map<Masked, Integer> spent) {}
    record Derived(@Nullable String number) {
      @JsonProperty
      boolean known() {
        return number != null;
      }
    }
    byte[] json = Json.writeAnswer(new Wallet(Map.of(new Masked("4242"), 1)));

    assertThat(json).asString().contains("{\"" + new Masked("4242").masked() + "\":1}");
    assertThatThrownBy(() -> AnswerJson.value(Json.tree(json), Wallet.class))
        .hasMessageContaining("Masked");
    assertThat(texts(Derived.class, new Derived("4242"), new Derived(null)))
        .containsExactly("4242", "{'number':null}");
  }

  private static void assertRefused(Object value, String... words) {
    assertThatThrownBy(() -> Json.writeAnswer(value)).hasMessageContainingAll(words);
    assertThatThrownBy(() -> Json.writeRequest(value)).hasMessageContainingAll(words);
  }

  /** The texts of keys, once both a node and a client have read them back. */
  private static List<String> texts(Class<?> keyType, Object... keys) {
    Counts<Object> value = new Counts<>(new LinkedHashMap<>());
    for (Object key : keys) {
      value.counts.put(key, value.counts.size());
    }
    JavaType type = Json.mapper().getTypeFactory().constructParametricType(Counts.class, keyType);
    ClientJson<Object> form = ClientJson.of(type);
    byte[] json = form.write(value);

    assertThat(form.read(json)).isEqualTo(value);
    assertThat(form.read(Json.writeRequest(value))).isEqualTo(value);
    assertThat(AnswerJson.<Object>value(Json.tree(json), type)).isEqualTo(value);
    return Json.tree(json).get("counts").propertyNames().stream()
        .map(text -> text.replace('"', '\''))
        .toList();
  }
}
