package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonPOJOBuilder;

/** Types whose readers pass over parts of their JSON. A space at the end is this release's seal. */
class IgnoreUnknownTest {
  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static <T> String rewrite(Class<T> type, String stored) {
    Codec<T> codec = Codec.withoutDefaults(type);
    UnknownFields unknown = new UnknownFields();
    byte[] written = codec.toStore(codec.fromStore(json(stored), unknown.at("")), unknown.at(""));
    unknown.requireAllKept();
    return new String(written, UTF_8).replace('"', '\'');
  }

  @JsonDeserialize(builder = Line.Builder.class)
  static final class Line {
    private final long cents;

    Line(long cents) {
      this.cents = cents;
    }

    public long getCents() {
      return cents;
    }

    public boolean isFree() {
      return cents == 0;
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    @JsonPOJOBuilder(withPrefix = "")
    static final class Builder {
      private long cents;

      public Builder cents(long cents) {
        this.cents = cents;
        return this;
      }

      public Line build() {
        return new Line(cents);
      }
    }
  }

  record Cart(List<Line> lines) {}

  @Test
  void aHelpersResultIsNoOtherBuildsField() {
    String stored = "{'lines':[{'cents':0,'free':true },{'cents':5,'free':false }]} ";
    Codec<Line> message = Codec.of(Line.class);

    assertThat(rewrite(Cart.class, stored)).isEqualTo(stored);
    assertThat(rewrite(Cart.class, stored.replace(" }", "}"))).as("unmarked").isEqualTo(stored);
    assertThat(message.fromStoreExactly(message.toStore(new Line(5))).cents).isEqualTo(5);
    assertThatThrownBy(() -> message.fromStoreExactly(json("{'cents':5,'x':1}")))
        .isInstanceOf(BadJsonException.class);
  }

  @Test
  void whatABuilderSkipsIsKeptWithWhatItBuilds() {
    String stored = "{'lines':[{'cents':0,'free':true ,'x':1},{'cents':5,'free':false ,'x':2}]} ";

    assertThat(rewrite(Cart.class, stored)).isEqualTo(stored);
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", visible = true)
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  interface Payment {}

  record Card(String last, @Nullable String holder) implements Payment {}

  @Test
  void norIsAVisibleTagEvenBesideAnAddedField() {
    record Sale(Payment by) {}

    assertThat(rewrite(Sale.class, "{'by':{'type':'card','last':'42'}} "))
        .isEqualTo("{'by':{'type':'card','last':'42','holder':null}} ");
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type",
      visible = true,
      defaultImpl = Other.class)
  interface Hook {}

  record Other(String type) implements Hook {}

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type",
      defaultImpl = Cash.class)
  @JsonSubTypes(@JsonSubTypes.Type(value = Cash.class, name = "cash"))
  interface Tender {}

  static final class Cash implements Tender {
    public String getType() {
      return "cash";
    }
  }

  @Test
  void aDefaultImplWithOneTagTakesNoOther() {
    record Till(Tender last) {}

    assertThat(rewrite(Till.class, "{'last':{'type':'cash'}} ")).contains("cash");
    assertThatThrownBy(() -> rewrite(Till.class, "{'last':{'type':'card'}} "))
        .isInstanceOf(UnreadableException.class);
  }

  @Test
  void aDefaultImplThatKeepsItsTagMayTakeAny() {
    record Log(List<Hook> hooks) {}
    String stored = "{'hooks':[{'type':'refund'},{'type':'dispute','x':1}]} ";

    assertThat(rewrite(Log.class, stored)).isEqualTo(stored);
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Form(long cents) {}

  record Price(long cents) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Price of(Form form) {
      return new Price(form.cents);
    }

    @JsonValue
    Form form() {
      return new Form(cents);
    }
  }

  static final class Plain {
    public long cents;
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Point(int x) {}

  @Test
  void whatCannotBeKeptIsDroppedOnlyFromAnEarlierFormatsValue() {
    record Priced(Price it) {}
    record Holding(@JsonIgnoreProperties(ignoreUnknown = true) Plain it) {}
    record Placed(Point it) {}
    String stored = "{'it':{'cents':1,'x':2}}";

    for (Class<?> type : List.of(Priced.class, Holding.class)) {
      assertThat(rewrite(type, stored)).isEqualTo("{'it':{'cents':1}} ");
      assertThatThrownBy(() -> rewrite(type, stored + " ")).isInstanceOf(UnreadableException.class);
    }
    assertThat(rewrite(Placed.class, "{'it':[1,2]}")).isEqualTo("{'it':[1]} ");
  }

  @JsonDeserialize(using = CityReader.class)
  record Address(String city) {}

  static final class CityReader extends ValueDeserializer<Address> {
    @Override
    public Address deserialize(JsonParser parser, DeserializationContext context) {
      return new Address(context.readTree(parser).get("city").asString());
    }
  }

  @Test
  void anAddedFieldOutlastsAnApplicationsOwnReader() {
    String stored = "{'city':'Wien','zip':'1100'} ";

    assertThat(rewrite(Address.class, stored)).isEqualTo(stored);
  }

  @JsonDeserialize(using = TollReader.class)
  static final class Toll {
    public long cents;

    public boolean isFree() {
      return cents == 0;
    }
  }

  static final class TollReader extends ValueDeserializer<Toll> {
    @Override
    public Toll deserialize(JsonParser parser, DeserializationContext context) {
      Toll toll = new Toll();
      toll.cents = parser.readValueAs(Form.class).cents();
      return toll;
    }
  }

  @Test
  void aHelpersResultIsPassedOverInWhatAParserReads() {
    String stored = "{'cents':5,'free':false } ";

    assertThat(rewrite(Toll.class, stored)).isEqualTo(stored);
  }

  @JsonDeserialize(builder = Fee.Builder.class)
  static final class Fee {
    public long cents;

    public boolean isFree() {
      return cents == 0;
    }

    static final class Builder {
      private final Fee fee = new Fee();

      public Builder withCents(long cents) {
        fee.cents = cents;
        return this;
      }

      public Fee build() {
        return fee;
      }
    }
  }

  @Test
  void andByABuilderThatIgnoresNothingElse() {
    record Bill(@JsonIgnoreProperties(ignoreUnknown = true) List<Fee> fees) {}
    String stored = "{'fees':[{'cents':5,'free':false }]} ";

    assertThat(rewrite(Bill.class, stored)).isEqualTo(stored);
    assertThatThrownBy(() -> rewrite(Bill.class, "{'fees':[{'cents':5,'x':1}]} "))
        .isInstanceOf(UnreadableException.class);
  }

  @JsonDeserialize(builder = Tip.Builder.class)
  record Tip(long cents) {
    @JsonIgnoreProperties(ignoreUnknown = true)
    static final class Builder {
      private long cents;

      public Builder withCents(long cents) {
        Builder next = new Builder();
        next.cents = cents;
        return next;
      }

      public Tip build() {
        return new Tip(cents);
      }
    }
  }

  @Test
  void whatEachOfSeveralBuildersSkipsIsKept() {
    assertThat(rewrite(Tip.class, "{'x':1,'cents':5,'y':2} "))
        .isEqualTo("{'cents':5,'x':1,'y':2} ");
  }
}
