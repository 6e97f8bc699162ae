package dev.skald.core.deploy;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The forms of data that a build writes, or that any of a cluster's builds may have written.
 *
 * @param states by object type
 * @param records how many migrations each other stored record has, if it has any
 */
public record Schema(SortedMap<String, State> states, SortedMap<String, Integer> records) {
  /** One object type's state: how many migrations it has, and its fields after the last. */
  public record State(int migrations, SortedSet<String> fields) {
    private State union(State other) {
      if (migrations != other.migrations) {
        return migrations > other.migrations ? this : other;
      }
      SortedSet<String> all = new TreeSet<>(fields);
      all.addAll(other.fields);
      return new State(migrations, all);
    }
  }

  public static Schema empty() {
    return new Schema(new TreeMap<>(), new TreeMap<>());
  }

  /** All that either may have written. */
  public Schema union(Schema other) {
    Schema all = new Schema(new TreeMap<>(states), new TreeMap<>(records));
    other.states.forEach((type, state) -> all.states.merge(type, state, State::union));
    other.records.forEach((name, count) -> all.records.merge(name, count, Math::max));
    return all;
  }

  /** Why {@code build} could not read all that has been written in these forms, a sentence each. */
  public List<String> unreadableBy(Schema build) {
    List<String> reasons = new ArrayList<>();
    states.forEach(
        (type, stored) -> {
          State next = build.states.get(type);
          if (next == null || next.migrations > stored.migrations) {
            return;
          }
          if (next.migrations < stored.migrations) {
            reasons.add(lacksMigration("the state of " + type, stored.migrations));
          } else if (!stored.fields.containsAll(next.fields)
              && !next.fields.containsAll(stored.fields)) {
            reasons.add(
                "It changes the fields of %s from %s to %s without a migration."
                    .formatted(type, stored.fields, next.fields));
          }
        });
    records.forEach(
        (name, count) -> {
          if (build.records.getOrDefault(name, 0) < count) {
            reasons.add(lacksMigration(name, count));
          }
        });
    return reasons;
  }

  private static String lacksMigration(String of, int number) {
    return "It lacks migration " + number + " of " + of + ", which this cluster has run.";
  }
}
