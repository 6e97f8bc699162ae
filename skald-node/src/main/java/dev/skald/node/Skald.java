package dev.skald.node;

import dev.skald.api.App;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.BeyondRepairException;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Memory;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.loop.FileTable;
import dev.skald.node.setup.ClusterSetup;
import dev.skald.node.storage.folder.StorageException;
import dev.skald.node.thread.Priorities;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * A running node.
 *
 * <pre>{@code
 * try (Skald skald = Skald.embedded(app, Path.of("data"), 8080)) {
 *   // Call skald.uri() with skald.token().
 * }
 * }</pre>
 */
public final class Skald implements AutoCloseable {
  /**
   * With this system property, a node writes its application's manifest to the file that it names
   * and exits, which is how {@code skald upgrade} learns what a build has.
   */
  public static final String MANIFEST_PROPERTY = "skald.manifest";

  private static final int EXIT_MISTAKE = 2;
  private static final Duration START_UP = Duration.ofMinutes(2);

  private final Deque<Runnable> cleanUp = new ArrayDeque<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile Node node;

  Skald(NodeConfig config, App app, boolean training) {
    try {
      node = new Node(config, app, cleanUp, training);
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
    renewOnceSetAside();
  }

  /** A node that was assumed lost begins again in the same process, as if its disk were empty. */
  private void renewOnceSetAside() {
    Thread.Builder thread = Thread.ofPlatform().name("skald-renew").daemon(false);
    var unused = node.host.setAside().thenRunAsync(this::renew, thread::start);
  }

  private synchronized void renew() {
    if (closed.isDone()) {
      return;
    }
    try {
      stopNode();
      node = new Node(node.config, node.app, cleanUp, false);
      renewOnceSetAside();
    } catch (RuntimeException | Error e) {
      Node.halt(e);
    }
  }

  static {
    // HttpURLConnection would resend a POST that had no answer. If it then can't connect, the
    // action sees only that, and says that nothing was sent.
    System.getProperties().putIfAbsent("sun.net.http.retryPost", "false");
  }

  /**
   * A node's {@code main}, whose one argument is its configuration file. It serves until the
   * process is told to stop. A mistake in the set-up is printed, and exits with status 2.
   */
  public static void run(String[] args, Function<NodeConfig, App> app) {
    try {
      Skald skald = start(args, app);
      Runtime.getRuntime().addShutdownHook(new Thread(skald::close, "skald-stop"));
      skald.awaitClose();
    } catch (IllegalArgumentException | StorageException | BeyondRepairException e) {
      System.err.println("The node can't start. " + e.getMessage());
      exit(EXIT_MISTAKE);
    }
  }

  /**
   * As {@link #run}, for a framework that owns the process, such as Spring Boot. It returns at
   * once, and throws on a mistake. The caller closes the node when the process is told to stop.
   */
  public static Skald start(String[] args, Function<NodeConfig, App> app) {
    LogBuffer.install();
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    if (args.length != 1 || args[0].startsWith("-")) {
      throw new ConfigException("Give one argument: the path of this node's node.toml");
    }
    NodeConfig config = NodeConfig.loadOwn(Path.of(args[0]));
    // While another thread starts SLF4J, it only queues lines, and an exit would lose them.
    LoggerFactory.getILoggerFactory();
    warnOfLargeHeap(config.memory());
    if (Thread.getDefaultUncaughtExceptionHandler() == null) {
      Thread.setDefaultUncaughtExceptionHandler(Node::haltIfOutOfMemory);
    }
    Thread.ofPlatform().name("skald-start").daemon().start(Priorities::lowerC2);
    FileTable.growSoon();
    if (System.getProperty(MANIFEST_PROPERTY) == null) {
      HeapToucher.touchSoon();
      CoreClasses.initialiseSoon();
    }
    return start(config, app.apply(config));
  }

  /**
   * Runs a one-node cluster in this process, and returns once it serves. It keeps one copy of its
   * data, under {@code dir}, and takes up what an earlier run left there.
   *
   * @param port the HTTP port on loopback, or 0 for any free one
   */
  public static Skald embedded(App app, Path dir, int port) {
    ClusterSetup.onLoopback(1, 9000).writeIfAbsent(dir);
    NodeConfig config = NodeConfig.load(ClusterSetup.configFile(dir, 0));
    if (config.nodes().size() != 1) {
      throw new ConfigException(dir + " holds a cluster of several nodes, which can't be embedded");
    }
    Skald skald = start(config.withHttpPort(port), app);
    if (!Node.await(START_UP, skald::healthy)) {
      skald.close();
      throw new IllegalStateException("The node in " + dir + " did not become ready; see its log");
    }
    return skald;
  }

  /** Starts any cluster's node in this process. It does not wait to be {@link #healthy}. */
  public static Skald start(NodeConfig config, App app) {
    String manifestFile = System.getProperty(MANIFEST_PROPERTY);
    if (manifestFile != null) {
      describeAndExit(app, Path.of(manifestFile));
    }
    return new Skald(config, app, false);
  }

  private static void describeAndExit(App app, Path file) {
    try {
      Catalog catalog = new Catalog(app);
      Files.write(MissingDeclarations.beside(file), Json.write(MissingDeclarations.of(catalog)));
      Files.write(file, catalog.manifest().toJson());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LogBuffer.endAll();
    Runtime.getRuntime().halt(0); // A framework's shutdown hook might wait for this very thread.
  }

  /** Where it serves the HTTP API. */
  public URI uri() {
    return node.uri;
  }

  public String token() {
    return node.guard.clients().first();
  }

  public String adminToken() {
    return node.guard.admins().first();
  }

  /** What {@code GET /health} says. */
  public boolean healthy() {
    return node.healthy();
  }

  Topology topology() {
    return node.host.clusterMap().topology();
  }

  /** Blocks until another thread has closed it. */
  public void awaitClose() {
    closed.join();
  }

  /** Hands leadership over, lets open requests finish briefly, and stops. */
  @Override
  public synchronized void close() {
    stopNode();
    closed.complete(null);
  }

  private void stopNode() {
    while (!cleanUp.isEmpty()) {
      cleanUp.pop().run();
    }
  }

  private static void warnOfLargeHeap(Memory memory) {
    long heap = Runtime.getRuntime().maxMemory();
    if (heap > memory.heap() + memory.heap() / 8) {
      LoggerFactory.getLogger(Skald.class)
          .warn(
              "A heap of {} MiB can take this process past its memory setting of {} MiB. Use"
                  + " -Xmx{}m, or start it with: skald node",
              heap >> 20,
              memory.total() >> 20,
              memory.heap() >> 20);
    }
  }

  @SuppressWarnings("SystemExitOutsideMain") // Skald.run stands in for main.
  private static void exit(int status) {
    System.exit(status);
  }
}
