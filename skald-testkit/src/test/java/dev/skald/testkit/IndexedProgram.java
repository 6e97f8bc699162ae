package dev.skald.testkit;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The source of a random object type. Its builds can read each other's states, but differ in their
 * initial states, added values and migrations.
 */
final class IndexedProgram {
  static final String IMPORTS =
      """
    import com.fasterxml.jackson.annotation.*;
    import dev.skald.api.*;
    import java.util.*;
    """;

  /** A type of field, with its value for a number {@code #}, and a change to a value {@code #}. */
  enum Kind {
    WHOLE("long", "# - 1L", "Math.abs(#)"),
    TEXT("String", "\"ab\".substring(#)", "#.toUpperCase(Locale.ROOT)"),
    CUT_TEXT("String", "\"\\uD83D\\uDE00\".substring(0, #)", "#"),
    FLAG("boolean", "# > 0", "true"),
    CONSTANT("Colour", "Colour.values()[#]", "Colour.values()[#.ordinal() % 2]"),
    OPTIONAL("Optional<Long>", "Optional.of(# - 1L).filter(it -> it != 0)", "#.map(Math::abs)"),
    OPTIONAL_INT("OptionalInt", "# == 0 ? OptionalInt.empty() : OptionalInt.of(1)", "#"),
    OPTIONAL_LONG("OptionalLong", "# == 0 ? OptionalLong.empty() : OptionalLong.of(1)", "#");

    private final String type;
    private final String value;
    private final String change;

    Kind(String type, String value, String change) {
      this.type = type;
      this.value = value;
      this.change = change;
    }

    boolean isComparable() {
      return this != OPTIONAL_INT && this != OPTIONAL_LONG;
    }
  }

  /** Those of the fields f0, f1 and so on. The last is a number that the first build lacks. */
  final List<Kind> kinds;

  private final Random random;

  IndexedProgram(Random random) {
    this.random = random;
    kinds =
        Stream.concat(
                random.ints(3, 0, Kind.values().length).mapToObj(i -> Kind.values()[i]),
                Stream.of(Kind.WHOLE))
            .toList();
  }

  /**
   * A class whose {@code app()} gives that build. From the fourth on, each has its own migration.
   */
  String source(String name, int build) {
    int count = build == 0 ? kinds.size() - 1 : kinds.size();
    String added = "@Added(\"" + random.nextInt(-1, 2) + "\") ";
    String fields =
        join(count, ",", i -> (i == kinds.size() - 1 ? added : "") + kinds.get(i).type + " f" + i);
    String initial = join(count, ",", i -> valueOf(i, Integer.toString(random.nextInt(3))));
    String migration =
        ".withMigration(new Old(%s), old -> new Thing(%s))"
            .formatted(initial, join(count, ",", i -> perhapsChanged(i, "old.f" + i)));
    return """
    class %s {
      enum Colour { %s }
      record Old(%s) {}
      record Thing(%s) {
        @Exposed record Put(List<Integer> n) implements Event<Thing> {
          public Thing apply(Thing old, Turn<Thing> turn) { return new Thing(%s); }
        }
      }
      static App app() {
        return App.named("things").object(ObjectType.of("thing", new Thing(%s))%s);
      }
    }
    """
        .formatted(
            name,
            join(3, ",", i -> "@JsonProperty(\"c" + i + "\") C" + (i + build) % 3),
            fields,
            fields,
            join(count, ",", i -> valueOf(i, "n.get(" + i + ")")),
            initial,
            build < 3 ? "" : migration);
  }

  private String valueOf(int field, String number) {
    return kinds.get(field).value.replace("#", number);
  }

  private String perhapsChanged(int field, String value) {
    return random.nextInt(4) == 0 ? kinds.get(field).change.replace("#", value) : value;
  }

  private static String join(int count, String between, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(joining(between));
  }
}
