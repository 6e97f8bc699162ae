package dev.skald.core.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.TokenBuffer;

/**
 * The stored fields that the application's own readers seem to have passed over in one turn. Such a
 * reader may as well have converted or retired them, and then no newer build will come. So unlike
 * {@link UnknownFields} they never fail a turn: where they can't be kept, they are dropped.
 */
final class PassedOverFields {
  private final Map<Object, ValueTree> byPlace = new HashMap<>();

  /** Null until the turn meets such a field. */
  private @Nullable Lineage lineage;

  private final List<@Nullable Object> readEarlier = new ArrayList<>(1);

  void read(Object place, @Nullable Object value, Map<Object, Map<String, TokenBuffer>> fields) {
    if (lineage == null && fields.isEmpty()) {
      readEarlier.add(value);
      return;
    }
    if (lineage == null) {
      lineage = new Lineage();
      for (Object earlier : readEarlier) {
        lineage.read(ValueTree.of(earlier), Map.of());
      }
    }
    ValueTree tree = ValueTree.of(value);
    lineage.read(tree, fields);
    if (tree != null) {
      byPlace.put(place, tree);
    }
  }

  /** The fields to write with {@code value}, by the identity of the record that gets them. */
  Map<Object, Map<String, TokenBuffer>> replace(Object place, @Nullable Object value) {
    return lineage == null
        ? Map.of()
        : lineage.replaceWhereCertain(byPlace.get(place), ValueTree.of(value));
  }

  void remove(Object place) {
    byPlace.remove(place);
  }
}
