package dev.skald.model.catalog;

import dev.skald.model.json.ShownFields;
import dev.skald.model.value.FirstValues;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a shard remembers of one object type from the builds that have led it.
 *
 * @param shapes the ids of its state's shapes, in the order in which they first came
 * @param shown the {@link ShownFields} of the last build that had each. Each has the place in
 *     {@code shapes} of the first.
 * @param firstValues as {@link FirstValues#all} gives them
 */
public record StateHistory(
    List<String> shapes, Map<String, Integer> shown, Map<String, String> firstValues) {
  public static final StateHistory NONE = new StateHistory(List.of(), Map.of(), Map.of());

  public static StateHistory read(Input in) {
    List<String> shapes = in.list(Input::string);
    Map<String, Integer> shown = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      shown.put(in.string(), in.varint());
    }
    Map<String, String> firstValues = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      firstValues.put(in.string(), in.string());
    }
    return new StateHistory(shapes, shown, firstValues);
  }

  public Output writeTo(Output out) {
    out.list(shapes, out::string);
    out.varint(shown.size());
    shown.forEach((path, shape) -> out.string(path).varint(shape));
    out.varint(firstValues.size());
    firstValues.forEach((place, json) -> out.string(place).string(json));
    return out;
  }

  /** Once a build has led whose state has that shape and those {@code fields}, shown or not. */
  StateHistory with(String shape, Map<String, Boolean> fields, FirstValues first) {
    List<String> all = new ArrayList<>(shapes);
    if (!all.contains(shape)) {
      all.add(shape);
    }
    NavigableMap<String, Integer> now = new TreeMap<>(shown);
    new TreeMap<>(fields)
        .forEach(
            (path, isShown) -> {
              if (isShown) {
                now.putIfAbsent(path, all.indexOf(shape));
              } else if (path.endsWith("/")) {
                now.subMap(path, path + Character.MAX_VALUE).clear();
              } else {
                now.remove(path);
              }
            });
    return new StateHistory(all, now, first.all());
  }
}
