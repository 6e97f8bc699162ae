package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Struct;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What each field of an initial state was when a shard first met it. A stored state that lacks the
 * field gets that at every read, so it must not follow a setting or the clock.
 *
 * <p>A place is the state's version, and then the names that lead to the field.
 */
public final class FirstValues {
  /** Comes before each name in a place. No name has it, as names are spelt in JSON. */
  private static final char STEP = '\n';

  private interface Visitor {
    /** It may add to the members of a record. */
    void visit(Struct record, String place, List<Member> members);
  }

  private final ValueCodec codec;

  /** The stored JSON at each place. */
  private final SortedMap<String, String> all = new TreeMap<>();

  /** Those to which this build would give something else. */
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
      }
    }
    earlier.forEach(
        (place, first) -> {
          if (!all.containsKey(place) && has(place)) {
            all.put(place, first); // A setting may have emptied that part of the initial state.
            differing.put(place, first);
          }
        });
  }

  private boolean has(String place) {
    List<String> steps = List.of(place.split(String.valueOf(STEP), -1));
    int version = Integer.parseInt(steps.getFirst());
    return version <= codec.migrations().size()
        && has(codec.codecOf(version).model(), steps.subList(1, steps.size()));
  }

  private static boolean has(@Nullable StoredType type, List<String> steps) {
    if (type == null || steps.isEmpty()) {
      return type != null;
    }
    List<String> rest = steps.subList(1, steps.size());
    return switch (type) {
      case Maybe maybe -> has(maybe.content(), steps);
      case Converted converted -> has(converted.stored(), steps);
      case Choice choice -> has(choice.members().get(steps.getFirst()), rest);
      case Mapping map -> has(map.value(), rest);
      case Struct record ->
          record.fields().stream()
              .anyMatch(field -> headOf(field).equals(steps.getFirst()) && has(field.type(), rest));
      default -> false;
    };
  }

  private static String headOf(Field field) {
    return new String(ValueWriter.quoted("", field.name(), ":"), UTF_8);
  }

  private void note(Struct record, String at, List<Member> members, Map<String, String> earlier) {
    for (Field field : record.fields()) {
      Member own = requireNonNull(Member.named(field.name(), members));
      String place = at + STEP + own.head();
      String first = earlier.get(place);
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
      if (first != null) {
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
