package dev.skald.verify.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import dev.skald.verify.http.Pause;
import dev.skald.verify.http.Reader;
import dev.skald.verify.http.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tidewell and its provider in a temporary folder. Closing it, or the end of this process, stops
 * them and deletes the folder. Nodes are numbered from 0.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Pattern PEER = Pattern.compile("(?m)^peer = \"[^\"]+:(\\d+)\"");

  private final Path folder;
  private final Network network = new Network();
  private final List<Child> children = new CopyOnWriteArrayList<>();
  private final List<Child> nodes = new CopyOnWriteArrayList<>();
  private final List<Path> disks = new CopyOnWriteArrayList<>();
  private final ClusterSpec spec;
  private final Thread cleanUp = new Thread(this::stop);
  private final Child providerProcess;
  private final ProviderControl provider;
  private Target target;
  private Reader admin;
  private final String adminToken;
  private volatile boolean keep;
  private volatile boolean stopping;

  /** Starts the processes, without waiting for them to be ready. */
  public LocalCluster(ClusterSpec spec) throws IOException {
    this.spec = spec;
    int port = spec.choosePort();
    folder = Files.createTempDirectory(Files.createDirectories(spec.parent()), "skald-");
    Runtime.getRuntime().addShutdownHook(cleanUp);
    try {
      List<String> init =
          new ArrayList<>(List.of("--nodes", "" + spec.nodes(), "--port", "" + port));
      init.addAll(spec.initOptions());
      skald("init", init);
      JsonNode cluster = adoptNodes();
      for (int i = 0; spec.relayed() && i < size(); i++) {
        relay(i, folder.resolve("cluster").resolve(node(i).name()).resolve("node.toml"));
      }
      target = target(cluster, "token");
      adminToken = cluster.path("adminToken").asString();
      admin = new Reader(target(cluster, "adminToken"), 1);
      provider = new ProviderControl(URI.create(cluster.at("/provider/http").asString()));
      providerProcess = child("provider", List.of(), cluster.path("provider"));
      children.forEach(Child::start);
    } catch (IOException | RuntimeException e) {
      stop();
      throw e;
    }
  }

  /** Runs one of the operator's commands on this cluster, and fails if it does. */
  public void skald(String verb, List<String> options) {
    List<String> command = new ArrayList<>(spec.launcher());
    command.addAll(List.of(verb, "--dir", folder.resolve("cluster").toString()));
    command.addAll(options);
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException("skald " + verb + " failed: " + output.strip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes a process for each node that is new in the cluster's file, and gives that file. */
  private JsonNode adoptNodes() {
    JsonNode cluster = JsonMapper.shared().readTree(folder.resolve("cluster/cluster.json"));
    for (int i = size(); i < cluster.path("nodes").size(); i++) {
      JsonNode node = cluster.path("nodes").path(i);
      List<String> pin =
          i < spec.cpus().size() ? List.of("taskset", "-c", spec.cpus().get(i)) : List.of();
      disks.add(Path.of(node.path("dataDir").asString()));
      nodes.add(child(node.path("name").asString(), pin, node));
    }
    return cluster;
  }

  private static Target target(JsonNode cluster, String token) {
    List<URI> addresses = new ArrayList<>();
    cluster.path("nodes").forEach(node -> addresses.add(URI.create(node.path("http").asString())));
    return new Target(addresses, cluster.path(token).asString());
  }

  /** Adds nodes and starts them, without waiting for them to be ready. They get no relays. */
  public void grow(int count) {
    int first = size();
    skald("add-node", List.of("--count", "" + count, "--no-start"));
    JsonNode cluster = adoptNodes();
    target = target(cluster, "token");
    admin.close();
    admin = new Reader(target(cluster, "adminToken"), 1);
    nodes.stream().skip(first).forEach(Child::start);
  }

  private Child child(String name, List<String> prefix, JsonNode description) {
    List<String> command = new ArrayList<>(prefix);
    description.path("command").forEach(word -> command.add(word.asString()));
    command.addAll(prefix.size() + 1, spec.javaOptions());
    Child child = new Child(name, command, folder.resolve(name + ".log"));
    children.add(child);
    return child;
  }

  /** Points a node's configuration at relays, in place of its peers. They are listed in order. */
  private void relay(int from, Path config) throws IOException {
    Matcher peer = PEER.matcher(Files.readString(config));
    StringBuilder edited = new StringBuilder();
    for (int to = 0; peer.find(); to++) {
      if (to != from) {
        int port = network.relay(from, to, Integer.parseInt(peer.group(1)));
        peer.appendReplacement(edited, "peer = \"127.0.0.1:" + port + "\"");
      }
    }
    Files.writeString(config, peer.appendTail(edited));
  }

  /** Whether the provider answers and every node is healthy in time. Fails fast if one has died. */
  public boolean awaitHealthy(double seconds) {
    BooleanSupplier alive = () -> children.stream().allMatch(Child::running);
    BooleanSupplier healthy =
        () -> IntStream.range(0, size()).allMatch(admin::healthy) && providerAnswers();
    return Pause.until(seconds, () -> !alive.getAsBoolean() || healthy.getAsBoolean())
        && alive.getAsBoolean();
  }

  /** What the nodes say of their replicas that have not caught up. */
  public List<String> laggards() {
    List<String> found = new ArrayList<>();
    for (int node = 0; node < size(); node++) {
      Answer view = admin.send(node, Call.get("/v1/admin/node"));
      if (view.status() != 200) {
        found.add(node(node).name() + " answers " + view);
      }
      for (JsonNode shard : view.json().path("shards")) {
        if (!shard.path("caughtUp").asBoolean(false) && shard instanceof ObjectNode fields) {
          found.add(node(node).name() + " " + fields.without(List.of("counters", "gauges", "hot")));
        }
      }
    }
    return found;
  }

  private boolean providerAnswers() {
    try {
      return provider.summary().isObject();
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  public Path folder() {
    return folder;
  }

  public String adminToken() {
    return adminToken;
  }

  public Target target() {
    return target;
  }

  /** Requests with the operator's token. */
  public Reader admin() {
    return admin;
  }

  public ProviderControl provider() {
    return provider;
  }

  public Child providerProcess() {
    return providerProcess;
  }

  public Network network() {
    return network;
  }

  public int size() {
    return nodes.size();
  }

  /** How many nodes it was founded with. Any routers that it began with follow those. */
  public int founders() {
    return spec.nodes();
  }

  public Child node(int node) {
    return nodes.get(node);
  }

  public List<Child> nodes() {
    return List.copyOf(nodes);
  }

  public long diskBytes(int node) {
    return Folders.size(disks.get(node).toFile());
  }

  /** The node must be down. */
  public void wipeDisk(int node) {
    Folders.empty(disks.get(node));
  }

  /** Copies a running node's disk, pausing it meanwhile as a volume snapshot would. */
  public void saveDisk(int node) {
    node(node).pause();
    Folders.copy(disks.get(node), savedDisk(node));
    node(node).resume();
  }

  /** Puts back the saved copy. The node must be down. */
  public void restoreDisk(int node) {
    Folders.delete(disks.get(node));
    Folders.copy(savedDisk(node), disks.get(node));
    Folders.delete(savedDisk(node));
  }

  private Path savedDisk(int node) {
    return folder.resolve("saved-disk-" + node);
  }

  /** Leaves the folder, with its logs, data and history, as evidence. */
  public void keepFolder() {
    keep = true;
  }

  /** Whether the cluster is being taken down, as after Ctrl-C, so that failures mean nothing. */
  public boolean stopping() {
    return stopping;
  }

  private synchronized void stop() {
    stopping = true;
    children.forEach(Child::retire);
    network.close();
    if (!keep) {
      Folders.delete(folder);
    }
  }

  @Override
  public void close() {
    if (!stopping) {
      admin.close();
      stop();
    }
  }
}
