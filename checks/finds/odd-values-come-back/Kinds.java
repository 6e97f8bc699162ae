package zoo;

import com.fasterxml.jackson.annotation.*;
import java.math.*;
import java.time.*;
import java.util.*;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.*;
import tools.jackson.databind.annotation.*;

/** The types that cases.txt uses. */
public class Kinds {
  public record Go() {}
  public record Pair(String name, long count) {}
  public record Page<T>(List<T> items, @Nullable T first) {}
  public record Tree(String name, List<Tree> children) {}
  public record Cents(@JsonValue long cents) { @JsonCreator public Cents {} }
  public record Sku(@JsonValue String code) { @JsonCreator public Sku {} }
  public record Day(@JsonFormat(pattern = "dd.MM.yyyy") LocalDate day) {}
  public record Millis(@JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant at) {}
  public record Quoted(@JsonFormat(shape = JsonFormat.Shape.STRING) long id, @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal price) {}
  public record Flat(String id, @JsonUnwrapped Pair pair) {}
  public record Aliased(@JsonAlias("old") @JsonProperty("new_name") String name) {}
  public record Derived(long cents) { @JsonProperty("euros") public long euros() { return cents / 100; } }
  public record Secret(String user) { public Secret(String user, String cache) { this(user); } }
  public record Masked(String card) { public String card() { return card.toUpperCase(); } }
  public record Extra(String id, @JsonAnyGetter @JsonAnySetter Map<String, Object> rest) {}
  public record Sorted(SortedSet<String> names) {
    public Sorted { var own = new TreeSet<String>(Comparator.reverseOrder()); own.addAll(names); names = own; }
  }
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class) public record Snake(String firstName, boolean isActive, int xCoord) {}
  @JsonInclude(JsonInclude.Include.NON_DEFAULT) public record Sparse(long count, String note, List<String> tags, @Nullable String maybe) {}
  @JsonInclude(JsonInclude.Include.NON_NULL) public record NoNulls(String id, @Nullable String note) {}
  @JsonIgnoreProperties(ignoreUnknown = true) public record Lenient(String id, double rate, Set<Long> ids, Optional<String> note, Instant at) {}
  @JsonFormat(shape = JsonFormat.Shape.ARRAY) public record Point(int x, int y) {}
  public enum Colour { RED, GREEN { public String toString() { return "green!"; } } }
  public enum Renamed { @JsonProperty("on-hold") ON_HOLD, DONE }
  public enum Coded { LOW, HIGH; @JsonValue public int code() { return ordinal() + 10; } }
  public enum Lower { NEW, PAID; @JsonValue public String text() { return name().toLowerCase(); } }
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Pay { record Card(String number) implements Pay {} record Free() implements Pay {} }
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes({@JsonSubTypes.Type(value = Shape.Disc.class, name = "disc"), @JsonSubTypes.Type(value = Shape.Dot.class, name = "dot")})
  public interface Shape { record Disc(int radius) implements Shape {} record Dot() implements Shape {} }
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  public sealed interface Unnamed { record One(int n) implements Unnamed {} }
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  public sealed interface Wrapped { record Gift(int n) implements Wrapped {} }
  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  public sealed interface Deduced { record Left(int left) implements Deduced {} record Right(int right) implements Deduced {} }
  public sealed interface Bare { record Yes(int n) implements Bare {} record No(int n) implements Bare {} enum Other implements Bare { MAYBE } }
  public record Linked(@JsonProperty("@type") String type, @JsonProperty("@value") String value) {}
  public record Hidden(String user, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) @Nullable String pin) {}
  public record Raw(@JsonRawValue String json) {}
  public record AsText(@JsonSerialize(using = tools.jackson.databind.ser.std.ToStringSerializer.class) long id) {}
  public record Stamp(@JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "UTC") Date at) {}
  public record Filled(@JsonSetter(nulls = Nulls.AS_EMPTY) List<String> tags) {}
  public record Copied(List<String> tags, byte[] blob) {
    public Copied { tags = List.copyOf(tags); blob = blob.clone(); }
    public boolean equals(Object other) { return other instanceof Copied that && tags.equals(that.tags) && Arrays.equals(blob, that.blob); }
  }
  public record Scaled(BigDecimal amount) { public Scaled { amount = amount.setScale(2); } }
  public record Parsed(String host, int port) {
    @JsonValue public String text() { return host + ":" + port; }
    @JsonCreator public static Parsed of(String text) { return new Parsed(text.split(":")[0], Integer.parseInt(text.split(":")[1])); }
  }
  public record Paired(@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXTERNAL_PROPERTY, property = "sort") Shape shape) {}
  public record Insertion(@JsonDeserialize(as = TreeMap.class) Map<String, Long> counts) {}
  @JsonFormat(shape = JsonFormat.Shape.NUMBER) public enum Ordinal { A, B }
  @EnumNaming(EnumNamingStrategies.LowerCamelCaseStrategy.class) public enum Camel { ON_HOLD }
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "kind", visible = true)
  public sealed interface Visible { @JsonTypeName("own") record Own(String kind, int n) implements Visible {} }
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Either<T> { record Ok<T>(T value) implements Either<T> {} record Failed<T>(String why) implements Either<T> {} }
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Mixed { record Some(int n) implements Mixed {} enum None implements Mixed { NONE } }

  public static final class Bean {
    public String name;
    public long count;
    public static Bean of(Pair pair) { Bean bean = new Bean(); bean.name = pair.name(); bean.count = pair.count(); return bean; }
    public Pair pair() { return new Pair(name, count); }
    public boolean equals(Object other) { return other instanceof Bean that && pair().equals(that.pair()); }
    public int hashCode() { return pair().hashCode(); }
  }

  public static JsonNode json(String text) {
    return tools.jackson.databind.json.JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build().readTree(text);
  }

  public static Tree deep(int levels) {
    return new Tree("t", levels == 0 ? List.of() : List.of(deep(levels - 1)));
  }

  public static String compare(Object value, Object sample) {
    String text = Arrays.deepToString(new Object[] {value});
    return Objects.deepEquals(value, sample) ? "same" : text.substring(0, Math.min(text.length(), 150));
  }
}
