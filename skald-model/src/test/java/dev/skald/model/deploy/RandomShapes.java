package dev.skald.model.deploy;

import dev.skald.api.Added;
import dev.skald.api.App;
import dev.skald.api.Unknown;
import dev.skald.model.json.Json;
import dev.skald.model.value.ValueTypes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.Year;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.type.TypeFactory;

/** Draws types, and the changes that a next build might make to them, sound or not. */
final class RandomShapes {
  record One<A>(A a) {}

  record Two<A, B>(A a, B b) {}

  record Renamed<A>(A b) {}

  record Absent<A>(@Nullable A a) {}

  record Open<A>(A a, Unknown rest) {}

  record Counted<A>(A a, long b) {}

  record CountedOnce<A>(A a, @Added("1") long b) {}

  record Flagged<A>(A a, boolean b) {}

  enum Few {
    ZERO,
    ONE
  }

  enum More {
    TWO,
    ZERO,
    ONE
  }

  sealed interface Pet {
    record Cat(int lives) implements Pet {}
  }

  sealed interface Pets {
    record Cat(long lives) implements Pets {}

    record Dog(String name) implements Pets {}
  }

  /** Each of these is stored as its content. */
  record Code(String text) implements Comparable<Code> {
    @Override
    public int compareTo(Code other) {
      return text.compareTo(other.text);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Blob(byte[] bytes) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Words(long[] words) {}

  static final ValueTypes CONVERSIONS =
      ValueTypes.with(
          App.named("any")
              .storeAs(Words.class, long[].class, Words::words, Words::new)
              .storeAs(Code.class, String.class, Code::text, Code::new)
              .storeAs(Blob.class, byte[].class, Blob::bytes, Blob::new)
              .conversions());

  private static final TypeFactory TYPES = Json.mapper().getTypeFactory();

  private static final List<Class<?>> LEAVES =
      List.of(
          Boolean.class,
          Void.class,
          Byte.class,
          Integer.class,
          Long.class,
          BigInteger.class,
          BigDecimal.class,
          Float.class,
          Double.class,
          String.class,
          Character.class,
          UUID.class,
          Instant.class,
          Duration.class,
          Year.class,
          byte[].class,
          int[].class,
          long[].class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class,
          Few.class,
          More.class,
          Pet.class,
          Pets.class,
          Object.class,
          Number.class,
          JsonNode.class,
          Words.class,
          Code.class,
          Blob.class);

  private static final List<Class<?>> GENERIC =
      List.of(
          One.class,
          Two.class,
          Renamed.class,
          Absent.class,
          Open.class,
          Counted.class,
          CountedOnce.class,
          Flagged.class,
          Optional.class,
          List.class,
          Object[].class,
          ArrayDeque.class,
          PriorityQueue.class,
          Set.class,
          TreeSet.class,
          Map.class,
          LinkedHashMap.class,
          TreeMap.class);

  private final Random random;

  RandomShapes(Random random) {
    this.random = random;
  }

  static JavaType of(Class<?> generic, JavaType... arguments) {
    return generic == Object[].class
        ? TYPES.constructArrayType(arguments[0])
        : TYPES.constructParametricType(generic, arguments);
  }

  JavaType next(int depth) {
    return depth == 0 || random.nextInt(4) == 0
        ? TYPES.constructType(pick(LEAVES))
        : filled(pick(GENERIC), List.of(), depth);
  }

  /** The type with one change at some depth. */
  JavaType changed(JavaType type) {
    List<JavaType> arguments = argumentsOf(type);
    if (!arguments.isEmpty() && random.nextInt(3) > 0) {
      JavaType[] changed = arguments.toArray(JavaType[]::new);
      int which = random.nextInt(changed.length);
      changed[which] = changed(changed[which]);
      return of(type.isArrayType() ? Object[].class : type.getRawClass(), changed);
    }
    return switch (random.nextInt(6)) {
      case 0 -> of(Optional.class, type);
      case 1 -> arguments.isEmpty() ? next(0) : arguments.getFirst();
      case 2 -> next(0);
      default -> arguments.isEmpty() ? next(0) : filled(pick(GENERIC), arguments, 2);
    };
  }

  private static List<JavaType> argumentsOf(JavaType type) {
    return type.isArrayType() && !type.getContentType().isPrimitive()
        ? List.of(type.getContentType())
        : type.getBindings().getTypeParameters();
  }

  private JavaType filled(Class<?> generic, List<JavaType> first, int depth) {
    return of(
        generic,
        Stream.concat(first.stream(), Stream.generate(() -> next(depth - 1)))
            .limit(Math.max(1, generic.getTypeParameters().length))
            .toArray(JavaType[]::new));
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
