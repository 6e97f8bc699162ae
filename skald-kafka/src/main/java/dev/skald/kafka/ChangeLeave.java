package dev.skald.kafka;

import static java.util.stream.Collectors.joining;

import dev.skald.model.wire.SinkMarks.Mark;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The value of {@code skald.allow.change}: {@code OLD:NEW}, and {@code :PARTITION:OFFSET} for each
 * partition. It names where the change is made, since Connect keeps it when the cluster goes back.
 *
 * @param from the digest of the old settings
 * @param offsets by the digests of the partitions' names
 */
record ChangeLeave(String from, String to, Map<String, Long> offsets) {
  private static final ChangeLeave NONE = new ChangeLeave("", "", Map.of());

  static ChangeLeave at(String from, String to, Map<String, Mark> settled) {
    Map<String, Long> offsets = new HashMap<>();
    settled.forEach((partition, mark) -> offsets.put(keyOf(partition), mark.offset()));
    return new ChangeLeave(from, to, offsets);
  }

  /** A text that no task gave allows nothing. */
  static ChangeLeave parse(String text) {
    String[] parts = text.split(":", -1);
    if (parts.length % 2 != 0) {
      return NONE;
    }
    Map<String, Long> offsets = new HashMap<>();
    for (int i = 2; i < parts.length; i += 2) {
      if (!parts[i + 1].matches("\\d{1,18}")) {
        return NONE;
      }
      offsets.put(parts[i], Long.parseLong(parts[i + 1]));
    }
    return new ChangeLeave(parts[0], parts[1], offsets);
  }

  private static String keyOf(String partition) {
    return SinkConfig.digestOf(partition);
  }

  /** Null if the old settings never had that partition. */
  @Nullable Long offsetOf(String partition) {
    return offsets.get(keyOf(partition));
  }

  /** Whether it says where the settings with that digest end. */
  boolean ends(String digest) {
    return from.equals(digest) && !offsets.isEmpty();
  }

  /** Whether the old settings had got further than these marks. */
  boolean isAheadOf(Map<String, Mark> marks) {
    Map<String, Long> reached = at(from, to, marks).offsets;
    return offsets.entrySet().stream()
        .anyMatch(each -> each.getValue() > reached.getOrDefault(each.getKey(), 0L));
  }

  String text() {
    return new TreeMap<>(offsets)
        .entrySet().stream()
            .map(each -> ":" + each.getKey() + ":" + each.getValue())
            .collect(joining("", from + ":" + to, ""));
  }
}
