package dev.skald.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A secret of format 2, whose restore release 0.2.0 has had a hand in. */
class NoncesTest {
  private static final Key REQUEST = Key.of(Table.SAGA.key().i32(1));

  private final LoneShard shard = new LoneShard(Topology.even(1, 1).shardOf(0));
  private final BatchContext old = new BatchContext(shard.replica());
  private final long first = old.nonce(REQUEST, 1);

  private BatchContext nextLeaderAfter(Duration time) {
    shard.commit(old);
    BatchContext next = new BatchContext(shard.replica());
    shard.beginRound(next, time.toMillis());
    return next;
  }

  @Test
  void aBackupKeepsOneThatWasRestoredWithNoMark() {
    Restoration.begin(old.rows, old.now(), 1);
    BatchContext next = nextLeaderAfter(Duration.ofHours(13));
    next.nonces.beforeCut(next.passed());

    assertThat(next.nonce(REQUEST, 1)).isEqualTo(first);
  }

  @Test
  void oneEndsThoughItsMarkWasLeftAtTheRelease() {
    Restoration.begin(old.rows, old.now(), 1);
    Nonces.inherit(old.rows);
    Restoration.load(old.rows).release(old.rows, old.now());
    long expiry = old.expiry();
    BatchContext next = nextLeaderAfter(Duration.ofHours(25));

    assertThat(next.isForgotten(expiry)).isTrue();
    assertThat(next.nonce(REQUEST, 1)).isNotEqualTo(first);
  }

  @Test
  @ExpectedToFail("A secret of format 2 is replaced by chance, so no earlier backup has the next")
  void aRepeatGetsItsNonceThoughTheOldClusterHadReplacedTheSecret() {
    // The same seed gives it the same secret, as a backup would.
    LoneShard copy = new LoneShard(Topology.even(1, 1).shardOf(0));
    BatchContext restored = new BatchContext(copy.replica());
    assertThat(restored.nonce(REQUEST, 1)).isEqualTo(first);
    BatchContext later = nextLeaderAfter(Duration.ofHours(13));
    later.nonces.beforeCut(later.passed());
    long lost = later.nonce(REQUEST, 2);

    Restoration.begin(restored.rows, restored.now(), 1);
    Nonces.inherit(restored.rows);
    copy.commit(restored);
    BatchContext next = new BatchContext(copy.replica());
    copy.beginRound(next, Duration.ofHours(14).toMillis());

    assertThat(next.nonce(REQUEST, 2)).as("the repeat's nonce").isEqualTo(lost);
  }
}
