package dev.skald.model.deploy;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each object type and saga that a build has, or a cluster has run, how its keys are placed.
 */
public record Placements(SortedMap<String, Boolean> byPrefix) {
  public static Placements of(Collection<String> parts) {
    SortedMap<String, Boolean> byPrefix = new TreeMap<>();
    for (String part : parts) {
      Parts.typeOf(part).ifPresent(type -> byPrefix.put(type, parts.contains(Parts.prefix(type))));
    }
    return new Placements(byPrefix);
  }

  public static Placements read(Input in) {
    SortedMap<String, Boolean> byPrefix = new TreeMap<>();
    for (int left = in.varint(); left > 0; left--) {
      byPrefix.put(in.string(), in.bool());
    }
    return new Placements(byPrefix);
  }

  public Output writeTo(Output out) {
    out.varint(byPrefix.size());
    byPrefix.forEach((type, prefixed) -> out.string(type).bool(prefixed));
    return out;
  }

  /** Adds the types that are new. A type keeps its first placement for ever. */
  public Placements with(Placements later) {
    SortedMap<String, Boolean> all = new TreeMap<>(later.byPrefix);
    all.putAll(byPrefix);
    return new Placements(all);
  }

  /** Throws IllegalStateException if {@code build} would not find what is stored. */
  public void requireKeptBy(Placements build) {
    List<String> moved = changedBy(build);
    if (!moved.isEmpty()) {
      throw new IllegalStateException("This build can't run here. " + String.join(" ", moved));
    }
  }

  /** Why {@code build} would not find what is stored, a sentence each. */
  public List<String> changedBy(Placements build) {
    return build.byPrefix.entrySet().stream()
        .filter(
            type -> !type.getValue().equals(byPrefix.getOrDefault(type.getKey(), type.getValue())))
        .map(type -> explain(type.getKey(), type.getValue()))
        .toList();
  }

  private static String explain(String type, boolean prefixed) {
    return "It places %s by %s, and this cluster by %s, so it would not find what is stored. Keep the placement, or give the type a new name."
        .formatted(type, describe(prefixed), describe(!prefixed));
  }

  private static String describe(boolean prefixed) {
    return prefixed ? "prefix" : "whole key";
  }
}
