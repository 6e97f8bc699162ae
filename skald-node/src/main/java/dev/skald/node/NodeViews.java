package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.host.CutReader;
import dev.skald.core.openapi.OpenApi;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.node.api.Views;
import dev.skald.node.backup.ApplicationCode;
import dev.skald.node.backup.Backups;
import dev.skald.node.backup.OldCluster;
import dev.skald.node.config.NodeConfig.Member;
import dev.skald.node.http.Answer;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.peer.PeerQueries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What a node tells operators of itself and of its cluster. It is put together off the loops. */
final class NodeViews implements Views {
  /** Odd, with mixed bits. Should two sets of routes have one digest, that costs only a hop. */
  private static final long DIGEST_FACTOR = 0x9E3779B97F4A7C15L;

  private final Node node;
  private final int self;
  private final ClusterMap clusterMap;
  private final LostNodes lostNodes;
  final ClusterView cluster;
  private volatile byte @Nullable [] openApi;

  NodeViews(Node node) {
    this.node = node;
    self = node.config.node();
    clusterMap = node.host.clusterMap();
    lostNodes = new LostNodes(node, this::name);
    cluster = new ClusterView(node, this);
  }

  CompletableFuture<byte[]> answer(String question) {
    if (Founding.owns(question)) {
      return node.founding.answer(question);
    }
    if (Starts.owns(question)) {
      return node.starts.answer(question);
    }
    if (Backups.owns(question)) {
      return node.backups.answer(question);
    }
    if (LostNodes.owns(question)) {
      return lostNodes.answer(question);
    }
    return switch (question) {
      case PeerQueries.VIEW -> node().thenApply(Answer::body);
      case ClusterView.SUMMARY -> cluster.summarise();
      default -> completedFuture(Bytes.EMPTY);
    };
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
  public boolean behindRouters() {
    List<Integer> routers = clusterMap.routers();
    return !routers.isEmpty() && (!routers.contains(self) || node.host.tier().shedsClients());
  }

  @Override
  public CompletableFuture<Answer> found(String volumes) {
    return node.founding.found(volumes);
  }

  @Override
  public String history() {
    return node.config.cluster() + "/" + clusterMap.history();
  }

  @Override
  public String clusterMark() {
    return OldCluster.markOf(node.config.cluster());
  }

  @Override
  public CompletableFuture<Optional<URI>> oldClustersSurvivor() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return OldCluster.survivorFor(node.config.data());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        OffLoop.THREADS);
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
  public CompletableFuture<Boolean> safeToStop() {
    return node.host.safeToStop();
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
          view.put("code", Long.toHexString(ApplicationCode.hashOfThisProcess()));
          node.backups.restorable().ifPresent(time -> view.put("restorable", time));
          view.put("retentionMillis", node.config.retention().toMillis());
          view.putPOJO("keys", clusterMap.agreement().keys());
          view.put("history", clusterMap.history().toString());
          view.putPOJO("unrelated", node.host.unrelatedPeers().stream().map(this::name).toList());
          view.put("slow", node.host.health().slow())
              .put("safeToStop", node.host.health().safeToStop());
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
          view.putPOJO("tallies", node.metrics.tallies());
          return Answer.json(view.putPOJO("latency", latency).putPOJO("shards", shards));
        });
  }

  @Override
  public CompletableFuture<Answer> cluster(Set<String> nodes) {
    return cluster.of(nodes);
  }

  @Override
  public CompletableFuture<Answer> clusterPage(int page) {
    return cluster.page(page);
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
  public Answer routes(String known) {
    List<ShardSpec> all = clusterMap.topology().shards();
    long digest = 0;
    for (ShardSpec shard : all) {
      digest = (digest + shard.id()) * DIGEST_FACTOR;
      int leader = node.host.leaderOf(shard.id());
      digest = (digest + leader) * DIGEST_FACTOR;
      digest = (digest + node.host.tier().routerOf(leader)) * DIGEST_FACTOR;
    }
    String version = Long.toHexString(digest);
    ObjectNode view = object().put("self", url(self)).put("version", version);
    if (version.equals(known)) {
      return Answer.json(view);
    }
    ArrayNode shards = view.putArray("shards");
    for (ShardSpec shard : all) {
      Optional<Integer> leader = leader(shard);
      ObjectNode route = shards.addObject().put("start", shard.id()).put("end", shard.end());
      route.put("leader", leader.map(this::url).orElse(null));
      leader
          .map(node.host.tier()::routerOf)
          .filter(router -> router >= 0)
          .ifPresent(router -> route.put("router", url(router)));
    }
    return Answer.json(view);
  }

  @Override
  public Catalog catalog() {
    return node.host.catalog();
  }

  @Override
  public Answer locate(Address address) {
    ShardSpec shard =
        clusterMap
            .topology()
            .shardOf(node.host.catalog().address(address.type(), address.key()).hash());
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
  public CompletableFuture<Answer> assumeLost(String names) {
    Set<String> named = Set.copyOf(List.of(names.split(",", -1)));
    List<Integer> lost =
        clusterMap.nodes().stream()
            .filter(each -> named.contains(each.name()))
            .map(NodeSpec::id)
            .toList();
    return lost.size() < named.size()
        ? completedFuture(Answer.problem(404, "No node has that name"))
        : lostNodes.assumeLost(lost);
  }

  private Optional<Integer> leader(ShardSpec shard) {
    int leader = node.host.leaderOf(shard.id());
    return Optional.of(leader).filter(number -> clusterMap.node(number) != null);
  }

  private CompletableFuture<Answer> fromStatus(Function<List<ShardStatus>, Answer> view) {
    return node.host.status().orTimeout(5, TimeUnit.SECONDS).thenApplyAsync(view, OffLoop.THREADS);
  }

  ObjectNode heading(int number, boolean reachable) {
    return object()
        .put("name", name(number))
        .put("node", number)
        .put("http", servedUrl(number))
        .put("router", clusterMap.isRouter(number))
        .put("reachable", reachable);
  }

  /**
   * HTTPS may have been switched on with the nodes' addresses left as they were. A node that can't
   * speak for itself is taken to have been switched if this one was.
   */
  private String servedUrl(int number) {
    URI own = URI.create(url(self));
    boolean switched =
        node.config.http().tls() != null
            && own.getScheme().equals("http")
            && own.getPort() == node.uri.getPort();
    return switched ? url(number).replaceFirst("^http:", "https:") : url(number);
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
