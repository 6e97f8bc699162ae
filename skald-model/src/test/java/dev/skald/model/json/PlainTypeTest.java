package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.Unknown;
import dev.skald.testsupport.Cases;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

class PlainTypeTest {
  enum Size {
    SMALL,
    LARGE {
      @Override
      public String toString() {
        return "large";
      }
    }
  }

  record Box<T>(T content) {}

  record Empty() {}

  record Line(String sKU, int count) {
    Line {
      if (count == 13) {
        throw new IllegalArgumentException("unlucky");
      }
    }

    public boolean isEmpty() {
      return count == 0;
    }
  }

  record Order(
      long total,
      boolean isPaid,
      @Nullable Long tip,
      Optional<Size> size,
      List<Line> lines,
      Box<List<String>> notes,
      @Nullable Empty extra) {}

  private static final PlainType ORDER = requireNonNull(PlainType.of(Json.type(Order.class)));

  private static final String[] ODD =
      """
      |null|true|0|-0|13|1.0|1e2|2147483648|9223372036854775808|"1"|""|" SMALL"|"large"|"\\ud800"|\
      "+1"|"01"|"-7"|\
      []|[null]|{}|{"content":[]}|1,"total":2|null,"tip":1|1,"other":{"a":[1,{}]}|1,"x":1,"x":2|\
      1,"other":[}|"tip"|"size"|"other"|"\\u0074otal"|}|,|} 1"""
          .split("\\|", -1);

  @Test
  void writesWhatJacksonWrites() {
    Cases.check(
        2000,
        cases -> {
          Order order = order(cases);
          assertThat(PlainWriter.write(ORDER, order))
              .asString(UTF_8)
              .isEqualTo(new String(JsonMappers.TO_SERVICES.writeValueAsBytes(order), UTF_8))
              .isEqualTo(new String(JsonMappers.PLAIN.writeValueAsBytes(order), UTF_8));
        });
  }

  @Test
  void writesALongTextWhole() {
    String text = "x".repeat(1000);
    assertThat(Json.writeForService(new Line(text, 1)))
        .asString(UTF_8)
        .isEqualTo("{\"sKU\":\"" + text + "\",\"count\":1}");
  }

  @Test
  void writesWhatAnAccessorReturns() {
    @SuppressWarnings("UnusedMethod") // Reflection finds it.
    record Card(String number) {
      @Override
      public String number() {
        return "*" + number.substring(3);
      }
    }
    assertThat(Json.writeForService(new Card("1234")))
        .asString(UTF_8)
        .isEqualTo("{\"number\":\"*4\"}");
  }

  static final class Joined extends ArrayList<String> {
    private static final long serialVersionUID = 1;

    @JsonValue
    String joined() {
      return String.join("+", this);
    }
  }

  @Test
  void aListOfTheApplicationsKeepsItsOwnForm() {
    record Tags(List<String> all) {}
    assertThat(Json.writeForService(new Tags(new Joined())))
        .asString(UTF_8)
        .isEqualTo("{\"all\":\"\"}");
  }

  @Test
  void readsFromClientsOnlyWhatJacksonReadsAlike() {
    assertAgree(PlainReader.FROM_CLIENTS, JsonMappers.FROM_CLIENTS);
  }

  @Test
  void readsFromServicesOnlyWhatJacksonReadsAlike() {
    assertAgree(PlainReader.LENIENT, JsonMappers.LENIENT);
  }

  @Test
  void readsFromNodesOnlyWhatJacksonReadsAlike() {
    AtomicInteger taken = new AtomicInteger();
    Cases.check(
        Integer.getInteger("cases", 10_000),
        cases -> {
          JsonNode json = AnswerJson.tree(damaged(Json.write(order(cases)), cases));
          if (json != null && PlainReader.FROM_NODES.read(ORDER, json) instanceof Order value) {
            taken.incrementAndGet();
            assertThat(value).isEqualTo(AnswerJson.bind(json, Json.type(Order.class), Set.of()));
          }
        });
    assertThat(taken).hasValueGreaterThan(2000);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  interface Tagged {}

  @Test
  void aTypeWithAFormOfItsOwnIsNotPlain() {
    record Renamed(@JsonProperty("b") int a) {}
    record Member(int a) implements Tagged {}
    record Holder(List<Renamed> items) {}
    @SuppressWarnings("UnusedMethod") // Reflection finds it.
    record Built(int a) {
      Built(@JsonProperty("b") int a) {
        this.a = a;
      }
    }
    record Tree(List<Tree> children) {}
    record Timed(Instant at) {}
    record Open(int a, Unknown rest) {}
    assertThat(
            List.of(
                Renamed.class,
                Member.class,
                Holder.class,
                Built.class,
                Tree.class,
                Timed.class,
                Open.class,
                Box.class))
        .allMatch(type -> PlainType.of(Json.type(type)) == null);
  }

  private static void assertAgree(PlainReader plain, JsonMapper mapper) {
    ObjectReader jackson = mapper.readerFor(Order.class);
    AtomicInteger taken = new AtomicInteger();
    Cases.check(
        Integer.getInteger("cases", 10_000),
        cases -> {
          byte[] json = damaged(Json.write(order(cases)), cases);
          Object value = plain.read(ORDER, json);
          if (value != null) {
            taken.incrementAndGet();
            assertThat(value).isEqualTo(Json.<Object>read(jackson, json));
          }
        });
    assertThat(taken).hasValueGreaterThan(2000);
  }

  private static byte[] damaged(byte[] json, Cases cases) {
    String betweenTokens = "(?<=[\\[\\]{}:,])|(?=[\\[\\]{}:,])";
    List<String> tokens =
        new ArrayList<>(List.of(new String(json, UTF_8).split(betweenTokens, -1)));
    for (int edits = cases.below(3); edits > 0; edits--) {
      tokens.set(cases.below(tokens.size()), cases.oneOf(ODD));
    }
    return String.join("", tokens).getBytes(UTF_8);
  }

  private static Order order(Cases cases) {
    return new Order(
        cases.anyLong(),
        cases.flag(),
        cases.flag() ? null : cases.anyLong(),
        cases.flag() ? Optional.empty() : Optional.of(cases.oneOf(Size.values())),
        cases.list(0, 2, () -> new Line(text(cases), cases.anyInt() & ~1)),
        new Box<>(cases.list(0, 2, () -> text(cases))),
        cases.flag() ? null : new Empty());
  }

  private static String text(Cases cases) {
    StringBuilder text = new StringBuilder();
    for (int left = cases.below(5); left > 0; left--) {
      text.appendCodePoint(cases.below(cases.oneOf(new Integer[] {0x80, 0x10000, 0x110000})));
    }
    return text.toString();
  }
}
