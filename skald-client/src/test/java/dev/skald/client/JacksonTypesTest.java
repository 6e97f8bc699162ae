package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.Added;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.ClientJson;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonPOJOBuilder;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The client reads whatever plain Jackson reads back whole. */
class JacksonTypesTest {
  record Address(String city, int zip) {}

  record Nothing() {}

  record Times(Instant at, LocalDate day, Duration span, ZonedDateTime zoned, UUID id) {}

  record Containers(
      List<Address> list, Map<Integer, Set<String>> map, Optional<String> text, OptionalInt n) {}

  record Box<T>(T item) {}

  record Boxes(Box<Address> one, Box<List<Long>> many, Object any) {}

  record Card(String last4) {}

  record TaggedField(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
          @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
          Object payload) {}

  record TagBeside(
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
              property = "kind")
          @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
          Object payload) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind", visible = true)
  sealed interface Shape {}

  record Circle(int radius) implements Shape {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  sealed interface Deduced {}

  record Left(int left) implements Deduced {}

  record Right(int right) implements Deduced {}

  record Shapes(List<Shape> shapes, Deduced deduced) {}

  record Constructed(String name) {
    Constructed(@JsonProperty("full_name") String name) {
      this.name = name.strip();
    }
  }

  record Factored(long cents) {
    @JsonCreator
    static Factored of(@JsonProperty("cents") long cents) {
      return new Factored(cents);
    }
  }

  record AsArray(@JsonFormat(shape = JsonFormat.Shape.ARRAY) Address address) {}

  record Formatted(
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate day,
      @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal price,
      @JsonSerialize(using = ToStringSerializer.class) Long id) {}

  record Id(@JsonValue String text) {}

  record Keyed(Map<Id, Id> ids) {}

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Named(String firstName, @JsonProperty("n") @JsonAlias("number") int count) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Sparse(String text, @Nullable List<String> list, int n) {
    @JsonProperty("twice")
    int twice() {
      return 2 * n;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Defaults(int n, boolean flag, @Nullable String text, Optional<String> maybe) {}

  record Open(int n, @JsonAnyGetter @JsonAnySetter Map<String, Object> rest) {}

  @JsonDeserialize(using = FromTree.class)
  record Money(long cents) {}

  static final class FromTree extends ValueDeserializer<Money> {
    @Override
    public Money deserialize(JsonParser parser, DeserializationContext context) {
      JsonNode tree = parser.readValueAsTree();
      return new Money(tree.path("cents").asLong());
    }
  }

  static final class FromValue extends ValueDeserializer<Address> {
    @Override
    public Address deserialize(JsonParser parser, DeserializationContext context) {
      return parser.readValueAs(Address.class);
    }
  }

  record OwnReaders(Money money, @JsonDeserialize(using = FromValue.class) Address address) {}

  @JsonDeserialize(builder = Built.Builder.class)
  record Built(int n) {
    @JsonPOJOBuilder(withPrefix = "")
    static final class Builder {
      private int n;

      public Builder n(int n) {
        this.n = n;
        return this;
      }

      public Built build() {
        return new Built(n);
      }
    }
  }

  public static final class Bean {
    public int n = 1;
    public final String kind = "bean";

    public boolean isEmpty() {
      return n == 0;
    }
  }

  enum Level {
    @JsonProperty("low")
    LOW,
    HIGH
  }

  record Levels(Level named, @JsonFormat(shape = JsonFormat.Shape.NUMBER) Level numbered) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Cart(List<String> lines, Map<String, Long> sums, String note, @Nullable String gift) {}

  static Stream<Object> values() {
    Address lisbon = new Address("Lisbon", 1);
    Address noCity = new Address(null, 1);
    Bean bean = new Bean();
    bean.n = 5;
    return Stream.of(
        "text",
        7L,
        new BigDecimal("1.50"),
        lisbon,
        noCity,
        new Nothing(),
        new Times(
            Instant.EPOCH,
            LocalDate.EPOCH,
            Duration.ofMillis(5),
            ZonedDateTime.parse("2020-01-01T00:00+01:00[Europe/Paris]"),
            new UUID(1, 2)),
        new Containers(
            List.of(lisbon), Map.of(1, Set.of("a")), Optional.empty(), OptionalInt.empty()),
        new Boxes(new Box<>(lisbon), new Box<>(List.of(1L)), Map.of("a", new BigDecimal("0.10"))),
        new TaggedField(new Card("4242")),
        new TagBeside(new Card("4242")),
        new Shapes(List.of(new Circle(1)), new Right(2)),
        new Constructed("Ada"),
        new Factored(5),
        new AsArray(lisbon),
        new Formatted(LocalDate.EPOCH, new BigDecimal("1.50"), 5L),
        new Keyed(Map.of(new Id("a"), new Id("b"))),
        new Named("Ada", 1),
        new Sparse(null, null, 1),
        new Defaults(0, false, null, Optional.empty()),
        new Open(1, Map.of("more", "text")),
        new Money(5),
        new OwnReaders(new Money(5), lisbon),
        new Built(5),
        bean,
        new Levels(Level.LOW, Level.HIGH));
  }

  @ParameterizedTest
  @MethodSource("values")
  void whatPlainJacksonReadsIsRead(Object value) {
    JsonNode answer = requireNonNull(AnswerJson.tree(Json.write(value)));
    Object plain = Json.mapper().treeToValue(answer, value.getClass());
    Object read = OtherBuildsTest.read(value, value.getClass());

    assertThat(plain).usingRecursiveComparison().isEqualTo(value);
    assertThat(read).usingRecursiveComparison().isEqualTo(value);
  }

  @Test
  void anOmittedEmptyValueIsReadAsEmptyAndIsSent() {
    Cart empty = new Cart(List.of(), Map.of(), "", null);

    assertThat(read("{}", Cart.class)).isEqualTo(empty);
    assertThat(new String(Json.writeRequest(empty), UTF_8))
        .isEqualTo("{\"lines\":[],\"sums\":{},\"note\":\"\"}");
    assertThat(new String(Json.writeRequest(new Defaults(0, false, null, Optional.empty())), UTF_8))
        .isEqualTo("{\"n\":0,\"flag\":false}");
  }

  @Test
  void anOmittedNullIsNotReadAsZero() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Loan(Long limit, Boolean approved, long spent) {}

    assertThat(read("{}", Loan.class)).hasToString("Loan[limit=null, approved=null, spent=0]");
  }

  @Test
  void anOmittedZeroIsReadAsZeroEvenIfItIsBoxed() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Wallet(Long cents, Boolean open, @Nullable Long limit) {}

    Wallet empty = new Wallet(0L, false, null);

    assertThat(read(new String(Codec.of(Wallet.class).write(empty), UTF_8), Wallet.class))
        .isEqualTo(empty);
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Zeros(Long cents, @Nullable Boolean open, Date at, @Nullable String note, int n) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Empties(
      UUID id,
      JsonNode tree,
      Id wrapped,
      Optional<String> text,
      Object any,
      @Nullable List<String> list) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Retries(int n) {
    Retries() {
      this(3);
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Capped(@Added("5") Long cap) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Page<T>(T items) {}

  record Pages(Page<List<String>> none, Page<List<String>> empty) {}

  static Stream<Object> omissible() {
    Zeros zeros = new Zeros(0L, false, Date.from(Instant.EPOCH), "", 0);
    return Stream.of(
        zeros,
        new Zeros(null, null, null, null, 0),
        new Empties(
            new UUID(0, 0),
            Json.mapper().createObjectNode(),
            new Id(""),
            Optional.of(""),
            "",
            List.of()),
        new Empties(null, null, null, Optional.empty(), null, null),
        new Cart(null, null, null, ""),
        new Pages(new Page<>(null), new Page<>(List.of())),
        new Retries(),
        new Capped(null));
  }

  @ParameterizedTest
  @MethodSource("omissible")
  void anAnswerHasWhatItsAbsenceWouldNotSay(Object value) {
    JavaType type = Json.mapper().constructType(value.getClass());

    for (byte[] answer : List.of(ClientJson.of(type).write(value), Json.writeAnswer(value))) {
      assertThat(read(new String(answer, UTF_8), value.getClass())).isEqualTo(value);
    }
  }

  static final class Redacting extends ValueSerializer<String> {
    @Override
    public boolean isEmpty(SerializationContext context, String text) {
      return true;
    }

    @Override
    public void serialize(String text, JsonGenerator out, SerializationContext context) {
      out.writeString(text);
    }
  }

  @Test
  void andNothingElseThatIsToBeOmitted() {
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Secret(@JsonSerialize(using = Redacting.class) String pin) {}

    assertThat(
            List.of(
                new Cart(List.of(), Map.of(), "", null),
                new Defaults(0, false, null, Optional.empty()),
                new Zeros(null, null, null, null, 0),
                new Secret("1234")))
        .allSatisfy(value -> assertThat(Json.writeAnswer(value)).asString(UTF_8).isEqualTo("{}"));
  }

  @Test
  void whatIsSentToAServiceStillOmitsIt() {
    Zeros zeros = new Zeros(0L, false, null, "", 0);

    assertThat(Json.writeForService(zeros)).asString(UTF_8).isEqualTo("{}");
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public static final class Basket {
    public List<String> lines;
    public List<String> gifts = List.of();
    public String note = "none";
  }

  @Test
  void anOrdinaryClassKeepsEveryField() {
    Basket basket = new Basket();
    basket.lines = List.of();
    basket.note = "";

    assertThat(Json.writeAnswer(basket))
        .asString(UTF_8)
        .isEqualTo("{\"lines\":[],\"gifts\":[],\"note\":\"\"}");
  }

  @Test
  void aMessageWithAnEmptyValueThatItWouldOmitIsStored() {
    Codec<Cart> codec = Codec.of(Cart.class);
    Cart empty = new Cart(List.of(), Map.of(), "", null);

    Cart sent = codec.fromClient(Json.writeRequest(empty));

    assertThat(codec.fromStore(codec.toStore(sent))).isEqualTo(empty);
    assertThat(codec.copy(sent)).isEqualTo(empty);
  }

  @Test
  void aRenameIsNoticedInAnAnnotatedOrNestedRecord() {
    assertThat(read("{'first_name':'Ada','number':1}", Named.class)).isEqualTo(new Named("Ada", 1));
    assertThatThrownBy(() -> read("{'given':'Ada','n':1}", Named.class))
        .hasMessageContainingAll("first_name");
    assertThatThrownBy(() -> read("{'one':{'item':{'city':'Oslo','code':1}}}", Boxes.class))
        .hasMessageContainingAll("zip");
  }

  @Test
  void andInOneThatIgnoresUnknownFields() {
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Wallet(long cents) {}

    assertThat(read("{'cents':5,'points':1}", Wallet.class)).isEqualTo(new Wallet(5));
    assertThatThrownBy(() -> read("{'euros':5}", Wallet.class)).hasMessageContaining("cents");
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  @JsonSerialize(using = SlipWriter.class)
  record Slip(long cents, @Nullable String note) {}

  static final class SlipWriter extends ValueSerializer<Slip> {
    @Override
    public void serialize(Slip slip, JsonGenerator out, SerializationContext context) {
      out.writeStartObject().writeNumberProperty("cents", slip.cents());
      out.writeStringProperty("display", "$" + slip.cents() / 100).writeEndObject();
    }
  }

  @Test
  void whatAnOwnSerializerAddsAndOmitsIsNoRename() {
    Slip slip = read("{'cents':500,'display':'$5'}", Slip.class);

    assertThat(slip.cents()).isEqualTo(500);
    assertThat(slip.note()).isNull();
  }

  @JsonSerialize(using = OldSlipWriter.class)
  record OldSlip(long euros, String note) {}

  static final class OldSlipWriter extends ValueSerializer<OldSlip> {
    @Override
    public void serialize(OldSlip slip, JsonGenerator out, SerializationContext context) {
      out.writeStartObject().writeNumberProperty("euros", slip.euros());
      out.writeStringProperty("display", "$" + slip.euros()).writeEndObject();
    }
  }

  @Test
  void aRequiredFieldThatAnOwnSerializerOmitsIsNotMadeUp() {
    assertThatThrownBy(() -> OtherBuildsTest.read(new OldSlip(5, "kept"), OldSlip.class))
        .hasMessageContainingAll("can't read", "note");
  }

  @Test
  void aRenameIsNoticedInARecordWithItsOwnSerializer() {
    assertThat(OtherBuildsTest.read(new Slip(500, ""), Slip.class).cents()).isEqualTo(500);
    assertThatThrownBy(() -> OtherBuildsTest.read(new OldSlip(5, ""), Slip.class))
        .hasMessageContainingAll("can't read", "cents");
  }

  private static <T> T read(String json, Class<T> type) {
    return AnswerJson.value(Json.tree(json.replace('\'', '"').getBytes(UTF_8)), type);
  }

  @Test
  void aNumberThatIsWrittenAsAStringCanBeSent() {
    record Pay(@JsonFormat(shape = JsonFormat.Shape.STRING) long id) {}

    assertThat(Codec.of(Pay.class).fromClient(Json.writeRequest(new Pay(5)))).isEqualTo(new Pay(5));
  }
}
