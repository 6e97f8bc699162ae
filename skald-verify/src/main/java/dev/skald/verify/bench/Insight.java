package dev.skald.verify.bench;

import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import dev.skald.verify.http.Pause;
import dev.skald.verify.http.Reader;
import dev.skald.verify.trial.Trial;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What scenarios ask a running cluster, through the operator's routes. */
final class Insight {
  private Insight() {}

  static String journalPath(String type, String key, int limit) {
    return Names.objectPath(type, key) + "/journal?limit=" + limit;
  }

  /** Each node's metrics. */
  static List<String> metrics(Trial trial) {
    Reader admin = trial.cluster().admin();
    return IntStream.range(0, trial.cluster().size())
        .mapToObj(node -> admin.send(node, Call.get("/metrics")).text())
        .toList();
  }

  /** The directory's answer, through a node that is running. Each look takes a while. */
  static JsonNode overview(Trial trial) {
    Pause.seconds(0.25);
    int node = trial.cluster().node(0).running() ? 0 : 1;
    return trial.cluster().admin().send(node, Call.get("/v1/admin/nodes")).json();
  }

  /** Whether any node lists that key among its busiest objects. Metrics give only their types. */
  static boolean namedAsHot(Trial trial, String key) {
    return hotObjects(trial).contains(key + '"');
  }

  static String hotObjects(Trial trial) {
    StringBuilder all = new StringBuilder();
    for (int node = 0; node < trial.cluster().size(); node++) {
      Answer view = trial.cluster().admin().send(node, Call.get("/v1/admin/node"));
      view.json().path("shards").forEach(shard -> all.append(shard.path("hot")));
    }
    return all.toString();
  }

  /** The sagas that a node has started, less those that it has ended. */
  static double openSagas(Trial trial, int node) {
    String metrics = metrics(trial).get(node);
    return sum(metrics, "skald_shard_sagas_started_total")
        - sum(metrics, "skald_shard_sagas_completed_total")
        - sum(metrics, "skald_shard_sagas_compensated_total");
  }

  static double abandonedThreads(Trial trial) {
    return total(metrics(trial), "skald_abandoned_threads_total");
  }

  /** The sum over these nodes' metrics of all that start with that name. */
  static double total(List<String> metrics, String name) {
    return metrics.stream()
        .flatMap(String::lines)
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static double sum(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** An item's available units, or NaN if no node will say. */
  static double available(Trial trial, String item) {
    for (int node = 0; node < trial.cluster().size(); node++) {
      Answer answer = trial.cluster().admin().send(node, Call.get(Names.objectPath("stock", item)));
      if (answer.status() == 200) {
        return answer.json().at("/state/available").asDouble();
      }
    }
    return Double.NaN;
  }

  /** Whether that node is again the leader of every shard that prefers it. */
  static boolean leadsItsShards(Trial trial, int node) {
    String name = trial.cluster().node(node).name();
    List<String> paths =
        IntStream.range(0, 200).mapToObj(key -> "/v1/admin/locate/stock/" + key).toList();
    return trial.cluster().admin().get(paths).stream()
        .map(Answer::json)
        .filter(place -> place.at("/nodes/0").asString(name).equals(name))
        .allMatch(place -> place.path("leader").asString("").equals(name));
  }

  /** For each of {@code count} numbered keys, the number of the node that is meant to lead it. */
  static int[] leaders(Trial trial, String type, IntFunction<String> keys, int from, int count) {
    return locate(trial, type, keys, from, count).stream()
        .mapToInt(place -> numberOf(place.json().at("/nodes/0")))
        .toArray();
  }

  /** By node, the nodes with which it shares a shard, itself included. */
  static List<BitSet> neighbours(Trial trial) {
    List<BitSet> all = Stream.generate(BitSet::new).limit(trial.cluster().size()).toList();
    Answer view = trial.cluster().admin().send(0, Call.get("/v1/admin/cluster"));
    for (JsonNode shard : view.json().path("shards")) {
      for (JsonNode one : shard.path("nodes")) {
        shard.path("nodes").forEach(other -> all.get(numberOf(one)).set(numberOf(other)));
      }
    }
    return all;
  }

  private static int numberOf(JsonNode name) {
    return Integer.parseInt(name.asString().substring(1)) - 1;
  }

  private static List<Answer> locate(
      Trial trial, String type, IntFunction<String> keys, int from, int count) {
    List<String> paths =
        IntStream.range(from, from + count)
            .mapToObj(number -> "/v1/admin/locate/" + type + "/" + keys.apply(number))
            .toList();
    return trial.cluster().admin().get(paths);
  }

  /** Those of {@code count} numbered keys whose shard's leader is, or is not, that node. */
  static int[] ledBy(
      Trial trial,
      int node,
      boolean led,
      String type,
      IntFunction<String> keys,
      int from,
      int count) {
    String name = trial.cluster().node(node).name();
    List<Answer> answers = locate(trial, type, keys, from, count);
    int[] found =
        IntStream.range(0, count)
            .filter(i -> answers.get(i).json().path("leader").asString("").equals(name) == led)
            .map(i -> from + i)
            .toArray();
    if (found.length == 0) {
      throw new IllegalStateException("No key suits " + name + ", such as " + answers.getFirst());
    }
    return found;
  }
}
