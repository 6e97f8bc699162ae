package dev.skald.model.deploy;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each saga that an operator has routed, the latest version of its plan that may be started.
 */
public record PlanRoutes(SortedMap<String, Integer> versions) {
  public static final PlanRoutes NONE = new PlanRoutes(new TreeMap<>());

  /** The body of a request for a route. */
  public record Target(int plan) {}

  public PlanRoutes {
    versions = Collections.unmodifiableSortedMap(versions);
  }

  static PlanRoutes read(Input in) {
    SortedMap<String, Integer> versions = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      versions.put(in.string(), in.varint());
    }
    return new PlanRoutes(versions);
  }

  Output writeTo(Output out) {
    out.varint(versions.size());
    versions.forEach((saga, version) -> out.string(saga).varint(version));
    return out;
  }

  /** The version to start in place of {@code wanted}. */
  public int versionFor(String saga, int wanted) {
    Integer routed = versions.isEmpty() ? null : versions.get(saga);
    return routed == null ? wanted : Math.min(routed, wanted);
  }

  public PlanRoutes with(String saga, int version) {
    SortedMap<String, Integer> changed = new TreeMap<>(versions);
    changed.put(saga, version);
    return new PlanRoutes(changed);
  }

  public PlanRoutes without(String saga) {
    SortedMap<String, Integer> changed = new TreeMap<>(versions);
    changed.remove(saga);
    return new PlanRoutes(changed);
  }

  /** A sentence for each route that the build could not follow. */
  public List<String> lackedBy(Manifest build) {
    return versions.entrySet().stream()
        .filter(route -> !Parts.hasPlan(build.parts(), route.getKey(), route.getValue()))
        .map(
            route ->
                "It lacks plan %d of %s, to which new sagas are routed. First run skald route %2$s --clear."
                    .formatted(route.getValue(), route.getKey()))
        .toList();
  }
}
