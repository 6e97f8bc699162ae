package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.skald.model.wire.SinkMarks.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Every change of a sink's settings, oldest first. It gives each record to one set of settings: the
 * old ones of the first change that the record lies before, or else the latest. Its text is the
 * value of {@code skald.allow.change}, since Connect keeps that when the cluster goes back.
 */
record Changes(List<Change> all) {
  static final Changes NONE = new Changes(List.of());

  private static final HexFormat HEX = HexFormat.of();
  private static final int FIELDS = 3;

  /**
   * @param from the digest of the old settings
   * @param moves whether more than the handlers changed, so that a record may reach another object
   * @param ends where the old settings' records end, by their partitions' names
   */
  record Change(String from, String to, boolean moves, Map<String, Mark> ends) {
    private static final Mark NO_RECORDS = new Mark(0, 0);

    Mark endIn(String partition) {
      return ends.getOrDefault(partition, NO_RECORDS);
    }

    /** {@code OLD:NEW:MOVES}, and {@code :PARTITION:OFFSET:TIME} for each partition. */
    private String text() {
      StringBuilder text = new StringBuilder(from + ":" + to + ":" + (moves ? 1 : 0));
      new TreeMap<>(ends)
          .forEach(
              (partition, end) -> {
                String name = HEX.formatHex(partition.getBytes(UTF_8));
                text.append(":" + name + ":" + end.offset() + ":" + end.time());
              });
      return text.toString();
    }

    private static Change parse(String text) {
      String[] parts = text.split(":", -1);
      if (parts.length % FIELDS != 0) {
        throw new IllegalArgumentException(text);
      }
      Map<String, Mark> ends = new HashMap<>();
      for (int i = FIELDS; i < parts.length; i += FIELDS) {
        String partition = new String(HEX.parseHex(parts[i]), UTF_8);
        ends.put(partition, new Mark(Long.parseLong(parts[i + 1]), Long.parseLong(parts[i + 2])));
      }
      return new Change(parts[0], parts[1], parts[2].equals("1"), ends);
    }
  }

  /** A text that no task gave allows nothing. It ends in its stamp, so none is cut short unseen. */
  static Changes parse(String text) {
    List<String> parts = List.of(text.split("::", -1));
    try {
      Changes read =
          new Changes(parts.subList(0, parts.size() - 1).stream().map(Change::parse).toList());
      return read.text().equals(text) ? read : NONE;
    } catch (IllegalArgumentException malformed) {
      return NONE;
    }
  }

  String text() {
    return body() + stamp();
  }

  private String body() {
    return all.stream().map(change -> change.text() + "::").collect(joining());
  }

  /** What a task that knows these changes puts in its keys. It is empty if there are none. */
  String stamp() {
    return all.isEmpty() ? "" : SinkConfig.digestOf(body());
  }

  int size() {
    return all.size();
  }

  Changes first(int count) {
    return new Changes(all.subList(0, count));
  }

  Changes plus(Change change) {
    List<Change> more = new ArrayList<>(all);
    more.add(change);
    return new Changes(more);
  }

  /** Whether these are those changes, and then more. */
  boolean follow(Changes earlier) {
    return size() > earlier.size() && first(earlier.size()).equals(earlier);
  }

  /** The digest of the settings that came after that many changes. There must be some changes. */
  String settingsAfter(int count) {
    return count < size() ? all.get(count).from : all.getLast().to;
  }
}
