package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.testsupport.Cases;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.type.TypeReference;

class CodecTest {
  record Line(String sku, long quantity) {
    Line {
      if (quantity < 0) {
        throw new IllegalArgumentException("quantity must not be negative");
      }
    }
  }

  record Cart(List<Line> lines, @Nullable String note, Optional<Integer> gift) {
    public boolean isEmpty() {
      return lines.isEmpty();
    }

    public String getNote() {
      return "a helper";
    }
  }

  record Tree(@Nullable Tree child) {}

  enum Colour {
    RED
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({@JsonSubTypes.Type(Circle.class), @JsonSubTypes.Type(Dot.class)})
  sealed interface Shape {}

  record Circle(double radius) implements Shape {}

  record Dot() implements Shape {}

  record Box<T>(T content) {}

  record Meeting(ZonedDateTime starts, OffsetDateTime booked) {}

  enum Stage {
    PAID,
    REFUNDED;

    @Override
    public String toString() {
      return "closed";
    }
  }

  record Sale(Stage stage) {}

  record Mixed(
      @JsonProperty("made_at") Instant madeAt,
      Colour colour,
      Map<String, Shape> shapes,
      Box<Line> box,
      Shape one) {}

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'lines':[                                  | not valid JSON
          {'lines':[]} {}                             | more after its JSON
          {'lines':[]} x                              | not valid JSON
          {'lines':[],'lines':[]}                     | duplicate field: "lines"
          {'lines':[],'Note':''}                      | "Note" is unknown; the fields are [lines, note, gift]
          ``                                          | "lines" is required
          null                                        | The body must not be null
          []                                          | The body must be an object
          {'lines':null}                              | "lines" must not be null
          {'lines':{}}                                | "lines" must be an array
          {'lines':[null]}                            | "lines[0]" must not be null
          {'lines':[{'sku':'a'}]}                     | "lines[0].quantity" is required
          {'lines':[{'sku':'a','quantity':null}]}     | "lines[0].quantity" must not be null
          {'lines':[{'sku':'a','quantity':1.5}]}      | "lines[0].quantity" must be a whole number
          {'lines':[{'sku':'a','quantity':'1.0'}]}    | "lines[0].quantity" must be a whole number
          {'lines':[{'sku':'a','quantity':''}]}       | "lines[0].quantity" must be a whole number
          {'lines':[{'sku':'a','quantity':true}]}     | "lines[0].quantity" must be a whole number
          {'lines':[{'quantity':9223372036854775808}]}| "lines[0].quantity" is out of range
          {'lines':[],'gift':2147483648}              | "gift" is out of range
          {'lines':[{'sku':1,'quantity':1}]}          | "lines[0].sku" must be a string
          {'lines':[],'note':false}                   | "note" must be a string
          {'lines':[],'note':'\\ud800'}               | "note" is not valid Unicode
          {'lines':[{'sku':'a','quantity':-1}]}       | "lines[0]": quantity must not be negative
          """)
  void aClientIsToldWhatIsWrong(String body, String message) {
    assertThatThrownBy(() -> Codec.of(Cart.class).fromClient(json(body)))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContaining(message)
        .message()
        .doesNotContain("java", "jackson", "CodecTest");
  }

  @Test
  void aTimeKeepsItsZone() {
    ZonedDateTime nine = ZonedDateTime.of(2030, 1, 1, 9, 0, 0, 0, ZoneId.of("Asia/Tokyo"));
    Meeting meeting = new Meeting(nine, nine.toOffsetDateTime());
    Codec<Meeting> codec = Codec.of(Meeting.class);

    assertThat(codec.fromStore(codec.toStore(meeting))).isEqualTo(meeting);
    assertThat(codec.fromClient(Json.write(meeting))).isEqualTo(meeting);
    assertThat(Json.read(codec.write(meeting), Meeting.class)).isEqualTo(meeting);
  }

  @Test
  void anEnumGoesByItsNameAndNotItsLabel() {
    Codec<Sale> codec = Codec.of(Sale.class);
    Sale refunded = new Sale(Stage.REFUNDED);

    assertThat(codec.fromStore(codec.toStore(refunded))).isEqualTo(refunded);
    assertThatThrownBy(() -> codec.fromClient("{\"stage\": \"closed\"}".getBytes(UTF_8)))
        .hasMessageContaining("must be one of [PAID, REFUNDED]");
  }

  @Test
  void optionalFieldsMayBeLeftOutAndHelpersAreNotFields() {
    Codec<Cart> codec = Codec.of(Cart.class);
    Cart cart = codec.fromClient(json("\uFEFF{'lines':[{'sku':'é😀','quantity':2}]}\r\n"));
    assertThat(cart).isEqualTo(new Cart(List.of(new Line("é😀", 2)), null, Optional.empty()));
    assertThat(codec.write(cart))
        .isEqualTo(json("{'lines':[{'sku':'é😀','quantity':2}],'note':null,'gift':null}"));
    assertThat(codec.fromClient(codec.write(cart))).isEqualTo(cart);
  }

  @Test
  void nestingIsLimitedForClientsOnly() {
    Codec<Tree> codec = Codec.of(Tree.class);
    byte[] deepest = json("{'child':".repeat(64) + "null" + "}".repeat(64));
    byte[] deeper = json("{'child':".repeat(65) + "null" + "}".repeat(65));
    assertThat(codec.write(codec.fromClient(deepest))).isEqualTo(deepest);
    assertThatThrownBy(() -> codec.fromClient(deeper)).hasMessageContaining("nested too deeply");
    assertThat(codec.write(codec.fromStore(deeper))).isEqualTo(deeper);
  }

  @Test
  void richerTypesSurviveARoundTrip() {
    Codec<Mixed> codec = Codec.of(Mixed.class);
    Mixed mixed =
        new Mixed(
            Instant.ofEpochMilli(1),
            Colour.RED,
            Map.of("c", new Circle(1.5)),
            new Box<>(new Line("a", 1)),
            new Dot());
    assertThat(new String(codec.write(mixed), UTF_8)).contains("\"made_at\":\"1970-");
    assertThat(codec.fromClient(codec.write(mixed))).isEqualTo(mixed);
    assertThat(codec.fromStore(codec.toStore(mixed))).isEqualTo(mixed);
  }

  @Test
  void damagedJsonIsRefusedInOurWordsOrSurvivesBeingStored() {
    byte[] clean =
        json(
            "{'made_at':'2030-01-01T00:00:00Z','colour':'RED','shapes':{'\\ud83d\\ude00':{'@type':'Circle','radius':1.5e9}},"
                + "'box':{'content':{'sku':'é\\n','quantity':12}},'one':{'@type':'Dot'}}");
    byte[] likely = json("{}[]:,'\\-.e09 tn");
    Codec<Mixed> codec = Codec.of(Mixed.class);
    SplittableRandom random = new SplittableRandom(Cases.firstSeed());
    int accepted = 0;
    for (int round = 0; round < 30_000; round++) {
      byte[] body =
          Arrays.copyOf(clean, round % 8 == 0 ? random.nextInt(clean.length) + 1 : clean.length);
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        body[random.nextInt(body.length)] =
            random.nextBoolean() ? likely[random.nextInt(likely.length)] : (byte) random.nextInt();
      }
      Mixed read;
      try {
        Json.fingerprint(body);
        read = codec.fromClient(body);
      } catch (BadJsonException e) {
        assertThat(e.getMessage()).doesNotContain("java", "jackson", "CodecTest");
        continue;
      }
      assertThat(codec.fromStore(codec.toStore(read))).isEqualTo(read);
      accepted++;
    }
    assertThat(accepted).isPositive();
  }

  @Test
  void voidIsNull() {
    Codec<Void> codec = Codec.of(Void.class);
    assertThat(codec.write(null)).isEqualTo(json("null"));
    assertThat(codec.fromStore(json("null"))).isNull();
    assertThat(codec.fromClient(json(""))).isNull();
  }

  @Test
  void typeArgumentsKeepTheirGenerics() {
    abstract class Lines implements Supplier<List<Line>> {}
    ClientJson<Object> codec = ClientJson.of(Json.typeArgument(Lines.class, Supplier.class, 0));
    assertThat(codec.read(codec.write(List.of(new Line("a", 1)))))
        .isEqualTo(List.of(new Line("a", 1)));
  }

  sealed interface Verdict {}

  record Paid(String receipt) implements Verdict {}

  private static String answer(TypeReference<?> type, Object result) {
    byte[] json = ClientJson.of(Json.mapper().constructType(type)).write(result);
    return new String(json, UTF_8).replace('"', '\'');
  }

  @Test
  void aResultIsAnsweredWithTheFieldsAndTagsOfItsOwnClass() {
    Paid paid = new Paid("r");

    assertThat(answer(new TypeReference<Verdict>() {}, paid)).isEqualTo("{'receipt':'r'}");
    assertThat(answer(new TypeReference<Record>() {}, paid)).isEqualTo("{'receipt':'r'}");
    assertThat(answer(new TypeReference<List<Optional<Verdict>>>() {}, List.of(Optional.of(paid))))
        .isEqualTo("[{'receipt':'r'}]");
    assertThat(answer(new TypeReference<Shape>() {}, new Dot())).isEqualTo("{'@type':'Dot'}");
    assertThat(answer(new TypeReference<Box<Shape>>() {}, new Box<>(new Dot())))
        .isEqualTo("{'content':{'@type':'Dot'}}");
    assertThat(answer(new TypeReference<Object>() {}, List.of(new Dot())))
        .isEqualTo("[{'@type':'Dot'}]");
  }

  interface Profile {
    @JsonProperty
    String name();
  }

  record Member(String name, String password) implements Profile {}

  record Team(Optional<Profile> captain) {}

  static class Visitor {
    public String name = "ada";
  }

  static class Regular extends Visitor {
    public String password = "secret";
  }

  @Test
  void aResultDeclaredAsAViewShowsOnlyTheView() {
    Member ada = new Member("ada", "secret");
    String view = "{'name':'ada'}";
    // This leaves a writer of whole values for Optional<Profile> in Jackson's cache.
    Json.write(new Team(Optional.of(ada)));

    assertThat(answer(new TypeReference<Profile>() {}, ada)).isEqualTo(view);
    assertThat(answer(new TypeReference<Optional<Profile>>() {}, Optional.of(ada))).isEqualTo(view);
    assertThat(answer(new TypeReference<Visitor>() {}, new Regular())).isEqualTo(view);
    assertThat(
            answer(new TypeReference<Map<String, List<Profile>>>() {}, Map.of("a", List.of(ada))))
        .isEqualTo("{'a':[" + view + "]}");
    assertThat(Codec.of(Profile.class).write(ada)).isEqualTo(json(view));
    assertThat(Codec.of(Profile.class).write(() -> "ada")).isEqualTo(json(view));
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Row(String sku, List<String> tags) {}

  @Test
  void aResultThatGivesItsItemsOnceIsAnsweredWhole() {
    List<Row> rows = List.of(new Row("a", List.of()));
    Iterator<Row> only = rows.iterator();
    Iterable<Row> once = () -> only;
    Map<TypeReference<?>, Object> results =
        Map.of(
            new TypeReference<Stream<Row>>() {}, rows.stream(),
            new TypeReference<Iterator<Row>>() {}, rows.iterator(),
            new TypeReference<Iterator<Object>>() {}, rows.iterator(),
            new TypeReference<Iterable<Row>>() {}, once);

    results.forEach(
        (type, result) ->
            assertThat(ClientJson.of(Json.mapper().constructType(type)).write(result))
                .isEqualTo(json("[{'sku':'a'}]")));
  }

  @Test
  void aGenericRecordKeepsItsTagsThoughItsArgumentsAreNotKnown() {
    record Page<T>(List<T> items, T first, Box<Optional<T>> next) {}

    assertThat(
            Json.writeAnswer(
                new Page<>(List.of(new Dot()), new Dot(), new Box<>(Optional.of(new Dot())))))
        .isEqualTo(
            json(
                "{'items':[{'@type':'Dot'}],'first':{'@type':'Dot'},'next':{'content':{'@type':'Dot'}}}"));
  }

  @Test
  void theItemsOfAListOrAMapKeepTheirTags() {
    assertThat(Json.write(Map.of("lines", List.of(new Dot()))))
        .isEqualTo(json("{'lines':[{'@type':'Dot'}]}"));
    assertThat(Json.write(new Object[] {Optional.of(new Dot()), null}))
        .isEqualTo(json("[{'@type':'Dot'},null]"));
  }

  @Test
  void otherSystemsMaySendMore() {
    assertThat(Json.read(json("{'sku':'a','more':[1]}"), Line.class)).isEqualTo(new Line("a", 0));
    assertThat(Json.write(Json.tree(json("[1.10, 'a']")))).isEqualTo(json("[1.10,'a']"));
  }

  @Test
  void fingerprintsFollowMeaningAndNeverChange() {
    long plain = Json.fingerprint(json("{'a':1,'b':['x',null]}"));
    assertThat(Json.fingerprint(json("\uFEFF{ 'b': ['\\u0078', null],\r\n'a': 1 }")))
        .isEqualTo(plain);
    assertThat(Json.fingerprint(json(""))).isEqualTo(Json.fingerprint(json("{}")));
    assertThat(
            List.of(
                    "{'a':1,'b':2}",
                    "{'a':2,'b':1}",
                    "{'a':'1','b':2}",
                    "[1,2]",
                    "[2,1]",
                    "[[1],2]")
                .stream()
                .map(text -> Json.fingerprint(json(text))))
        .doesNotHaveDuplicates();
    assertThatThrownBy(() -> Json.fingerprint(json("{'a':[1")))
        .isInstanceOf(BadJsonException.class);
    assertThat(plain).isEqualTo(1345421497664451562L); // The stored format depends on it.
  }
}
