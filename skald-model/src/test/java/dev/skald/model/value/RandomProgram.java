package dev.skald.model.value;

import dev.skald.model.value.RandomType.Choice;
import dev.skald.model.value.RandomType.Constants;
import dev.skald.model.value.RandomType.Entries;
import dev.skald.model.value.RandomType.Field;
import dev.skald.model.value.RandomType.Items;
import dev.skald.model.value.RandomType.Maybe;
import dev.skald.model.value.RandomType.Scalar;
import dev.skald.model.value.RandomType.Struct;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The source of a state's types in each of a program's builds. */
final class RandomProgram {
  static final int BUILDS = 3;

  /** None of these may change what is stored. */
  private static final List<String> FOR_CLIENTS =
      List.of(
          "",
          "@JsonInclude(JsonInclude.Include.NON_DEFAULT) ",
          "@JsonIgnoreProperties(ignoreUnknown = true) ",
          "@JsonFormat(shape = JsonFormat.Shape.ARRAY) ");

  final Struct state;

  private final Random random;
  private final List<IntFunction<String>> declarations = new ArrayList<>();
  private int names;

  RandomProgram(Random random) {
    this.random = random;
    state = struct("State", 3, false, 0, "");
  }

  /** A class called {@code name}, with that build's types nested in it. */
  String source(String name, int build) {
    return declarations.stream()
        .map(declaration -> declaration.apply(build))
        .collect(Collectors.joining("", "class " + name + " {\n", "}\n"));
  }

  private Struct struct(String name, int depth, boolean keepsUnknown, int since, String suffix) {
    List<Field> fields = new ArrayList<>();
    for (int left = name.equals("State") ? 6 : random.nextInt(4); left > 0; left--) {
      fields.add(field("f" + left, depth - 1, left == 6 || random.nextInt(3) > 0));
    }
    Struct struct = new Struct(name, fields, keepsUnknown);
    String prefix = pick(FOR_CLIENTS, any -> true);
    declarations.add(build -> build < since ? "" : prefix + struct.declaration(build, suffix));
    return struct;
  }

  private Field field(String name, int depth, boolean original) {
    if (original) {
      return new Field(name, 0, "", type(depth, true), null);
    }
    int since = random.nextInt(1, BUILDS);
    return switch (random.nextInt(5)) {
      case 0 ->
          new Field(name, since, "@Added(\"7\") ", new Scalar(RandomScalar.ALL.getFirst()), 7L);
      case 1 -> new Field(name, since, "", new Items(type(depth, false)), List.of());
      case 2 -> new Field(name, since, "", entries(depth), Map.of());
      case 3 -> new Field(name, since, "", new Maybe(notMaybe(depth)), null);
      default -> new Field(name, since, "@Nullable ", type(depth, false), null);
    };
  }

  private RandomType type(int depth, boolean mayBePrimitive) {
    return switch (random.nextInt(depth > 0 ? 10 : 4)) {
      case 0, 1, 2 ->
          new Scalar(pick(RandomScalar.ALL, each -> mayBePrimitive || !each.isPrimitive()));
      case 3 -> constants("E" + names++);
      case 4 -> new Maybe(notMaybe(depth));
      case 5 -> new Items(type(depth, false));
      case 6 -> entries(depth);
      case 7 -> choice("S" + names++, depth);
      default -> struct("R" + names++, depth, random.nextBoolean(), 0, "");
    };
  }

  private RandomType notMaybe(int depth) {
    RandomType type = type(depth, false);
    return type instanceof Maybe maybe ? maybe.content() : type;
  }

  private Entries entries(int depth) {
    return new Entries(
        pick(RandomScalar.ALL, each -> !each.isPrimitive() && !each.source().equals("Object")),
        type(depth, false));
  }

  private Constants constants(String name) {
    declarations.add(
        build ->
            IntStream.rangeClosed(0, build)
                .mapToObj(i -> "C" + i)
                .collect(Collectors.joining(", ", "enum " + name + " {", "}\n")));
    return new Constants(name);
  }

  private Choice choice(String name, int depth) {
    declarations.add(build -> "sealed interface " + name + " {}\n");
    List<Struct> members = new ArrayList<>();
    for (int since = 0; since < BUILDS; since++) {
      members.add(struct("R" + names++, depth, random.nextBoolean(), since, "implements " + name));
    }
    return new Choice(name, members);
  }

  private <T> T pick(List<T> all, Predicate<T> allowed) {
    List<T> some = all.stream().filter(allowed).toList();
    return some.get(random.nextInt(some.size()));
  }
}
