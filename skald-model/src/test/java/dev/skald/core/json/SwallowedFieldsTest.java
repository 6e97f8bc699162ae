package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** A space after a field says that it was derived, and one at the end is this release's seal. */
class SwallowedFieldsTest {
  private static <T> String turn(Class<T> type, String stored, UnaryOperator<T> handler) {
    Codec<T> codec = Codec.withoutDefaults(type);
    UnknownFields unknown = new UnknownFields();
    T read = codec.fromStore(stored.replace('\'', '"').getBytes(UTF_8), unknown.at(""));
    byte[] written = codec.toStore(handler.apply(read), unknown.at(""));
    unknown.requireAllKept();
    return new String(written, UTF_8).replace('"', '\'');
  }

  private static <T> String rewrite(Class<T> type, String stored) {
    return turn(type, stored, value -> value);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Invoice {
    public long due;

    public boolean isPaid() {
      return due == 0;
    }
  }

  record Bill(long due) {
    @JsonProperty
    boolean paid() {
      return due == 0;
    }
  }

  record Bills(List<Bill> all) {}

  @Test
  void aStoredFieldOutlastsABuildThatOnlyDerivesIt() {
    String stored = "{'due':5,'paid':true} ";

    assertThat(rewrite(Invoice.class, stored)).isEqualTo(stored);
    assertThat(turn(Bill.class, stored, bill -> new Bill(0))).isEqualTo("{'due':0,'paid':true} ");
  }

  @Test
  void aHelpersEarlierResultIsNotKeptAndHoldsUpNothing() {
    UnaryOperator<Bills> replace = bills -> new Bills(List.of(new Bill(7)));

    for (String stored :
        List.of(
            "{'all':[{'due':5,'paid':true }]} ",
            "{'all':[{'due':5,'paid':false}]} ",
            "{'all':[{'due':5,'paid':true}]}")) {
      assertThat(turn(Bills.class, stored, replace))
          .isEqualTo("{'all':[{'due':7,'paid':false }]} ");
    }
    assertThatThrownBy(() -> turn(Bills.class, "{'all':[{'due':5,'paid':true}]} ", replace))
        .isInstanceOf(UnreadableException.class);
  }

  @Test
  void aBuildThatLacksTheHelperKeepsItsMark() {
    record Older(long due) {}
    String stored = "{'due':5,'paid':false } ";

    assertThat(rewrite(Older.class, stored)).isEqualTo(stored);
  }

  @JsonSerialize(using = PlaceWriter.class)
  @JsonDeserialize(using = PlaceReader.class)
  record Place(String city) {}

  static final class PlaceWriter extends ValueSerializer<Place> {
    @Override
    public void serialize(Place place, JsonGenerator out, SerializationContext context) {
      out.writeStartObject().writeStringProperty("city", place.city()).writeEndObject();
    }
  }

  static final class PlaceReader extends ValueDeserializer<Place> {
    @Override
    public Place deserialize(JsonParser parser, DeserializationContext context) {
      JsonNode tree = context.readTree(parser);
      return new Place(tree.path(tree.has("town") ? "town" : "city").asString());
    }
  }

  record Mapped(String city) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Mapped of(Map<String, Object> fields) {
      return new Mapped(String.valueOf(fields.get("city")));
    }
  }

  static final class Discarding {
    public String city = "";

    @JsonAnySetter
    public void discard(String name, Object value) {}
  }

  @Test
  void anAddedFieldOutlastsEachKindOfOwnReader() {
    String stored = "{'city':'Wien','zip':{'of':['1100',2]}} ";

    for (Class<?> type : List.of(Place.class, Mapped.class, Discarding.class)) {
      assertThat(rewrite(type, stored)).isEqualTo(stored);
    }
    assertThat(turn(Place.class, stored, place -> new Place("Graz")))
        .isEqualTo(stored.replace("Wien", "Graz"));
  }

  @Test
  void itStaysWithAnItemThatIsReadIntoAnotherPlace() {
    record Route(List<Place> stops) {
      @SuppressWarnings("UnusedMethod") // The codec calls it.
      Route {
        stops = stops.stream().sorted(Comparator.comparing(Place::city)).toList();
      }
    }

    assertThat(rewrite(Route.class, "{'stops':[{'city':'b','zip':2},{'city':'a','zip':1}]} "))
        .isEqualTo("{'stops':[{'city':'a','zip':1},{'city':'b','zip':2}]} ");
  }

  @Test
  void aFormThatTheReaderConvertsIsNotKept() {
    for (String stored : List.of("{'town':'Wien'} ", "{'town':'Wien','city':''} ")) {
      assertThat(rewrite(Place.class, stored)).isEqualTo("{'city':'Wien'} ");
    }
  }

  @JsonDeserialize(using = PricesReader.class)
  record Prices(List<Long> cents) {}

  static final class PricesReader extends ValueDeserializer<Prices> {
    @Override
    public Prices deserialize(JsonParser parser, DeserializationContext context) {
      JsonNode tree = context.readTree(parser);
      long factor = tree.path("unit").asString("").equals("euros") ? 100 : 1;
      return new Prices(tree.path("cents").valueStream().map(n -> factor * n.asLong()).toList());
    }
  }

  @Test
  void aFieldByWhichTheReaderConvertsAListIsDropped() {
    assertThat(rewrite(Prices.class, "{'cents':[5,7],'unit':'euros'} "))
        .isEqualTo("{'cents':[500,700]} ");
  }

  @Test
  void soIsOneThatOnlyMattersOnceTheValueChanges() {
    assertThat(turn(Prices.class, "{'cents':[],'unit':'euros'} ", any -> new Prices(List.of(9L))))
        .isEqualTo("{'cents':[9]} ");
  }

  record Tour(List<Place> stops) {}

  @Test
  void aFieldThatTheReaderMayHaveRetiredHoldsUpNoTurn() {
    String stored = "{'stops':[{'city':'a','zip':1},{'city':'b','zip':2}]} ";

    assertThat(turn(Tour.class, stored, t -> new Tour(List.of(t.stops().get(1), new Place("c")))))
        .isEqualTo("{'stops':[{'city':'b','zip':2},{'city':'c'}]} ");
  }

  @Test
  void itFollowsARecordThatMovesAndNotItsSuccessor() {
    record Home(Place now, Place before) {}
    String stored = "{'now':{'city':'a','zip':1},'before':{'city':'b','zip':2}} ";

    assertThat(turn(Home.class, stored, home -> new Home(new Place("c"), home.now())))
        .isEqualTo("{'now':{'city':'c'},'before':{'city':'a','zip':1}} ");
  }

  @Test
  void itStaysWithItsRecordWhenTwoEntriesChangePlaces() {
    Codec<Place> codec = Codec.withoutDefaults(Place.class);
    UnknownFields unknown = new UnknownFields();
    Place bare = codec.fromStore("{\"city\":\"a\"} ".getBytes(UTF_8), unknown.at(1));
    String stored = "{\"city\":\"b\",\"zip\":2} ";
    Place full = codec.fromStore(stored.getBytes(UTF_8), unknown.at(2));

    assertThat(codec.toStore(bare, unknown.at(2))).asString(UTF_8).doesNotContain("zip");
    assertThat(codec.toStore(full, unknown.at(1))).asString(UTF_8).isEqualTo(stored);
  }

  @Test
  @ExpectedToFail("A field that the reader has not learnt yet looks like one that it has retired")
  void aTurnThatMayHaveChangedItsRecordWaits() {
    String stored = "{'stops':[{'city':'a','zip':1}]} ";

    assertThatThrownBy(() -> turn(Tour.class, stored, any -> new Tour(List.of(new Place("A")))))
        .isInstanceOf(UnreadableException.class);
  }

  @JsonDeserialize(using = LegsReader.class)
  record Legs(List<Stop> stops) {}

  static final class LegsReader extends ValueDeserializer<Legs> {
    @Override
    public Legs deserialize(JsonParser parser, DeserializationContext context) {
      JsonNode stops = context.readTree(parser).path("stops");
      return new Legs(stops.valueStream().map(n -> new Stop(n.path("city").asString())).toList());
    }
  }

  @Test
  void anAddedFieldOutlastsTheReaderOfARecordAroundIt() {
    String stored = "{'stops':[{'city':'a','zip':1}]} ";

    assertThat(rewrite(Legs.class, stored)).isEqualTo(stored);
  }

  record FromTree(String city) {
    @JsonCreator
    static FromTree of(JsonNode tree) {
      return new FromTree(tree.path("city").asString());
    }
  }

  @JsonDeserialize(converter = FromMap.class)
  record Converted(String city) {}

  static final class FromMap extends StdConverter<Map<String, Object>, Converted> {
    @Override
    public Converted convert(Map<String, Object> fields) {
      return new Converted(String.valueOf(fields.get("city")));
    }
  }

  @Test
  void anAddedFieldOutlastsAConverterAndACreatorWithNoMode() {
    String stored = "{'city':'a','zip':1} ";

    assertThat(List.of(rewrite(FromTree.class, stored), rewrite(Converted.class, stored)))
        .containsOnly(stored);
  }

  record AsMap(String city) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static AsMap of(Map<String, String> fields) {
      return new AsMap(String.valueOf(fields.get("city")));
    }

    @JsonValue
    Map<String, String> json() {
      return Map.of("city", city);
    }
  }

  @Test
  void anAddedFieldOutlastsARecordThatIsWrittenAsAMap() {
    String stored = "{'city':'a','zip':'1'} ";

    assertThat(rewrite(AsMap.class, stored)).isEqualTo(stored);
    assertThat(turn(AsMap.class, stored, any -> new AsMap("b")))
        .isEqualTo("{'city':'b','zip':'1'} ");
  }

  record AsTree(String city) {
    @JsonCreator
    static AsTree of(JsonNode tree) {
      return new AsTree(tree.path("city").asString());
    }

    @JsonValue
    JsonNode json() {
      return Json.mapper().createObjectNode().put("city", city);
    }
  }

  @Test
  void orAsATreeWhereverItIs() {
    record Both(List<AsMap> maps, Map<String, AsTree> trees, Optional<AsMap> maybe) {}
    String stored =
        "{'maps':[{'city':'a','zip':'1'},{'city':'b'}],'trees':{'t':{'city':'c','zip':3}},"
            + "'maybe':{'city':'d','zip':'4'}} ";

    assertThat(rewrite(Both.class, stored)).isEqualTo(stored);
  }

  record Tags(@JsonValue Map<String, String> all) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Tags {
      all = new LinkedHashMap<>(all);
      all.remove("stale");
    }
  }

  @Test
  void anEntryThatAMapsWrapperDropsIsNoField() {
    assertThat(rewrite(Tags.class, "{'a':'1','stale':'2'} ")).isEqualTo("{'a':'1'} ");
  }

  @JsonSerialize(using = NumberedWriter.class)
  @JsonDeserialize(using = NumberedReader.class)
  record Numbered(String city) {}

  static final class NumberedWriter extends ValueSerializer<Numbered> {
    @Override
    public void serialize(Numbered place, JsonGenerator out, SerializationContext context) {
      out.writeStartObject().writeNumberProperty("schema", 1);
      out.writeStringProperty("city", place.city()).writeEndObject();
    }
  }

  static final class NumberedReader extends ValueDeserializer<Numbered> {
    @Override
    public Numbered deserialize(JsonParser parser, DeserializationContext context) {
      return new Numbered(context.readTree(parser).path("city").asString());
    }
  }

  @Test
  @ExpectedToFail("Another schema number looks like an older form that the reader has converted")
  void anAddedFieldOutlastsASerializerThatWritesASchemaNumber() {
    String stored = "{'schema':2,'city':'a','zip':1} ";

    try {
      stored = rewrite(Numbered.class, stored);
    } catch (UnreadableException waits) {
      // A value that waits for the newer build loses nothing either.
    }

    assertThat(stored).contains("'schema':2", "'zip':1");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  @JsonIgnoreProperties(ignoreUnknown = true)
  static final class Reminder {
    public long due;

    public @Nullable String getNote() {
      return due == 0 ? "paid" : null;
    }
  }

  @Test
  void aStoredFieldOutlastsAHelperWhoseNullIsOmitted() {
    String stored = "{'due':5,'note':'disputed'} ";

    assertThat(rewrite(Reminder.class, stored)).isEqualTo(stored);
  }

  @Test
  void thatNullIsStillOmittedAndReplacesTheHelpersEarlierResult() {
    UnaryOperator<Reminder> charge =
        reminder -> {
          reminder.due = 5;
          return reminder;
        };

    assertThat(turn(Reminder.class, "{'due':0,'note':'paid' } ", charge)).isEqualTo("{'due':5} ");
    assertThat(rewrite(Reminder.class, "{'due':5,'note':'paid' } ")).isEqualTo("{'due':5} ");
    assertThat(rewrite(Reminder.class, "{'due':5} ")).isEqualTo("{'due':5} ");
  }

  record Debt(Reminder reminder) {
    @JsonAnySetter
    void discard(String name, Object value) {}
  }

  @Test
  void norDoesItPassForAConversionByAReaderAroundIt() {
    String stored = "{'reminder':{'due':5},'zip':1} ";

    assertThat(rewrite(Debt.class, stored)).isEqualTo(stored);
  }

  record Stop(String city) {}

  static final class StopReader extends ValueDeserializer<Stop> {
    @Override
    public Stop deserialize(JsonParser parser, DeserializationContext context) {
      return new Stop(context.readTree(parser).path("city").asString());
    }
  }

  @Test
  void anAddedFieldOutlastsAReaderThatItsHolderNames() {
    record Trip(
        @JsonDeserialize(using = StopReader.class) Stop from,
        @JsonDeserialize(contentUsing = StopReader.class) List<Stop> to) {}
    String stored = "{'from':{'city':'a','zip':1},'to':[{'city':'b','zip':2}]} ";

    assertThat(rewrite(Trip.class, stored)).isEqualTo(stored);
  }

  @Test
  void aStoredFieldOutlastsABuildThatIgnoresItByName() {
    record Older(long due, @JsonIgnore @Nullable String note) {}
    String stored = "{'due':5,'note':'waived'} ";

    assertThat(rewrite(Older.class, stored)).isEqualTo(stored);
  }

  static final class Cached {
    public long due;

    @JsonIgnore
    public boolean isPaid() {
      return due == 0;
    }
  }

  @Test
  void soItDoesInAClassButAHelpersResultGoes() {
    assertThat(rewrite(Cached.class, "{'due':5,'paid':true} ")).isEqualTo("{'due':5,'paid':true} ");
    assertThat(rewrite(Cached.class, "{'due':5,'paid':true } ")).isEqualTo("{'due':5} ");
  }

  @Test
  void aFieldThatIsIgnoredHoldsUpNoTurnAndIsDroppedFromAnEarlierFormat() {
    record Line(long due, @JsonIgnore @Nullable String note) {}
    record Lines(List<Line> all) {}
    String stored = "{'all':[{'due':5,'note':'waived'}]} ";

    assertThat(turn(Lines.class, stored, any -> new Lines(List.of(new Line(7, null)))))
        .isEqualTo("{'all':[{'due':7}]} ");
    assertThat(rewrite(Lines.class, stored.strip())).isEqualTo("{'all':[{'due':5}]} ");
  }

  @Test
  void aStoredFieldOutlastsAClassThatListsItsNames() {
    @JsonIgnoreProperties("note")
    record Without(long due) {}
    @JsonIncludeProperties("due")
    record Only(long due) {}
    String stored = "{'due':5,'note':'waived'} ";

    assertThat(List.of(rewrite(Without.class, stored), rewrite(Only.class, stored)))
        .containsOnly(stored);
  }

  @Test
  @ExpectedToFail("Only a class's own annotations are asked which names it ignores")
  void andAHolderThatListsThem() {
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Town(String city) {}
    record Trip(@JsonIncludeProperties("city") Town to) {}
    String stored = "{'to':{'city':'a','zip':1}} ";

    assertThat(rewrite(Trip.class, stored)).isEqualTo(stored);
  }
}
