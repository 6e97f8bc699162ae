package dev.skald.node;

import dev.skald.api.ObjectType;
import dev.skald.api.Saga;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Directory;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.node.http.Answer;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.monitor.Summary;
import dev.skald.node.monitor.VitalsSampler;
import dev.skald.node.peer.PeerQueries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Shows operators the cluster, by asking nodes for their views. A page asks only a few, and takes
 * the rest from the directory's {@link Summary}.
 */
final class ClusterView {
  /** Questions between nodes. */
  static final String SUMMARY = "summary";

  /** The nodes on a page. Tests lower it, so that a few processes make a large cluster. */
  private static final int PAGE = Integer.getInteger("skald.view.page", 24);

  private static final int MOST_UNWELL_ASKED = 8;

  private final Node node;
  private final NodeViews views;
  private final ClusterMap clusterMap;
  private final VitalsSampler sampler;

  ClusterView(Node node, NodeViews views) {
    this.node = node;
    this.views = views;
    clusterMap = node.host.clusterMap();
    sampler = new VitalsSampler(node.config.node(), node.config.retention().toMillis());
  }

  /** Call it once a second. A cluster that fits on one page needs no vitals. */
  void postVitals() {
    if (members().size() > PAGE) {
      var unused =
          node.host
              .status()
              .thenAcceptAsync(
                  shards -> {
                    var latency = node.metrics.requests().latency();
                    long now = millis();
                    byte[] vitals =
                        sampler.sample(
                            node.healthy(),
                            node.steady(),
                            shards,
                            latency,
                            node.metrics.tallies(),
                            now);
                    node.host.vitals().post(vitals, now);
                  },
                  OffLoop.THREADS);
    }
  }

  /** Answers {@link #SUMMARY}, with nothing unless this node leads the directory. */
  CompletableFuture<byte[]> summarise() {
    return CompletableFuture.supplyAsync(
        () ->
            node.host
                .vitals()
                .all(millis())
                .map(all -> Summary.toJson(names(), clusterMap.topology().shards(), all))
                .orElse(Bytes.EMPTY),
        OffLoop.THREADS);
  }

  /** Of the nodes with these names, or of all if there are none. */
  CompletableFuture<Answer> of(Set<String> names) {
    return CompletableFuture.supplyAsync(
        () -> {
          Set<Integer> asked = new TreeSet<>();
          members().stream()
              .filter(each -> names.isEmpty() || names.contains(each.name()))
              .forEach(each -> asked.add(each.id()));
          return Answer.json(
              ask(asked, s -> names.isEmpty() || s.nodes().stream().anyMatch(asked::contains)));
        },
        OffLoop.THREADS);
  }

  /** A page past the last gives the last, since nodes may have been removed. */
  CompletableFuture<Answer> page(int wanted) {
    return CompletableFuture.supplyAsync(() -> Answer.json(askForPage(wanted)), OffLoop.THREADS);
  }

  private ObjectNode askForPage(int wanted) {
    List<Integer> all = members().stream().map(NodeSpec::id).toList();
    if (all.size() <= PAGE) {
      return ask(Set.copyOf(all), shard -> true);
    }
    int pages = Math.ceilDiv(all.size(), PAGE);
    int page = Math.min(wanted, pages - 1);
    List<Integer> onPage = all.subList(page * PAGE, Math.min(all.size(), (page + 1) * PAGE));
    Optional<JsonNode> summary =
        node.peerQueries
            .ask(node.host.leaderOf(Directory.SHARD), SUMMARY)
            .join()
            .filter(json -> json.length > 0)
            .map(Json::tree);
    Set<Integer> asked = new TreeSet<>(onPage);
    summary.stream()
        .flatMap(known -> known.path("unwell").valueStream())
        .limit(MOST_UNWELL_ASKED)
        .forEach(unwell -> asked.add(unwell.path("node").asInt()));
    ObjectNode view = ask(asked, shard -> onPage.contains(shard.nodes().getFirst()));
    summary.ifPresent(known -> view.set("summary", known));
    return view.put("page", page).put("pages", pages);
  }

  private ObjectNode ask(Set<Integer> asked, Predicate<ShardSpec> listed) {
    Map<Integer, CompletableFuture<Optional<byte[]>>> answers = new TreeMap<>();
    asked.forEach(number -> answers.put(number, node.peerQueries.ask(number, PeerQueries.VIEW)));
    ObjectNode view = Json.mapper().createObjectNode();
    view.put("cluster", node.config.cluster()).put("app", node.app.name());
    view.putPOJO("objects", node.app.objects().stream().map(ObjectType::name).toList());
    view.putPOJO("sagas", node.app.sagas().stream().map(Saga::name).distinct().toList());
    ArrayNode indexes = view.putArray("indexes");
    for (IndexModel index : node.host.catalog().indexes()) {
      indexes
          .addObject()
          .put("type", index.type())
          .put("name", index.name())
          .putPOJO("fields", index.fields());
    }
    ArrayNode shards = view.putArray("shards");
    for (ShardSpec shard : clusterMap.topology().shards().stream().filter(listed).toList()) {
      shards
          .addObject()
          .put("shard", shard.id())
          .putPOJO("nodes", shard.nodes().stream().map(views::name).toList());
    }
    ArrayNode nodes = view.putArray("nodes");
    answers.forEach(
        (number, answer) ->
            nodes.add(answer.join().map(Json::tree).orElseGet(() -> absent(number))));
    return view;
  }

  private JsonNode absent(int number) {
    return views
        .heading(number, false)
        .put("healthy", false)
        .put("steady", false)
        .putPOJO("shards", List.of());
  }

  private Map<Integer, String> names() {
    Map<Integer, String> names = new TreeMap<>();
    members().forEach(each -> names.put(each.id(), each.name()));
    return names;
  }

  private List<NodeSpec> members() {
    return clusterMap.nodes().stream().filter(n -> n.state() != NodeSpec.State.REMOVED).toList();
  }

  /** As the loops count it. */
  private static long millis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }
}
