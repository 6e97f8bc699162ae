package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.api.ObjectType;
import dev.skald.api.Saga;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.host.CutReader;
import dev.skald.core.json.Json;
import dev.skald.core.model.Address;
import dev.skald.core.openapi.OpenApi;
import dev.skald.core.shard.ShardStatus;
import dev.skald.core.wire.Bytes;
import dev.skald.node.api.Views;
import dev.skald.node.backup.Backups;
import dev.skald.node.config.NodeConfig.Member;
import dev.skald.node.http.Answer;
import dev.skald.node.loop.OffLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What a node tells operators of itself and of its cluster. It is put together off the loops. */
final class NodeViews implements Views {
  /** A question between nodes. */
  private static final String VIEW = "view";

  private final Node node;
  private final int self;
  private final ClusterMap clusterMap;
  private final LostNodes lostNodes;
  private volatile byte @Nullable [] openApi;

  NodeViews(Node node) {
    this.node = node;
    self = node.config.node();
    clusterMap = node.host.clusterMap();
    lostNodes = new LostNodes(node, this::name);
  }

  CompletableFuture<byte[]> answer(String question) {
    if (Founding.owns(question)) {
      return node.founding.answer(question);
    }
    if (Backups.owns(question)) {
      return node.backups.answer(question);
    }
    if (LostNodes.owns(question)) {
      return lostNodes.answer(question);
    }
    return question.equals(VIEW) ? node().thenApply(Answer::body) : completedFuture(Bytes.EMPTY);
  }

  @Override
  public boolean healthy() {
    return node.healthy();
  }

  @Override
  public String whyUnhealthy() {
    if (!node.guard.clients().readable()) {
      return "This node can't read its file of client tokens";
    }
    if (!node.host.unrelatedPeers().isEmpty()) {
      return "This node's history is unrelated to that of a peer. See: skald status";
    }
    return node.founding.waiting()
        ? node.founding.advice()
        : "This node is catching up, cut off, slow or stopping, or can't write to its disk";
  }

  @Override
  public CompletableFuture<Answer> found(String volumes) {
    return node.founding.found(volumes);
  }

  @Override
  public boolean steady() {
    return node.steady();
  }

  @Override
  public boolean alive() {
    return node.host.health().alive();
  }

  @Override
  public boolean safeToStop() {
    return node.host.health().safeToStop();
  }

  @Override
  public CompletableFuture<Answer> openApi() {
    return CompletableFuture.supplyAsync(
        () -> {
          byte[] known = openApi;
          if (known == null) {
            openApi = known = OpenApi.of(node.app);
          }
          return new Answer(200, known, Map.of());
        },
        OffLoop.THREADS);
  }

  @Override
  public CompletableFuture<Answer> node() {
    return fromStatus(
        shards -> {
          var latency = node.metrics.requests().latency();
          ObjectNode view = heading(self, true).put("healthy", healthy()).put("steady", steady());
          view.put("cluster", node.config.cluster());
          view.put("retentionMillis", node.config.retention().toMillis());
          view.putPOJO("keys", clusterMap.agreement().keys());
          view.put("history", clusterMap.history().toString());
          view.putPOJO("unrelated", node.host.unrelatedPeers().stream().map(this::name).toList());
          view.put("slow", node.host.health().slow()).put("safeToStop", safeToStop());
          view.put("outdated", clusterMap.agreement().outdated().contains(self));
          Runtime runtime = Runtime.getRuntime();
          Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
          view.putObject("stats")
              .put("time", System.currentTimeMillis())
              .put("uptimeMillis", ManagementFactory.getRuntimeMXBean().getUptime())
              .put("loops", node.config.loops())
              .put("cpuMillis", cpu.toMillis())
              .put("heapBytes", runtime.totalMemory() - runtime.freeMemory())
              .put("maxHeapBytes", runtime.maxMemory())
              .put("connections", node.server.connections())
              .put("requests", latency.count())
              .put("abandonedThreads", node.abandonedThreads());
          return Answer.json(view.putPOJO("latency", latency).putPOJO("shards", shards));
        });
  }

  @Override
  public CompletableFuture<Answer> cluster() {
    return askAll(
        VIEW,
        answers -> {
          ObjectNode view =
              object().put("cluster", node.config.cluster()).put("app", node.app.name());
          view.putPOJO("objects", node.app.objects().stream().map(ObjectType::name).toList());
          view.putPOJO("sagas", node.app.sagas().stream().map(Saga::name).distinct().toList());
          ArrayNode shards = view.putArray("shards");
          for (ShardSpec shard : clusterMap.topology().shards()) {
            shards
                .addObject()
                .put("shard", shard.id())
                .putPOJO("nodes", shard.nodes().stream().map(this::name).toList());
          }
          ArrayNode nodes = view.putArray("nodes");
          for (int i : answers.keySet()) {
            ObjectNode absent =
                heading(i, false)
                    .put("healthy", false)
                    .put("steady", false)
                    .putPOJO("shards", List.of());
            nodes.add(answers.getOrDefault(i, Optional.empty()).map(Json::tree).orElse(absent));
          }
          return Answer.json(view);
        });
  }

  @Override
  public CutReader cuts() {
    return node.host.cuts();
  }

  @Override
  public CompletableFuture<Answer> backUp(String id, byte[] order) {
    return node.backups.order(id, order);
  }

  @Override
  public Answer routes() {
    ObjectNode view = object().put("self", url(self));
    ArrayNode shards = view.putArray("shards");
    for (ShardSpec shard : clusterMap.topology().shards()) {
      shards
          .addObject()
          .put("start", shard.id())
          .put("end", shard.end())
          .put("leader", leader(shard).map(this::url).orElse(null));
    }
    return Answer.json(view);
  }

  @Override
  public Answer locate(Address address) {
    ShardSpec shard = clusterMap.topology().shardOf(address.hash());
    return Answer.json(
        object()
            .put("shard", shard.id())
            .put("leader", leader(shard).map(this::name).orElse(null))
            .putPOJO("nodes", shard.nodes().stream().map(this::name).toList()));
  }

  @Override
  public CompletableFuture<Answer> metrics() {
    return fromStatus(
        shards ->
            new Answer(
                200,
                node.metrics.scrape(self, shards).getBytes(UTF_8),
                Map.of("content-type", "text/plain; version=0.0.4; charset=utf-8")));
  }

  @Override
  public CompletableFuture<Answer> assumeLost(String name) {
    int lost =
        clusterMap.nodes().stream()
            .filter(each -> each.name().equals(name))
            .mapToInt(NodeSpec::id)
            .findFirst()
            .orElse(-1);
    if (lost < 0) {
      return completedFuture(Answer.problem(404, "No node has that name"));
    }
    return lostNodes.assumeLost(lost);
  }

  private Optional<Integer> leader(ShardSpec shard) {
    int leader = node.host.leaderOf(shard.id());
    return Optional.of(leader).filter(number -> clusterMap.node(number) != null);
  }

  private CompletableFuture<Answer> fromStatus(Function<List<ShardStatus>, Answer> view) {
    return node.host.status().orTimeout(5, TimeUnit.SECONDS).thenApplyAsync(view, OffLoop.THREADS);
  }

  private CompletableFuture<Answer> askAll(
      String question, Function<Map<Integer, Optional<byte[]>>, Answer> view) {
    Map<Integer, CompletableFuture<Optional<byte[]>>> asked = new TreeMap<>();
    clusterMap.nodes().stream()
        .filter(each -> each.state() != NodeSpec.State.REMOVED)
        .forEach(each -> asked.put(each.id(), node.peerQueries.ask(each.id(), question)));
    return CompletableFuture.supplyAsync(
        () -> {
          Map<Integer, Optional<byte[]>> answers = new TreeMap<>();
          asked.forEach((number, answer) -> answers.put(number, answer.join()));
          return view.apply(answers);
        },
        OffLoop.THREADS);
  }

  private ObjectNode heading(int number, boolean reachable) {
    return object()
        .put("name", name(number))
        .put("node", number)
        .put("http", url(number))
        .put("reachable", reachable);
  }

  private String url(int number) {
    Member member = Objects.requireNonNull(node.config.member(number, clusterMap));
    return (member.http().getPort() == 0 ? node.uri : member.http()).toString();
  }

  String name(int number) {
    Member member = node.config.member(number, clusterMap);
    return member == null ? "node " + number : member.name();
  }

  private static ObjectNode object() {
    return Json.mapper().createObjectNode();
  }
}
