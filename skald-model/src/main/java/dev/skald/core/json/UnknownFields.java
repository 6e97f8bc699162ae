package dev.skald.core.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored fields that one turn has read and this build's records lack, because a newer build
 * added them. They are put back with their own record, as {@link Lineage} finds it, or the turn
 * fails with an {@link UnreadableException} and waits for the newer build.
 */
public final class UnknownFields {
  private final Map<Object, Place> places = new HashMap<>();

  /** Null until the turn meets an unknown field, as most turns never do. */
  private @Nullable Lineage lineage;

  /** The values that were read before that. Their records must not pass for new ones. */
  private final List<@Nullable Object> readEarlier = new ArrayList<>(1);

  /** The places whose values had no {@link Seal}. */
  private final Set<Object> unsealed = new HashSet<>(0);

  private final PassedOverFields passedOver = new PassedOverFields();

  /** Any {@code name} will do that tells the state and each entry apart. */
  public Place at(Object name) {
    return new Place(name);
  }

  /** Call it once the turn has written everything, since a record may move between places. */
  public void requireAllKept() {
    if (lineage != null) {
      lineage.requireCertain();
    }
  }

  /**
   * What to store instead of some of the turn's writes, by their identity, since a later one has
   * shown that they gave a record another's fields. The last write is never among them.
   */
  public Map<byte[], byte[]> corrections() {
    return passedOver.takenBack();
  }

  /** Where one value is stored: an object's state, or an entry of one of its collections. */
  public final class Place {
    private final Object name;
    private @Nullable ValueTree read;

    /**
     * Records that did not reach the handler, such as a set's items that this build finds equal.
     */
    private final List<Object> lost = new ArrayList<>(0);

    /** The value that was read, if its unknown fields can't be written back as they were. */
    private @Nullable Object inexact;

    private Place(Object name) {
      this.name = name;
    }

    void readUnsealed() {
      unsealed.add(name);
    }

    /**
     * Whether an earlier format may have left out a field that this build lacks, to stand for null
     * or zero. A seal would tell a newer build that the field was added since.
     */
    boolean mayLackOmittedFields() {
      return unsealed.contains(name);
    }

    /** Notes a value that has no unknown field. */
    public void readWhole(@Nullable Object value) {
      passedOver.read(name, value, Map.of());
      noteWhole(value);
    }

    private void noteWhole(@Nullable Object value) {
      if (lineage == null) {
        readEarlier.add(value);
      } else {
        lineage.read(ValueTree.of(value), Map.of());
      }
    }

    /** Notes a value in which Jackson reported no unknown field. */
    void readSwallowing(Object value, SkippedFields swallowed) {
      if (swallowed.byRecord().isEmpty()) {
        passedOver.read(name, value, swallowed.passedOver());
        noteWhole(value);
      } else {
        read(value, swallowed);
      }
    }

    void read(Object value, SkippedFields skipped) {
      passedOver.read(name, value, skipped.passedOver());
      if (lineage == null) {
        lineage = new Lineage();
        readEarlier.forEach(this::noteWhole);
        readEarlier.clear();
      }
      Place before = places.get(name);
      ValueTree earlier = before == null ? null : before.read;
      read = ValueTree.of(value);
      lineage.readAfter(earlier, read, skipped.byRecord());
      Set<Class<?>> affected = new HashSet<>();
      skipped.byRecord().keySet().forEach(record -> affected.add(record.getClass()));
      for (var records : List.of(skipped.records(), skipped.byRecord().keySet())) {
        for (Object record : records) {
          if (affected.contains(record.getClass()) && !lineage.wasRead(record)) {
            lost.add(record);
          }
        }
      }
      inexact = skipped.hasLostMarks() ? value : null;
      places.put(name, this);
    }

    /** The fields to write with each record in {@code value}, which replaces what was here. */
    Lineage.Bequest replace(@Nullable Object value) {
      Place before = places.get(name);
      if (before != null && !before.lost.isEmpty()) {
        throw Lineage.unsure(before.lost.getFirst(), "one was lost as the value was read");
      }
      if (before != null && before.inexact != null && value != null) {
        throw Lineage.unsure(before.inexact, "a number or a sorted collection would change class");
      }
      return lineage == null
          ? Lineage.Bequest.NOTHING
          : lineage.replace(before == null ? null : before.read, ValueTree.of(value));
    }

    /** As {@link #replace}, for the {@link PassedOverFields}. */
    PassedOverFields.Share passedOverFor(@Nullable Object value) {
      return passedOver.replace(name, value);
    }

    /**
     * Notes what was written with {@code share}, and the same {@code without} its borrowed fields.
     */
    void lent(PassedOverFields.Share share, byte[] written, byte[] without) {
      passedOver.lent(name, share, written, without);
    }

    /** The value here has been removed. */
    public void remove() {
      replace(null);
      places.remove(name);
      passedOver.remove(name);
    }
  }
}
