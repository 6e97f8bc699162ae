package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What each field was in the first initial state that a shard met with that field. A stored state
 * that lacks the field gets that at every read, so it must not follow a setting or the clock. Where
 * that initial state had no such record, the field has only what its type gives it.
 *
 * <p>A place is the state's version, and then the names that lead to the field. Its path is the
 * same, but with any key for a map's, and with a recursive type entered once.
 */
public final class FirstValues {
  /** Comes before each name in a place. No name has it, as names are spelt in JSON. */
  private static final char STEP = '\n';

  private static final String ANY_KEY = "*";

  /** Comes before the path of a field whose values have been taken. No place begins with it. */
  private static final String TAKEN = "=";

  /** In place of JSON. */
  private static final String NO_VALUE = "";

  private interface Visitor {
    /** It may add to the members of a record. */
    void visit(Struct record, String place, List<Member> members);
  }

  private final ValueCodec codec;

  /** The stored JSON at each place, and no value for each path that has been taken. */
  private final SortedMap<String, String> all = new TreeMap<>();

  /** The places to which this build would give something else. */
  private final Map<String, String> differing = new HashMap<>();

  private volatile @Nullable ValueCodec forOldStates;

  /** Keeps the {@code earlier} values for the places that this build's types have. */
  public FirstValues(ValueCodec codec, Map<String, String> earlier) {
    this.codec = codec;
    for (int version = 0; version <= codec.migrations().size(); version++) {
      ValueCodec then = codec.codecOf(version);
      if (then.initial() != null) {
        String initial = textOf(then.write(then.initial()));
        walk(
            then.model(),
            initial,
            String.valueOf(version),
            (record, place, members) -> note(record, place, members, earlier));
        take(then.model(), String.valueOf(version), new HashSet<>());
      }
    }
    earlier.forEach(
        (place, first) -> {
          if (!place.startsWith(TAKEN) && !all.containsKey(place) && pathOf(place) != null) {
            all.put(place, first); // A setting may have emptied that part of the initial state.
            differing.put(place, first);
          }
        });
  }

  /** Marks the fields inside that type, other than those which have their value in the code. */
  private void take(StoredType given, String path, Set<StoredType> entered) {
    StoredType type = contentOf(given);
    if (entered.add(type)) {
      if (type instanceof Struct record) {
        record.fields().stream()
            .filter(field -> field.added() == null)
            .forEach(field -> all.put(TAKEN + path + STEP + headOf(field), NO_VALUE));
      }
      partsOf(type).forEach((name, part) -> take(part, path + STEP + name, entered));
      entered.remove(type);
    }
  }

  /** Null if this build's types lack that place. */
  private @Nullable String pathOf(String place) {
    List<String> steps = List.of(place.split(String.valueOf(STEP), -1));
    String path = steps.getFirst();
    int version = Integer.parseInt(path);
    if (version > codec.migrations().size()) {
      return null;
    }
    StoredType type = codec.codecOf(version).model();
    Map<StoredType, String> entered = new HashMap<>();
    for (String step : steps.subList(1, steps.size())) {
      type = contentOf(type);
      String holder = entered.getOrDefault(type, path);
      entered.values().removeIf(inner -> inner.length() > holder.length());
      entered.put(type, holder);
      String name = type instanceof Mapping ? ANY_KEY : step;
      path = holder + STEP + name;
      type = partsOf(type).get(name);
      if (type == null) {
        return null;
      }
    }
    return path;
  }

  private static StoredType contentOf(StoredType type) {
    return switch (type) {
      case Maybe maybe -> contentOf(maybe.content());
      case Converted converted -> contentOf(converted.stored());
      default -> type;
    };
  }

  /** By their names in a path. */
  private static Map<String, StoredType> partsOf(StoredType type) {
    return switch (type) {
      case Choice choice -> choice.members();
      case Mapping map -> Map.of(ANY_KEY, map.value());
      case Struct record ->
          record.fields().stream().collect(toMap(FirstValues::headOf, Field::type));
      default -> Map.of();
    };
  }

  private static String headOf(Field field) {
    return new String(ValueWriter.quoted("", field.name(), ":"), UTF_8);
  }

  private void note(Struct record, String at, List<Member> members, Map<String, String> earlier) {
    for (Field field : record.fields()) {
      Member own = requireNonNull(Member.named(field.name(), members));
      String place = at + STEP + own.head();
      String path = requireNonNull(pathOf(place));
      boolean taken = earlier.containsKey(TAKEN + path);
      String first = earlier.get(place);
      if (first == null && taken && !path.equals(place)) {
        // Such places have no end, so none is kept.
        if (field.added() == null) {
          differing.put(place, emptyOf(field));
        }
        continue;
      } else if (first == null && taken && !emptyOf(field).equals(NO_VALUE)) {
        first = emptyOf(field);
      }
      if (first == null && field.added() == null) {
        all.put(place, own.value());
      } else if (first != null) {
        all.put(place, first);
        if (field.added() != null || !first.equals(own.value())) {
          differing.put(place, first);
        }
      }
    }
  }

  /** What {@link AbsentFields} gives to that field where the initial state has no such record. */
  private static String emptyOf(Field field) {
    if (field.nullable()) {
      return "null";
    }
    return switch (field.type()) {
      case Maybe maybe -> "null";
      case Sequence items -> "[]";
      case Mapping map -> map.hasTextKeys() ? "{}" : "[]";
      default -> field.type().type() == byte[].class ? "\"\"" : NO_VALUE;
    };
  }

  public SortedMap<String, String> all() {
    return all;
  }

  /** That version's initial state as it is stored, but with the first values. */
  public byte[] initial(int version) {
    ValueCodec then = codec.codecOf(version);
    String own = textOf(then.write(requireNonNull(then.initial())));
    return stored(version, walk(then.model(), own, String.valueOf(version), this::putFirst));
  }

  private void putFirst(Struct record, String place, List<Member> members) {
    for (Field field : record.fields()) {
      String head = headOf(field);
      String first = all.get(place + STEP + head);
      if (first != null) {
        members.removeIf(member -> member.name().equals(field.name()));
        members.add(new Member(field.name(), head, first));
      }
    }
  }

  public boolean anyDiffer() {
    return !differing.isEmpty();
  }

  /** A stored state, with those of the fields that it lacks which this build would get wrong. */
  public byte[] complete(byte[] stored) {
    if (differing.isEmpty()
        || !Stored.isVersioned(stored)
        || Stored.version(stored, 0) > codec.migrations().size()) {
      return stored;
    }
    int version = Stored.version(stored, 0);
    String whole =
        walk(codec.codecOf(version).model(), textOf(stored), String.valueOf(version), this::fill);
    return stored(version, whole);
  }

  private static byte[] stored(int version, String json) {
    return Stored.header(new Output(json.length() + 64), version)
        .raw(json.getBytes(UTF_8))
        .toBytes();
  }

  /**
   * An early release left out fields that it knew, so its JSON can't be completed. This runs the
   * application's code.
   */
  ValueCodec codecForOldStates() {
    ValueCodec made = forOldStates;
    if (made == null) {
      made = codec.beginningWith(this);
      forOldStates = made;
    }
    return made;
  }

  private void fill(Struct record, String place, List<Member> members) {
    List<Field> absent =
        record.fields().stream()
            .filter(field -> Member.named(field.name(), members) == null)
            .toList();
    int tags = Member.tagIn(members).isEmpty() ? 0 : 1;
    if (members.size() - tags + absent.size() > record.fields().size()) {
      return; // It has an unknown field too, and the reader must see what may be a rename.
    }
    for (Field field : absent) {
      String head = headOf(field);
      String first = differing.get(place + STEP + head);
      if (NO_VALUE.equals(first)) {
        throw new UnreadableException(AbsentFields.noValue(field).sentence());
      } else if (first != null) {
        members.add(new Member(field.name(), head, first));
      }
    }
  }

  private static String textOf(byte[] stored) {
    return new String(stored, Stored.HEADER, stored.length - Stored.HEADER, UTF_8);
  }

  /** Visits the records for which the reader consults an initial state, and gives the new JSON. */
  private static String walk(StoredType type, String json, String place, Visitor visitor) {
    String marks = Member.marksOf(json);
    if (!json.startsWith("{", marks.length())) {
      return json;
    }
    return switch (type) {
      case Maybe maybe -> walk(maybe.content(), json, place, visitor);
      case Converted converted -> walk(converted.stored(), json, place, visitor);
      case Choice choice -> {
        String tag = Member.tagIn(Member.ofObject(json));
        yield choice.members().get(tag) instanceof Struct member
            ? walk(member, json, place + STEP + tag, visitor)
            : json;
      }
      case Struct record -> {
        List<Member> members = new ArrayList<>(Member.ofObject(json));
        visitor.visit(record, place, members);
        for (Field field : record.fields()) {
          members.replaceAll(
              each ->
                  each.name().equals(field.name())
                      ? walk(field.type(), each, place, visitor)
                      : each);
        }
        yield marks + Member.object(members);
      }
      case Mapping map ->
          marks
              + Member.object(
                  Member.ofObject(json).stream()
                      .map(entry -> walk(map.value(), entry, place, visitor))
                      .toList());
      default -> json;
    };
  }

  private static Member walk(StoredType type, Member member, String holder, Visitor visitor) {
    return member.with(walk(type, member.value(), holder + STEP + member.head(), visitor));
  }
}
