package dev.skald.node.backup;

import dev.skald.core.archive.Shipment;
import dev.skald.core.backup.ArchiveQueue;
import dev.skald.core.backup.Segment;
import dev.skald.core.host.Host;
import dev.skald.core.memory.Use;
import dev.skald.model.wire.Format;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that puts what a node's leaders have committed in the archive, an object at a time.
 */
final class Shipper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);

  /** All shards cut at the same moment, and most have committed that by this much later. */
  private static final long GATHER_MILLIS = 100;

  private static final long RETRY_MILLIS = 1000;

  /** Connects afresh, with the secrets as they are now. */
  interface Connector {
    BackupBucket open() throws IOException;
  }

  final AtomicLong bytes = new AtomicLong();
  final AtomicLong failures = new AtomicLong();
  private final Host host;
  private final ArchiveQueue queue;
  private final long settings;
  private final Connector connector;
  private final Semaphore ready = new Semaphore(0);
  private final Thread thread;
  private boolean failing;

  Shipper(Host host, long destination, long settings, Connector connector) {
    this.settings = settings;
    this.host = host;
    this.connector = connector;
    queue = host.archive();
    queue.open(destination, host.budgets().of(Use.ARCHIVE), ready::release);
    thread = Thread.ofPlatform().daemon().name("skald-archive").start(this::run);
  }

  private void run() {
    try {
      ready.acquire(); // A node that leads nothing needs no client.
      while (true) {
        shipUntilFailure();
        Thread.sleep(RETRY_MILLIS);
      }
    } catch (InterruptedException stopping) {
      // The next leaders read from their logs whatever is left.
    }
  }

  private void shipUntilFailure() throws InterruptedException {
    try (BackupBucket bucket = connector.open()) {
      Archive archive = bucket.archive();
      while (true) {
        ship(archive);
        archive.index().writeEnded();
        ready.acquire();
        Thread.sleep(GATHER_MILLIS);
      }
    } catch (OutOfMemoryError haltsTheNode) {
      throw haltsTheNode;
    } catch (IOException | RuntimeException | Error failure) {
      if (thread.isInterrupted()) {
        throw new InterruptedException();
      }
      failures.incrementAndGet();
      if (!failing) {
        boolean foreseen = failure instanceof IOException || failure instanceof ConfigException;
        LOG.warn(
            "The archive can't be written: {}", failure.getMessage(), foreseen ? null : failure);
      }
      failing = true;
    }
  }

  private void ship(Archive archive) throws IOException {
    ready.drainPermits();
    List<Segment> segments = queue.waiting();
    if (segments.isEmpty()) {
      return;
    }
    int format = host.clusterMap().agreement().format();
    long build = ApplicationCode.hashOfThisProcess();
    archive.add(format, new Shipment.Program(build, format >= Format.V7 ? settings : 0), segments);
    queue.stored(segments.size());
    bytes.addAndGet(segments.stream().mapToLong(Segment::bytes).sum());
    if (failing) {
      LOG.info("The archive is being written again.");
    }
    failing = false;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
