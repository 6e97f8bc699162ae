package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import tools.jackson.databind.JsonNode;

/** Reads and writes the lists of marks that each shard keeps for sinks, in one history. */
record ShardLists(Transport transport, String history) {

  /** Sets those marks on the shard that holds the hash. The answer has them as stored. */
  Future<JsonNode> write(String list, int hash, Map<String, Mark> marks) {
    return transport.send(call("PUT", list, hash).withBody(Json.write(new SinkMarks(marks))));
  }

  /** The first hash of the next shard. */
  static int endOf(JsonNode answer) {
    return answer.required("end").asInt();
  }

  JsonNode read(String list, int hash) throws ExecutionException, InterruptedException {
    return transport.send(call("GET", list, hash)).get();
  }

  /** Each partition's furthest mark on any shard. */
  Map<String, Mark> highest(String list) throws ExecutionException, InterruptedException {
    Map<String, Mark> highest = new TreeMap<>();
    for (Map<String, Mark> shard : onEachShard(list)) {
      shard.forEach((partition, mark) -> highest.merge(partition, mark, Mark::max));
    }
    return highest;
  }

  /** The offsets that every shard covers, for each partition that all of them have marked. */
  Map<String, Mark> common(String list) throws ExecutionException, InterruptedException {
    List<Map<String, Mark>> shards = onEachShard(list);
    Map<String, Mark> common = new TreeMap<>(shards.getFirst());
    for (Map<String, Mark> shard : shards) {
      common.keySet().retainAll(shard.keySet());
      common.replaceAll((partition, mark) -> mark.overlap(shard.getOrDefault(partition, mark)));
    }
    return common;
  }

  private List<Map<String, Mark>> onEachShard(String list)
      throws ExecutionException, InterruptedException {
    List<Map<String, Mark>> shards = new ArrayList<>();
    for (int hash = 0; hash < Address.HASHES; ) {
      JsonNode answer = read(list, hash);
      shards.add(marksIn(answer));
      hash = endOf(answer);
    }
    return shards;
  }

  static Map<String, Mark> marksIn(JsonNode answer) {
    Map<String, Mark> marks = new HashMap<>();
    answer
        .required("marks")
        .forEachEntry(
            (partition, mark) ->
                marks.put(
                    partition,
                    new Mark(
                        mark.required("from").asLong(),
                        mark.required("offset").asLong(),
                        mark.required("time").asLong())));
    return marks;
  }

  private HttpCall call(String method, String list, int hash) {
    return HttpCall.of(method, "v1", "admin", "sinks", list, "marks", Integer.toString(hash))
        .query("history", history);
  }
}
