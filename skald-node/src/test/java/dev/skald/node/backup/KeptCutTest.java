package dev.skald.node.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.shard.RetainedCut;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class KeptCutTest {
  private static final class OneShard implements Backup.Cluster {
    final Semaphore asked = new Semaphore(0);
    private long latest;
    private long armed;

    @Override
    public List<Backup.Timed> ask(List<Request.OfCut> requests) {
      if (requests.getFirst() instanceof Request.Arm arm) {
        latest = arm.number();
        armed = arm.cut();
      }
      Backup.Times times = new Backup.Times(0, 0, armed, null);
      return List.of(
          new Backup.Timed(
              0, 0, new Backup.Reached(latest, 0, Topology.HASHES, 0, times, List.of())));
    }

    @Override
    public Optional<ShardCut> describe(int node, int shard, long number) {
      asked.release();
      return Optional.of(new ShardCut(number, shard, Topology.HASHES, node, 0, List.of()));
    }

    @Override
    public void sleep(long millis) {}

    @Override
    public long millis() {
      return 0;
    }
  }

  @Test
  void aCutIsKeptBeforeItsCopyingBegins() throws Exception {
    OneShard cluster = new OneShard();
    try (KeptCut cut = KeptCut.take(cluster)) {
      assertThat(cut.shards()).hasSize(1);
      cluster.asked.drainPermits();
      assertThat(cluster.asked.tryAcquire(RetainedCut.SHORTEST_LEASE_MILLIS, MILLISECONDS))
          .isTrue();
    }
  }
}
