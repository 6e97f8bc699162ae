package dev.skald.core.json;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Follows the records that a turn has read into the values that it writes, for the sake of their
 * {@link UnknownFields}. It never goes by what records look like.
 *
 * <p>An instance that was read is the same record wherever it is put. A new instance is a changed
 * record if it takes that record's place: its field, its key or, in a list, its identifier. A
 * record with neither has been removed, unless a new instance elsewhere could be it.
 */
@SuppressWarnings({"IdentityHashMapUsage", "ReferenceEquality"}) // Identity is meant throughout.
final class Lineage {
  /**
   * What to write with one value.
   *
   * @param fields by the identity of the record that gets them
   * @param heirs how many records get any, counting an instance each time that it occurs
   */
  record Bequest(Map<Object, Map<String, TokenBuffer>> fields, int heirs) {
    static final Bequest NOTHING = new Bequest(Map.of(), 0);

    /** With {@code more} as well. Each record that gets only those counts once. */
    Bequest and(Map<Object, Map<String, TokenBuffer>> more) {
      Map<Object, Map<String, TokenBuffer>> all = new IdentityHashMap<>(fields);
      int count = heirs;
      for (Map.Entry<Object, Map<String, TokenBuffer>> extra : more.entrySet()) {
        if (extra.getValue() != null) {
          Map<String, TokenBuffer> both = new LinkedHashMap<>(extra.getValue());
          Map<String, TokenBuffer> own = all.put(extra.getKey(), both);
          if (own == null) {
            count++;
          } else {
            both.putAll(own);
          }
        }
      }
      return new Bequest(all, count);
    }
  }

  private final Map<Object, ValueTree> read = new IdentityHashMap<>();
  private final Map<Object, Map<String, TokenBuffer>> unknown = new IdentityHashMap<>();

  private final Set<ValueTree> replaced = Collections.newSetFromMap(new IdentityHashMap<>());

  /** For each instance from a repeated read of a stored record, the instance from the first. */
  private final Map<Object, Object> firstCopies = new IdentityHashMap<>(0);

  // What has become of the records that were read. The sets hold first copies.
  private final List<Object> overwritten = new ArrayList<>();
  private final Set<Object> reused = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Object> changed = Collections.newSetFromMap(new IdentityHashMap<>());

  /** For each new instance that has taken a record's place, that record. */
  private final Map<Object, Object> predecessors = new IdentityHashMap<>();

  /** The classes of which the turn has written new instances. */
  private final Set<Class<?>> instantiated = new HashSet<>();

  void read(@Nullable ValueTree value, Map<Object, Map<String, TokenBuffer>> fields) {
    if (value != null) {
      value.forEachRecord(record -> read.putIfAbsent(record.value(), record));
    }
    unknown.putAll(fields);
  }

  /** As {@link #read}, from a place whose latest read, if any, gave {@code earlier}. */
  void readAfter(
      @Nullable ValueTree earlier,
      @Nullable ValueTree value,
      Map<Object, Map<String, TokenBuffer>> fields) {
    if (value != null && !replaced.contains(earlier)) {
      pairCopies(earlier, value);
    }
    read(value, fields);
  }

  private void pairCopies(@Nullable ValueTree earlier, ValueTree copy) {
    if (earlier == null || earlier.value().getClass() != copy.value().getClass()) {
      return;
    }
    if (copy.kind() == ValueTree.Kind.RECORD && !wasRead(copy.value())) {
      firstCopies.put(copy.value(), firstCopyOf(earlier.value()));
    }
    // Items that are hashed by identity come in another order each time.
    boolean hashed = copy.value() instanceof Set<?> && !(copy.value() instanceof SequencedSet<?>);
    for (Map.Entry<@Nullable Object, ValueTree> part : copy.parts().entrySet()) {
      ValueTree before = earlier.parts().get(part.getKey());
      if (before != null && (!hashed || before.value().equals(part.getValue().value()))) {
        pairCopies(before, part.getValue());
      }
    }
  }

  private Object firstCopyOf(Object record) {
    return firstCopies.getOrDefault(record, record);
  }

  boolean wasRead(Object record) {
    return read.containsKey(record);
  }

  /** Whether the turn has written an instance that it read of that record. */
  boolean wasReused(Object record) {
    return reused.contains(firstCopyOf(record));
  }

  private boolean wasChanged(Object record) {
    return changed.contains(firstCopyOf(record));
  }

  /** The record whose place a new instance last took, if any. */
  @Nullable Object predecessorOf(Object record) {
    return predecessors.get(record);
  }

  Bequest replace(@Nullable ValueTree before, @Nullable ValueTree after) {
    if (before != null && replaced.add(before)) {
      before.forEachRecord(record -> overwritten.add(record.value()));
    }
    Map<Object, Map<String, TokenBuffer>> fields = new IdentityHashMap<>();
    return after == null ? Bequest.NOTHING : new Bequest(fields, follow(before, after, fields));
  }

  /** As {@link #replace}, but in doubt only the very instances that were read keep their fields. */
  Map<Object, Map<String, TokenBuffer>> replaceWhereCertain(
      @Nullable ValueTree before, @Nullable ValueTree after) {
    try {
      Bequest bequest = replace(before, after);
      if (unknown.keySet().stream().noneMatch(r -> wasChanged(r) && wasReused(r))) {
        return bequest.heirs() == 0 ? Map.of() : bequest.fields();
      }
      return unknown;
    } catch (UnreadableException unsure) {
      return unknown;
    }
  }

  /** {@code former} stood in {@code node}'s place. Returns how many records get fields. */
  private int follow(
      @Nullable ValueTree former, ValueTree node, Map<Object, Map<String, TokenBuffer>> fields) {
    ValueTree origin = former != null && former.kind() == node.kind() ? former : null;
    int heirs = 0;
    if (node.kind() == ValueTree.Kind.RECORD) {
      origin = originOf(node.value(), origin);
      Map<String, TokenBuffer> own = origin == null ? null : unknown.get(origin.value());
      if (fields.containsKey(node.value()) && fields.get(node.value()) != own) {
        throw unsure(node.value(), "one instance has taken the place of several");
      }
      fields.put(node.value(), own);
      heirs += own == null ? 0 : 1;
    }
    Map<@Nullable Object, ValueTree> formerParts =
        origin == null
            ? Collections.emptyMap()
            : node.kind() == ValueTree.Kind.LIST ? changedItems(origin, node) : origin.parts();
    for (Map.Entry<@Nullable Object, ValueTree> part : node.parts().entrySet()) {
      heirs += follow(formerParts.get(part.getKey()), part.getValue(), fields);
    }
    return heirs;
  }

  private @Nullable ValueTree originOf(Object record, @Nullable ValueTree former) {
    if (wasRead(record)) {
      reused.add(firstCopyOf(record));
      return read.get(record);
    }
    instantiated.add(record.getClass());
    if (former == null || former.value().getClass() != record.getClass()) {
      return null;
    }
    changed.add(firstCopyOf(former.value()));
    predecessors.put(record, former.value());
    return former;
  }

  /**
   * Pairs a list's new instances, by their index, with the items that have left it. They must agree
   * in order and in their identifiers, and no other item may share one, before or after.
   */
  private Map<@Nullable Object, ValueTree> changedItems(ValueTree before, ValueTree after) {
    Set<Object> staying = Collections.newSetFromMap(new IdentityHashMap<>());
    after.parts().values().forEach(item -> staying.add(firstCopyOf(item.value())));
    Iterator<ValueTree> left =
        before.parts().values().stream()
            .filter(item -> !staying.contains(firstCopyOf(item.value())))
            .iterator();
    Map<Object, Integer> usesBefore = countIdentifiers(before);
    Map<Object, Integer> usesAfter = countIdentifiers(after);
    Map<@Nullable Object, ValueTree> pairs = new HashMap<>();
    for (Map.Entry<@Nullable Object, ValueTree> item : after.parts().entrySet()) {
      if (!wasRead(item.getValue().value()) && left.hasNext()) {
        ValueTree former = left.next();
        Object id = identifier(former);
        if (id != null
            && id.equals(identifier(item.getValue()))
            && usesBefore.getOrDefault(id, 0) == 1
            && usesAfter.getOrDefault(id, 0) == 1) {
          pairs.put(item.getKey(), former);
        }
      }
    }
    return pairs;
  }

  private static Map<Object, Integer> countIdentifiers(ValueTree list) {
    Map<Object, Integer> uses = new HashMap<>();
    for (ValueTree item : list.parts().values()) {
      uses.merge(identifier(item), 1, Integer::sum);
    }
    return uses;
  }

  /** A record's first field, unless that could only be a status or a kind. */
  private static @Nullable Object identifier(ValueTree item) {
    List<Field> fields =
        item.kind() == ValueTree.Kind.RECORD ? Fields.stored(item.value().getClass()) : List.of();
    Object first = fields.isEmpty() ? null : Fields.get(fields.getFirst(), item.value());
    return first instanceof Enum<?> || first instanceof Boolean ? null : first;
  }

  /** Fails if the turn's writes, taken together, leave the fate of any unknown field open. */
  void requireCertain() {
    for (Object record : overwritten) {
      if (!unknown.containsKey(record)) {
        continue;
      }
      if (wasChanged(record) && wasReused(record)) {
        throw unsure(record, "one has moved while another has taken its place");
      }
      if (!wasChanged(record) && !wasReused(record) && instantiated.contains(record.getClass())) {
        throw unsure(record, "the turn does not show whether one was changed or removed");
      }
    }
  }

  static UnreadableException unsure(Object record, String why) {
    return new UnreadableException(
        "a stored %s has fields that this build lacks, and %s; deploy the build that has them, or remove them with a migration"
            .formatted(record.getClass().getSimpleName(), why));
  }
}
