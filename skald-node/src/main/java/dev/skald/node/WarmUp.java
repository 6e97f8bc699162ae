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
 * Keeps a node that returns to a busy cluster from leading until its code is compiled, since one
 * shard's load is enough to swamp cold code. A follower runs none of a leader's code, so the node
 * runs the {@link Training} meanwhile. It takes clients long before that ends, because operators
 * wait for its health before they touch another node. See journal/warming-up-by-load.md.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Training would slow its catching up. But a replica that can't must not keep others cold. */
  private static final Duration CATCHING_UP = Duration.ofSeconds(60);

  private static final Duration LOAD_SAMPLE = Duration.ofMillis(250);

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
      await(CATCHING_UP, () -> host.healthy() || host.leading() > 0);
      TrainingNeed need = host.leading() > 0 ? TrainingNeed.WHOLE : measureNeed();
      if (need.toLead() > 0) {
        warmUp(need);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("This node can't warm up, so it may be slow at first: {}", e.toString());
    } finally {
      finish();
      running.complete(null);
    }
  }

  private TrainingNeed measureNeed() {
    if (amongBusyPeers.getAsBoolean()) {
      return TrainingNeed.WHOLE;
    }
    TrainingNeed atMost = sampleNeed(LOAD_SAMPLE); // It may hold the end of the node's backlog.
    if (atMost.toLead() == 0) {
      return atMost;
    }
    takesClients = atMost.toTakeClients() == 0;
    await(LOAD_SAMPLE.multipliedBy(2), () -> false);
    return sampleNeed(LOAD_SAMPLE.multipliedBy(2));
  }

  private TrainingNeed sampleNeed(Duration time) {
    long began = System.nanoTime();
    long before = host.rejoinPacer().appliedWhileCold();
    await(time, () -> false);
    long bytes = host.rejoinPacer().appliedWhileCold() - before;
    return TrainingNeed.of(
        bytes * 1e9 / (System.nanoTime() - began), Runtime.getRuntime().availableProcessors());
  }

  private void warmUp(TrainingNeed need) throws IOException {
    if (host.leading() == 0) {
      LOG.info("This node warms up before it leads.");
      train(need);
    }
    if (!takesClients) {
      takesClients = true;
      await(LONGEST_SETTLING, new QuietCompilers()); // Clients bring the application's classes.
    }
    LOG.info("This node is warm.");
  }

  /** Code reaches the optimising compiler only while it is run. */
  private void train(TrainingNeed need) throws IOException {
    takesClients = takesClients || need.toTakeClients() == 0;
    Priorities.lowerThisThread();
    BooleanSupplier quiet = new QuietCompilers();
    try {
      Training.runAlone(
          folder,
          LONGEST_TRAINING,
          visitors -> {
            long answered = visitors.answered();
            takesClients = takesClients || answered >= need.toTakeClients();
            return stopped
                || host.leading() > 0
                || answered >= need.toLead()
                || (quiet.getAsBoolean() && answered >= Training.REQUESTS);
          });
    } finally {
      Folders.delete(folder);
    }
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
