package dev.skald.testkit.cluster;

import dev.skald.core.archive.Chains;
import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.archive.Shipment;
import dev.skald.core.backup.ArchiveQueue;
import dev.skald.core.backup.Segment;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.host.Host;
import dev.skald.core.memory.Use;
import dev.skald.model.wire.Format;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A bucket, to which each node of a cluster ships its archive. Puts are slow, and some fail. */
public final class SimArchive implements ReplayPlan.Source {
  private final Cluster cluster;
  private final RandomGenerator random;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Set<Integer> elsewhere = new HashSet<>();
  private long downUntilMicros;

  /** Turns the archive on, on every node that runs or will run. */
  public SimArchive(Cluster cluster, ArchiveQueue.Watcher watcher) {
    this.cluster = cluster;
    random = cluster.newRandom();
    cluster.withEachProcess(
        node -> {
          Host host = node.host();
          host.archive().watch(watcher);
          Shipper shipper = new Shipper(node, host, shipsHere(node));
          host.archive().open(shipper.here ? 1 : 2, host.budgets().of(Use.ARCHIVE), shipper::wake);
        });
  }

  /** Turns it off. What has been shipped stays. */
  public void close() {
    cluster.withEachProcess(node -> node.host().archive().close());
  }

  /** From its next start, that node ships to some other bucket, or to this one again. */
  public void divert(Node node, boolean away) {
    var unused = away ? elsewhere.add(node.index()) : elsewhere.remove(node.index());
  }

  public boolean shipsHere(Node node) {
    return !elsewhere.contains(node.index());
  }

  /** Has every put fail for so long. */
  public void goDown(long millis) {
    cluster.trace().note(() -> "the bucket is down for " + millis + " ms");
    downUntilMicros = cluster.time().micros() + 1000 * millis;
  }

  /** By name. A test may change them. */
  public NavigableMap<String, byte[]> objects() {
    return objects;
  }

  /** Links the objects to that backup, as a restore does. */
  public Chains chainsFrom(Snapshot backup) {
    List<ShardCut> base = backup.cuts();
    long cut = Chains.cutOf(base).orElseThrow();
    Chains chains = new Chains(base);
    try {
      for (var object : objects.tailMap(Shipment.namesFrom(cut)).entrySet()) {
        chains.add(object.getKey(), Shipment.read(new ByteArrayInputStream(object.getValue())));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return chains;
  }

  @Override
  public List<byte[]> batchesOf(ReplayPlan.Step step) throws IOException {
    byte[] object = objects.getOrDefault(step.objects().getLast(), new byte[0]);
    InputStream in = new ByteArrayInputStream(object);
    for (Segment.Link link : Shipment.read(in).links()) {
      List<byte[]> batches = Shipment.readBatches(in, link);
      if (link.equals(step.link())) {
        return batches;
      }
    }
    throw new IOException("An object of the archive lacks its segment");
  }

  /** One process's. */
  private final class Shipper {
    private final Node node;
    private final Host host;
    private final boolean here;
    private boolean busy;

    Shipper(Node node, Host host, boolean here) {
      this.here = here;
      this.node = node;
      this.host = host;
    }

    void wake() {
      if (!busy) {
        busy = true;
        cluster.time().afterMillis(100, this::put);
      }
    }

    private boolean runs() {
      return node.up() && node.host().equals(host);
    }

    private void put() {
      List<Segment> segments = host.archive().waiting();
      busy = runs() && !segments.isEmpty();
      if (busy) {
        cluster.time().afterMillis(random.nextLong(10, 200), () -> arrive(segments));
      }
    }

    private void arrive(List<Segment> segments) {
      boolean up = cluster.time().micros() >= downUntilMicros && !node.paused();
      if (up && here) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
          Shipment.write(Format.newest(), new Shipment.Program(0, 0), segments, bytes);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        objects.put(Shipment.nameOf(segments, random.nextLong()), bytes.toByteArray());
      }
      boolean answered = up && random.nextInt(10) > 0;
      if (answered && runs()) {
        host.archive().stored(segments.size());
      }
      cluster.time().afterMillis(100, this::put);
    }
  }
}
