package dev.skald.node;

import dev.skald.core.host.Host;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.thread.Priorities;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that returns to a busy cluster from taking clients, and from leading, until its code
 * is compiled. One shard's load is enough to swamp cold code. A follower runs none of a leader's
 * code, so the node runs the {@link Training} meanwhile.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Catching up comes first, but a replica that can't must not keep the others cold. */
  private static final Duration CATCHING_UP = Duration.ofSeconds(10);

  private static final Duration LOAD_SAMPLE = Duration.ofMillis(250);

  private static final int CORES = Math.min(4, Runtime.getRuntime().availableProcessors());

  /**
   * Cold code copes with shards that together log less than this in a sample. With few cores it
   * copes with far less, since the compilers take theirs from the loops.
   */
  private static final int BUSY_BYTES = (8 << 10) * CORES * CORES * CORES;

  private static final Duration COMPILER_SAMPLE = Duration.ofSeconds(1);

  /** The compilers have caught up if together they work for less than this in a sample. */
  private static final long QUIET_MILLIS = 400;

  private static final Duration LONGEST_TRAINING = Duration.ofSeconds(15);
  private static final Duration LONGEST_SETTLING = Duration.ofSeconds(5);

  private final Host host;
  private final BooleanSupplier amongBusyPeers;
  private final Path folder;
  private CompletableFuture<Void> running = CompletableFuture.completedFuture(null);
  private volatile boolean takesClients;
  private volatile boolean stopped;

  /** Make it before the host's loops start. {@code folder} is for the training, and is deleted. */
  WarmUp(Host host, BooleanSupplier amongBusyPeers, Path folder) {
    this.amongBusyPeers = amongBusyPeers;
    this.host = host;
    this.folder = folder;
    host.rejoinPacer().setCold(true);
  }

  void start() {
    running = new CompletableFuture<>();
    Thread.ofPlatform().name("skald-warm-up").daemon().start(this::run);
  }

  /** Counts the node as warm from now on. */
  void finish() {
    takesClients = true;
    host.rejoinPacer().setCold(false);
  }

  /** False while clients are better off with the warm nodes. */
  boolean takesClients() {
    return takesClients || host.leading() > 0;
  }

  void stop() {
    stopped = true;
    running.join();
  }

  private void run() {
    try {
      await(CATCHING_UP, host::healthy);
      if (host.leading() > 0 || isBusy() || amongBusyPeers.getAsBoolean()) {
        warmUp();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("This node can't warm up, so it may be slow at first: {}", e.toString());
    } finally {
      finish();
      running.complete(null);
    }
  }

  private void warmUp() throws IOException {
    if (!takesClients()) {
      LOG.info("This node warms up before it takes clients or leads.");
      Priorities.lowerThisThread();
      try {
        // Code reaches the optimising compiler only while it is run.
        BooleanSupplier quiet = new QuietCompilers();
        Training.runAlone(
            folder,
            LONGEST_TRAINING,
            visitors ->
                stopped
                    || takesClients()
                    || (quiet.getAsBoolean() && visitors.answered() >= Training.REQUESTS));
      } finally {
        Folders.delete(folder);
      }
    }
    takesClients = true;
    await(
        LONGEST_SETTLING,
        new QuietCompilers()); // Real requests bring the application's own classes.
    LOG.info("This node is warm.");
  }

  private boolean isBusy() {
    long before = host.rejoinPacer().appliedWhileCold();
    await(LOAD_SAMPLE, () -> false);
    return host.rejoinPacer().appliedWhileCold() - before >= BUSY_BYTES;
  }

  private void await(Duration timeout, BooleanSupplier condition) {
    Node.await(timeout, () -> stopped || condition.getAsBoolean());
  }

  /** Says whether the compilers had caught up in the last whole sample. Ask it often. */
  private static final class QuietCompilers implements BooleanSupplier {
    private long sampledAt = System.nanoTime();
    private long millisBefore = compilingMillis();
    private boolean quiet;

    @Override
    public boolean getAsBoolean() {
      if (System.nanoTime() - sampledAt >= COMPILER_SAMPLE.toNanos()) {
        long millis = compilingMillis();
        quiet = millis - millisBefore < QUIET_MILLIS;
        millisBefore = millis;
        sampledAt = System.nanoTime();
      }
      return quiet;
    }

    private static long compilingMillis() {
      CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
      return compilers == null ? 0 : compilers.getTotalCompilationTime();
    }
  }
}
