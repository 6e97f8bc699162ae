package dev.skald.model.catalog;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Numbers all that an application's metrics time, so that a loop can count by position. Only
 * declared names appear, and the versions of a plan share the measures of steps with one name.
 */
public final class Measures {
  /** What is timed, and how it can end. */
  public enum Kind {
    SAGA,
    STEP,
    ATTEMPT;

    private List<String> outcomes() {
      return switch (this) {
        case SAGA -> List.of("completed", "compensated");
        case STEP -> Stream.of(Outcome.values()).map(Outcome::label).toList();
        case ATTEMPT -> STEP.outcomes().subList(0, Outcome.FAILED.ordinal() + 1);
      };
    }
  }

  /** What became of a step's work. An attempt has only the first three. */
  public enum Outcome {
    APPLIED,
    REFUSED,
    FAILED,
    UNDONE,
    DROPPED;

    private String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One histogram.
   *
   * @param owner a saga's type, or a service
   * @param step empty unless it is of a step
   */
  public record Measure(Kind kind, String owner, String step, String outcome) {}

  private final Map<Measure, Integer> positions = new LinkedHashMap<>();

  Measures() {}

  /** Gives the position of the first outcome, which the others follow. */
  int add(Kind kind, String owner, String step) {
    List<Integer> added = new ArrayList<>();
    for (String outcome : kind.outcomes()) {
      added.add(
          positions.computeIfAbsent(
              new Measure(kind, owner, step, outcome), unused -> positions.size()));
    }
    return added.getFirst();
  }

  /** In order of position. */
  List<Measure> all() {
    return List.copyOf(positions.keySet());
  }
}
