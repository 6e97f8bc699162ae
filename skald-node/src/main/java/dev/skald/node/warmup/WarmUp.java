package dev.skald.node.warmup;

import dev.skald.core.host.Host;
import dev.skald.core.shard.ShardStatus;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that returns to a busy cluster from leading, and from taking clients, until its code
 * is compiled. One shard's load is enough to swamp the interpreter.
 *
 * <p>A follower runs none of a leader's code. But the JVM compiles each method that the start-up
 * cache has a profile of as soon as the classes that it uses are initialised, so this initialises
 * them all.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private static final Duration POLL = Duration.ofMillis(20);

  /** Catching up comes first, but a replica that can't must not keep the others cold. */
  private static final int MOST_POLLS = 500;

  private static final Duration LOAD_SAMPLE = Duration.ofMillis(200);

  /** Its shards are busy if together they commit this many batches in a sample. */
  private static final int BUSY_BATCHES = 20;

  /** The JVM searches its whole queue for each method that it compiles, so keep that short. */
  private static final Duration BETWEEN_CLASSES = Duration.ofMillis(1);

  private static final Duration COMPILER_SAMPLE = Duration.ofSeconds(1);

  /** The compilers have caught up if together they work for less than this in a sample. */
  private static final long QUIET_MILLIS = 300;

  private static final int MOST_COMPILER_SAMPLES = 20;

  private final Host host;
  private final Thread thread =
      Thread.ofPlatform().name("skald-warm-up").daemon().unstarted(this::run);

  /** Make it before the host's loops start. */
  public WarmUp(Host host) {
    this.host = host;
    host.rejoinPacer().setCold(true);
  }

  public void start() {
    thread.start();
  }

  /** False while clients are better off with the warm nodes. */
  public boolean takesClients() {
    return !host.rejoinPacer().cold() || host.leading() > 0;
  }

  private void run() {
    try {
      for (int i = 0; i < MOST_POLLS && !host.healthy(); i++) {
        Thread.sleep(POLL);
      }
      boolean busy = isBusy();
      if (!busy) {
        finish();
      }
      initialiseClasses();
      if (busy) {
        awaitCompilers();
        LOG.info("This node is warm, and takes its shards back one by one.");
      }
    } catch (IOException | ExecutionException e) {
      LOG.warn("This node can't warm up, so it may be slow at first: {}", e.toString());
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    } finally {
      finish();
    }
  }

  private void finish() {
    host.rejoinPacer().setCold(false);
  }

  private boolean isBusy() throws InterruptedException, ExecutionException {
    long before = batches();
    Thread.sleep(LOAD_SAMPLE);
    return batches() - before >= BUSY_BATCHES;
  }

  private long batches() throws InterruptedException, ExecutionException {
    return host.status().get().stream().mapToLong(ShardStatus::applied).sum();
  }

  private static void initialiseClasses() throws IOException, InterruptedException {
    for (String name : OwnClasses.names()) {
      try {
        Class.forName(name);
      } catch (ClassNotFoundException | LinkageError e) {
        LOG.debug("{} is not warmed up", name, e); // An application may leave a library out.
      }
      Thread.sleep(BETWEEN_CLASSES);
    }
  }

  private static void awaitCompilers() throws InterruptedException {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    for (int i = 0; compilers != null && i < MOST_COMPILER_SAMPLES; i++) {
      long before = compilers.getTotalCompilationTime();
      Thread.sleep(COMPILER_SAMPLE);
      if (compilers.getTotalCompilationTime() - before < QUIET_MILLIS) {
        return;
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
