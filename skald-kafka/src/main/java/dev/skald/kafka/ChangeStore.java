package dev.skald.kafka;

import dev.skald.kafka.Changes.Change;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a sink's {@link Changes} on every shard, so that no partial loss takes them. A shard also
 * holds their stamp as a fence, and turns away the records of any task that has another.
 */
record ChangeStore(SinkConfig config, SinkNotes notes, ShardLists shards) {
  private static final String FENCED = "changed";
  private static final String NONE = "none";
  private static final int STAMP_DIGITS = 12;

  /** The changes that have been granted, by the directory's note. */
  Changes granted() throws ExecutionException, InterruptedException {
    String stamp = notes.changes().read(NONE);
    return SinkConfig.isDigest(stamp) ? read(0, stamp) : Changes.NONE;
  }

  void grant(Changes changes) throws ExecutionException, InterruptedException {
    notes.changes().keep(changes.size() == 0 ? NONE : changes.stamp());
  }

  /** Those changes, or more if some shard knows more. */
  Changes longest(Changes known) throws ExecutionException, InterruptedException {
    Changes longest = known;
    for (int hash = 0; hash < Address.HASHES; ) {
      JsonNode fence = shards.read(fenceList(), hash);
      String stamp = stampIn(fence);
      if (!stamp.isEmpty() && !stamp.equals(longest.stamp())) {
        Changes found = read(hash, stamp);
        longest = found.follow(longest) ? found : longest;
      }
      hash = ShardLists.endOf(fence);
    }
    return longest;
  }

  /** Whether any shard may have a fence. A sink that was never changed needs no format 7. */
  boolean isFenced() throws ExecutionException, InterruptedException {
    return notes.fenced().read(NONE).equals(FENCED);
  }

  /** Once this returns, no shard applies a record from a task that knows other changes. */
  void fence(Changes changes) throws ExecutionException, InterruptedException {
    notes.fenced().keep(FENCED);
    String stamp = changes.stamp();
    Mark value = new Mark(HexFormat.fromHexDigitsToLong(stamp), 0);
    for (int hash = 0; hash < Address.HASHES; ) {
      JsonNode answer = shards.read(fenceList(), hash);
      if (!stampIn(answer).equals(stamp)) {
        for (int i = 0; i < changes.size(); i++) {
          shards.write(listOf(stamp), hash, entriesOf(i, changes.all().get(i))).get();
        }
        answer = shards.write(fenceList(), hash, Map.of(SinkMarks.STAMP, value)).get();
      }
      hash = ShardLists.endOf(answer); // The write's, since the shard may just have been split.
    }
  }

  private static String stampIn(JsonNode fence) {
    Mark mark = ShardLists.marksIn(fence).get(SinkMarks.STAMP);
    return mark == null || mark.offset() == 0
        ? ""
        : HexFormat.of().toHexDigits(mark.offset(), STAMP_DIGITS);
  }

  /** Each is named {@code NUMBER OLD NEW MOVES PARTITION}. One names no partition. */
  private static Map<String, Mark> entriesOf(int number, Change change) {
    String head = number + " " + change.from() + " " + change.to() + " " + change.moves() + " ";
    Map<String, Mark> entries = new HashMap<>(Map.of(head, new Mark(0, 0)));
    change.ends().forEach((partition, end) -> entries.put(head + partition, end));
    return entries;
  }

  private Changes read(int hash, String stamp) throws ExecutionException, InterruptedException {
    Map<Integer, Change> changes = new TreeMap<>();
    for (var entry : ShardLists.marksIn(shards.read(listOf(stamp), hash)).entrySet()) {
      String[] name = entry.getKey().split(" ", -1);
      Change change =
          changes.computeIfAbsent(
              Integer.valueOf(name[0]),
              unused ->
                  new Change(name[1], name[2], Boolean.parseBoolean(name[3]), new HashMap<>()));
      if (!name[4].isEmpty()) {
        change.ends().put(name[4], entry.getValue());
      }
    }
    return new Changes(changes.values().stream().toList());
  }

  private String fenceList() {
    return SinkMarks.ofFence(config.nameHash());
  }

  private String listOf(String stamp) {
    return "changes-" + config.nameHash() + "-" + stamp;
  }
}
