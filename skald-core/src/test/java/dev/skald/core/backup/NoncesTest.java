package dev.skald.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Format;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A secret of format 2, whose restore release 0.2.0 has had a hand in. */
class NoncesTest {
  private static final Key REQUEST = Key.of(Table.SAGA.key().i32(1));

  private final LoneShard shard = new LoneShard(Topology.even(1, 1).shardOf(0));
  private final BatchContext old = new BatchContext(shard.replica());
  private final long first = old.nonce(REQUEST, 1);
  private int format = Format.oldestWritten();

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
  void aRepeatIsHeldIfTheOldClusterMayHaveReplacedTheSecret() {
    BatchContext later = nextLeaderAfter(Duration.ofHours(13));
    later.nonces.beforeCut(later.passed());
    assertThat(later.nonce(REQUEST, 1)).as("in the old cluster").isNotEqualTo(first);

    BatchContext restored = releasedAfter(Duration.ofHours(14), Format.V3);
    long now = restored.now();

    assertThat(unsureAt(restored, now)).isEqualTo(now);
    assertThat(restored.nonces.unsure(Restoration.load(restored.rows), now)).isNotNull();
    assertThat(unsureAt(restored, now + Duration.ofHours(25).toMillis())).isZero();
    restored.nonces.acceptNewKeys();
    assertThat(unsureAt(restored, now)).isZero();
  }

  @Test
  void noneIsHeldIfTheReleaseCameWhileTheSecretWasYoung() {
    BatchContext restored = releasedAfter(Duration.ofHours(11), Format.V3);

    assertThat(restored.nonce(REQUEST, 1)).isEqualTo(first);
    assertThat(unsureAt(restored, restored.now() + Duration.ofHours(5).toMillis())).isZero();
  }

  @Test
  void noHoldBeginsWithAnUpgradeThatFollowsTheRelease() {
    BatchContext restored = releasedAfter(Duration.ofHours(14), Format.oldestWritten());
    format = Format.V3;

    assertThat(unsureAt(restored, restored.now())).isZero();
  }

  @Test
  @ExpectedToFail("The first backup at format 3 replaces a secret of format 2, however young")
  void aRepeatIsHeldOrGetsItsNonceThoughTheOldClusterWasUpgraded() {
    format = Format.V3;
    shard.commit(old);
    BatchContext upgraded = leaderOf(shard);
    upgraded.nonces.beforeCut(upgraded.passed());
    long lost = upgraded.nonce(REQUEST, 2);

    BatchContext restored = releasedAfter(Duration.ofHours(1), Format.V3);

    assertThat(restored.nonce(REQUEST, 2) == lost || unsureAt(restored, restored.now()) > 0)
        .isTrue();
  }

  @Test
  @ExpectedToFail("Format 2 has no place for a hold")
  void orThoughTheRestoredOneIsAtFormat2AtItsRelease() {
    BatchContext later = nextLeaderAfter(Duration.ofHours(13));
    later.nonces.beforeCut(later.passed());
    long lost = later.nonce(REQUEST, 2);

    BatchContext restored = releasedAfter(Duration.ofHours(14), Format.oldestWritten());

    assertThat(restored.nonce(REQUEST, 2) == lost || unsureAt(restored, restored.now()) > 0)
        .as("the repeat has its nonce, or is held")
        .isTrue();
  }

  private static long unsureAt(BatchContext leader, long now) {
    return leader.nonces.unsureAt(Restoration.load(leader.rows).backupAt(), now, now);
  }

  /** The leader of a shard that was backed up just after it had made its secret. */
  private BatchContext releasedAfter(Duration time, int formatAtRelease) {
    // The same seed gives it the same secret, as a backup would.
    LoneShard copy = new LoneShard(Topology.even(1, 1).shardOf(0));
    BatchContext backup = new BatchContext(copy.replica());
    assertThat(backup.nonce(REQUEST, 1)).isEqualTo(first);
    backup.cuts.reach(1);
    long backupAt = backup.now();
    Restoration.begin(backup.rows, backupAt, 1);
    Nonces.inherit(backup.rows);
    copy.commit(backup);

    format = formatAtRelease;
    BatchContext next = leaderOf(copy);
    copy.beginRound(next, time.toMillis());
    Restoration.load(next.rows).release(next.rows, next.now());
    next.nonces.release(backupAt, next.passed(), next.now());
    return next;
  }

  private BatchContext leaderOf(LoneShard of) {
    BatchContext.Replica replica = of.replica();
    return new BatchContext(
        new BatchContext.Replica(
            replica.shard(),
            replica.loop(),
            replica.state(),
            replica.clock(),
            replica.settings(),
            () -> format,
            replica.retentionMillis(),
            replica.retentionIsCurrent()));
  }
}
