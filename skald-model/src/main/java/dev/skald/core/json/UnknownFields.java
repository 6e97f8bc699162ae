package dev.skald.core.json;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields of a stored value that this build's records lack, because a newer build added them.
 * They are put back when the value is written again, so that an older build loses none of them.
 *
 * <p>Each record that had such fields is looked for in the new value: first unchanged, where it was
 * or anywhere else; then changed, under the same field or key, or in the same list with the same
 * first field. A record that is not found has been removed, and its fields go with it.
 */
public final class UnknownFields {
  /** The attribute under which a read is given its instance. */
  static final Object ATTRIBUTE = new Object();

  /** Hears of a value's unknown fields, if it has any. */
  public interface Listener {
    void keep(UnknownFields fields);
  }

  private final byte[] stored;
  private final List<JsonPointer> places = new ArrayList<>();

  UnknownFields(byte[] stored) {
    this.stored = stored;
  }

  void add(JsonPointer field) {
    places.add(field);
  }

  /** Gives {@code written}, with the unknown fields put back. */
  public byte[] carryInto(byte[] written) {
    JsonNode before = Json.tree(stored);
    Map<JsonPointer, Map<String, JsonNode>> byRecord = new LinkedHashMap<>();
    for (JsonPointer place : places) {
      String name = place.last().getMatchingProperty();
      JsonNode value = ((ObjectNode) before.at(place.head())).remove(name);
      byRecord.computeIfAbsent(place.head(), record -> new LinkedHashMap<>()).put(name, value);
    }
    JsonNode after = Json.tree(written);
    new Matcher(before, after)
        .successors(byRecord.keySet())
        .forEach((place, successor) -> successor.setAll(byRecord.get(place)));
    return Json.writeExactly(Mappers.STORE.writer(), after);
  }

  /** Finds what has become of records, given a value before and after a turn. */
  private static final class Matcher {
    private final JsonNode before;
    private final JsonNode after;
    private final Map<JsonPointer, ObjectNode> found = new LinkedHashMap<>();
    private final IdentityHashMap<JsonNode, Boolean> taken = new IdentityHashMap<>();
    private final IdentityHashMap<JsonNode, Map<JsonNode, List<JsonNode>>> listsByFirstField =
        new IdentityHashMap<>();

    Matcher(JsonNode before, JsonNode after) {
      this.before = before;
      this.after = after;
    }

    Map<JsonPointer, ObjectNode> successors(Set<JsonPointer> records) {
      for (JsonPointer place : records) {
        if (before.at(place).equals(after.at(place))) {
          pair(place, after.at(place));
        }
      }
      Map<JsonNode, Deque<JsonPointer>> moved = new HashMap<>();
      for (JsonPointer place : records) {
        if (!found.containsKey(place)) {
          moved.computeIfAbsent(before.at(place), value -> new ArrayDeque<>()).add(place);
        }
      }
      findMoved(after, before, moved);
      for (JsonPointer place : records) {
        JsonNode changed = found.containsKey(place) ? null : successor(place);
        if (changed != null && !taken.containsKey(changed) && sameKind(before.at(place), changed)) {
          pair(place, changed);
        }
      }
      return found;
    }

    private void pair(JsonPointer place, JsonNode successor) {
      found.put(place, (ObjectNode) successor);
      taken.put(successor, true);
    }

    /** {@code former} is what stood in {@code node}'s place. */
    private void findMoved(
        JsonNode node, JsonNode former, Map<JsonNode, Deque<JsonPointer>> moved) {
      if (moved.isEmpty() || node.equals(former)) {
        return;
      }
      Deque<JsonPointer> equal =
          node.isObject() && !taken.containsKey(node) ? moved.get(node) : null;
      if (equal != null && !equal.isEmpty()) {
        pair(equal.remove(), node);
      }
      for (Map.Entry<String, JsonNode> field : node.properties()) {
        findMoved(field.getValue(), former.path(field.getKey()), moved);
      }
      for (int i = 0; node.isArray() && i < node.size(); i++) {
        findMoved(node.get(i), former.path(i), moved);
      }
    }

    private @Nullable JsonNode successor(JsonPointer place) {
      if (place.matches()) {
        return after;
      } else if (found.containsKey(place)) {
        return found.get(place);
      }
      JsonNode parent = successor(place.head());
      if (parent == null || !parent.isArray()) {
        return parent == null ? null : parent.get(place.last().getMatchingProperty());
      }
      JsonNode formerList = before.at(place.head());
      JsonNode item = before.at(place);
      List<JsonNode> alike = byFirstField(parent).getOrDefault(firstField(item), List.of());
      alike = alike.stream().filter(other -> !taken.containsKey(other)).toList();
      if (alike.size() == 1) {
        return alike.getFirst();
      }
      JsonNode inItsPlace = parent.path(place.last().getMatchingIndex());
      boolean changedOrReplaced =
          parent.size() == formerList.size()
              && !taken.containsKey(inItsPlace)
              && !byFirstField(formerList).containsKey(firstField(inItsPlace));
      if (alike.size() > 1 || changedOrReplaced) {
        throw new UnreadableException(
            "the item at "
                + place
                + " has fields that this build lacks, and the turn does not show what became of it");
      }
      return null;
    }

    private Map<JsonNode, List<JsonNode>> byFirstField(JsonNode list) {
      return listsByFirstField.computeIfAbsent(
          list,
          unused -> {
            Map<JsonNode, List<JsonNode>> items = new HashMap<>();
            for (JsonNode item : list) {
              items.computeIfAbsent(firstField(item), first -> new ArrayList<>(1)).add(item);
            }
            return items;
          });
    }

    /** Passes over the tag that says which kind of a sealed interface a record is. */
    private static JsonNode firstField(JsonNode item) {
      return item.propertyStream()
          .filter(field -> !isTag(field.getKey()))
          .map(Map.Entry::getValue)
          .findFirst()
          .orElse(item);
    }

    private static boolean sameKind(JsonNode one, JsonNode other) {
      return other.isObject()
          && one.propertyStream()
              .allMatch(
                  field ->
                      isTag(field.getKey())
                          ? field.getValue().equals(other.get(field.getKey()))
                          : other.has(field.getKey()));
    }

    private static boolean isTag(String field) {
      return field.startsWith("@");
    }
  }
}
