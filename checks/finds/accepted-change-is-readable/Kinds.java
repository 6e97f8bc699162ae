package changes;

import com.fasterxml.jackson.annotation.*;
import dev.skald.api.Added;
import dev.skald.api.Unknown;
import java.util.*;

/** Records that cases.txt uses. Those with a 2 are later forms. */
public class Kinds {
  public record Line(String sku) {}
  public record Line2(String sku, int quantity) {}
  public record Stated2(String sku, @Added("1") int quantity) {}
  public record Open(String sku, String note, Unknown rest) {}
  public record Open2(String sku, Unknown rest) {}
  public record Tagged2(String sku, List<String> tags, Optional<Long> price) {}
  public record Outer(Line line) {}
  public record Outer2(Line2 line) {}
  public record Both<T>(T first, T second) {}
  public record Chain(String sku, Chain next) {}
  public record Chain2(String sku, int quantity, Chain2 next) {}
  public enum Size { S, M }
  public enum Size2 { XS, S, M }
  public enum Fewer2 { S }
  public sealed interface Pay { record Card(String number) implements Pay {} record Free() implements Pay {} }
  public sealed interface Pay2 { record Card(String number, int month) implements Pay2 {} record Free() implements Pay2 {} }
}
