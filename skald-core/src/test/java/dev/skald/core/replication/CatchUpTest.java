package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Chunk;
import dev.skald.core.scheduler.LoadMeter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpTest {
  private final Group group = Group.started(1);

  @Test
  void aLogThatEndsItsReadsEarlyIsStillReadInLargePieces() {
    Group trio = Group.started(1);
    trio.entryOverhead = 100_000;
    trio.kill(2);
    trio.commit(2000, 8);
    trio.machine(0).diskMicros = 20_000;
    trio.start(2);
    for (int i = 0; i < 20; i++) {
      trio.run(0).propose(1000);
      trio.pass(50);
    }

    trio.await(15_000, trio::level);
  }

  @Test
  void servesALaggingFollowerFromTheDisk() {
    group.isolate(2);
    group.commit(10_000, 1000);
    group.heal();
    List<Group.Packet> sent = group.watch();

    group.await(300, group::level);

    assertThat(group.restores).isZero();
    assertThat(sent.size()).isLessThan(60);
  }

  @Test
  void catchingUpFromTheDiskIsPacedWhileTheLeaderIsCongested() {
    congest(0);
    group.isolate(2);
    group.commit(10_000, 1000);
    commitFor(300);
    group.heal();

    commitFor(500);
    assertThat(group.run(2).log.lastIndex()).isBetween(1000L, 5000L);
    commitFor(2500);
    assertThat(group.run(2).log.lastIndex()).isGreaterThan(10_000);
  }

  @Test
  void aCongestedLeaderStillSendsTheLogFasterThanItGrows() {
    congest(0);
    group.isolate(2);
    group.commit(100, 100_000);
    group.heal();

    for (int i = 0; i < 100; i++) {
      group.commit(1, 100_000);
      group.pass(10);
    }

    assertThat(group.run(2).log.lastIndex()).isGreaterThan(190);
  }

  @Test
  void evenWhileOtherCopiesUseUpItsPace() {
    congest(0);
    group.isolate(2);
    group.commit(200, 100_000);
    group.run(0).load.copying.book(100 << 20, group.micros() / 1000);
    group.heal();

    for (int i = 0; i < 250; i++) {
      group.commit(1, 100_000);
      group.pass(10);
    }

    assertThat(group.run(2).log.lastIndex()).isGreaterThan(440);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 500", "0, 1500, 2500", "2, 1500, 2500"})
  void aSnapshotSlowsToTheFloorIfEitherEndIsCongested(int node, long leastMillis, long mostMillis) {
    congest(node);
    group.snapshotBytes = 32 << 20;
    group.checkpointEvery = 500;
    group.retainedEntries = 0;
    group.pinnedEntries = 0;
    group.isolate(2);
    group.commit(600, 8);
    group.heal();
    long began = group.micros();

    group.await(5000, group::level);

    assertThat(group.restores).isOne();
    assertThat((group.micros() - began) / 1000).isBetween(leastMillis, mostMillis);
  }

  /** Its syncs have lately been slow, and nothing tells it otherwise. */
  private void congest(int node) {
    LoadMeter meter = group.run(node).load.newMeter();
    IntStream.range(0, 50).forEach(tick -> meter.observeDisk(20, 100));
  }

  @Test
  void aSnapshotIsSentThoughItsFirstReadTakesLong() {
    group.checkpointEvery = 5;
    group.retainedEntries = 0;
    group.pinnedEntries = 0;
    group.machine(0).verifyMicros = 30_000_000;
    group.isolate(2);
    group.commit(600, 8);
    group.heal();

    group.await(35_000, group::level);

    assertThat(group.restores).isOne();
  }

  /** Otherwise a crash just after the store has it would look like the loss of the log. */
  @Test
  void theLogDurablyExpectsASnapshotBeforeTheStoreHasIt() {
    group.checkpointEvery = 5;
    group.retainedEntries = 0;
    group.pinnedEntries = 0;
    group.isolate(2);
    group.commit(600, 8);
    group.heal();

    group.await(5000, () -> group.machine(2).stored.position().index() > 500);

    assertThat(group.machine(2).logged.expectedSnapshot)
        .isEqualTo(group.machine(2).stored.position().index());
  }

  private void commitFor(int millis) {
    for (int i = 0; i < millis / 50; i++) {
      group.commit(1, 8);
      group.pass(50);
    }
  }

  /** Plain Raft never goes back below what a follower once acknowledged. */
  @Test
  void refillsAnEmptiedFollowerUnderTheSameLeader() {
    group.commit(100, 8);
    group.restart(2, Machine.Backup.empty());
    group.await(300, group::level);
    assertThat(group.run(0).leadingTerm).isEqualTo(2);
  }

  @Test
  void anAcknowledgementFromAnEarlierRunDoesNotCountAsProgress() {
    List<Group.Packet> sent = group.watch();
    group.commit(100, 8);
    group.pass(200);
    group.restart(2, Machine.Backup.empty());
    group.run(2).backlogged = true;
    group.pass(300);

    List.copyOf(sent).stream()
        .filter(
            packet ->
                packet.from() == 2
                    && packet.message() instanceof AppendAccepted reply
                    && reply.index() > 0)
        .forEach(group::deliver);

    assertThat(group.run(0).replica.canTransferTo(2)).isFalse();
    group.run(2).backlogged = false;
    group.await(300, group::level);
  }

  @Test
  void aNewLeaderFindsAFollowersPlaceAtOnce() {
    group.isolate(0);
    IntStream.range(0, 200).forEach(i -> group.run(0).propose(8));
    group.await(2000, () -> group.run(1).leads());
    group.commit(500, 8);
    group.run(1).replica.transferTo(2);
    group.await(100, () -> group.run(2).leads());
    group.heal();
    List<Group.Packet> sent = group.watch();

    group.await(300, group::level);

    assertThat(sent.stream().filter(packet -> packet.message() instanceof AppendRejected).count())
        .isBetween(1L, 3L);
  }

  @Test
  void aFollowerStopsApplyingInTheMiddleOfAnAppend() {
    group.checkpointEvery = 10;
    group.isolate(2);
    group.commit(1000, 8);
    group.heal();
    assertThat(mostUnsavedUntilLevel(2)).isLessThanOrEqualTo(41);
  }

  @Test
  void aReplayStopsApplyingInTheMiddleOfARead() {
    group.commit(1000, 8);
    group.pass(200);
    group.kill(2);
    group.checkpointEvery = 10;
    group.start(2);
    assertThat(mostUnsavedUntilLevel(2)).isLessThanOrEqualTo(41);
  }

  private long mostUnsavedUntilLevel(int node) {
    long[] most = {0};
    Run run = group.run(node);
    group.await(
        60_000,
        () -> {
          most[0] = Math.max(most[0], run.applied.index() - run.store.position().index());
          return run.applied.index() == group.committed();
        });
    return most[0];
  }

  @Test
  void aFollowerThatIsOftenBackloggedDoesNotWaitForHeartbeats() {
    group.checkpointEvery = 1;
    group.entryOverhead = 300_000;
    group.isolate(2);
    group.commit(1000, 8);
    group.heal();
    assertThat(group.await(60_000, group::level)).isLessThan(1500);
  }

  @Test
  void sendsASnapshotOverALossyLinkWhileEntriesGoOn() {
    trimWhileNode2IsAway();
    group.lose = packet -> packet.message() instanceof Chunk && group.random.nextInt(10) == 0;

    for (int i = 0; i < 500 && group.restores == 0; i++) {
      group.commit(1, 8);
      group.pass(10);
    }
    group.await(500, group::level);

    assertThat(group.run(2).restores).as("the log was kept for it meanwhile").isEqualTo(1);
    assertThat(group.runs()).allMatch(run -> run.store.openTransfers == 0);
  }

  @Test
  void aFollowerCatchesUpThoughTheLogTurnsOverDuringEachSnapshot() {
    group.pinnedEntries = 1;
    trimWhileNode2IsAway();
    group.lose = packet -> packet.message() instanceof Chunk && group.random.nextInt(10) == 0;

    for (int i = 0; i < 600; i++) {
      group.commit(20, 8);
      group.pass(10);
    }

    assertThat(group.run(2).restores).isEqualTo(2);
    group.await(500, group::level);
  }

  @Test
  void aFollowerThatAwaitsASnapshotCannotStandInForAnother() {
    trimWhileNode2IsAway();
    group.lose = packet -> packet.message() instanceof Chunk;
    for (int i = 0; i < 300; i++) {
      group.pass(10);
      assertThat(group.runs()).noneMatch(run -> run.replica.allInSync());
    }

    group.isolate(1);
    group.run(0).replica.suspect(1);
    group.pass(600);
    assertThat(group.run(0).replica.describe()).doesNotContain("n2 left out");

    group.heal();
    group.lose = packet -> false;
    group.await(12_000, () -> group.level() && group.run(2).replica.allInSync());
  }

  @Test
  void aFollowerThatFallsEverFurtherBehindIsNotInSyncThoughItAnswers() {
    long from = group.micros();
    group.lose =
        packet -> {
          if (packet.to() == 2) {
            group.after((group.micros() - from) / 2000, () -> group.deliver(packet));
          }
          return packet.to() == 2;
        };
    for (int i = 0; i < 20; i++) {
      group.commit(1, 8);
      group.pass(400);
    }
    assertThat(group.run(0).replica.describe()).doesNotContain("left out");
    assertThat(group.run(0).replica.allInSync()).isFalse();
  }

  @Test
  void waitingItsTurnToFetchCountsAsCopyingButSilenceDoesNot() {
    group.run(2).mayFetch = false;
    trimWhileNode2IsAway();
    for (int second = 0; second < 20; second++) {
      group.pass(1000);
      assertThat(group.run(0).replica.contact().copying()).isTrue();
    }
    group.isolate(2);
    group.pass(3000);
    assertThat(group.run(0).replica.contact().copying()).isFalse();
  }

  @Test
  void anInstallationThatStallsStopsCountingAsCopyingAndGivesUpItsTurn() {
    group.run(2).installMillis = 30_000;
    trimWhileNode2IsAway();
    group.await(2000, () -> group.run(2).replica.installing());
    group.pass(5000);
    assertThat(group.run(0).replica.contact().copying()).isTrue();
    assertThat(group.run(2).replica.fetching()).isTrue();

    group.pass(4000);
    for (int second = 0; second < 20; second++) {
      assertThat(group.run(0).replica.contact().copying()).isFalse();
      assertThat(group.run(2).replica.fetching()).isFalse();
      assertThat(group.run(2).replica.installing()).isTrue();
      group.commit(1, 8);
      group.pass(1000);
    }

    group.run(2).installMillis = 0;
    group.await(12_000, group::level);
  }

  @Test
  void aLargerSnapshotHasLongerToBeInstalled() {
    group.run(2).installMillis = 30_000;
    trimWhileNode2IsAway();
    group.snapshotBytes = 50 << 20;
    group.await(5000, () -> group.run(2).replica.installing());
    group.pass(9500);
    assertThat(group.run(0).replica.contact().copying()).isTrue();
    assertThat(group.run(2).replica.fetching()).isTrue();
  }

  @Test
  void bothEndsGiveUpAnAbandonedSnapshot() {
    trimWhileNode2IsAway();
    group.await(500, () -> group.run(2).replica.describe().startsWith("receiving a snapshot"));
    group.isolate(2);
    group.pass(11_000);
    assertThat(group.runs()).allMatch(run -> run.store.openTransfers == 0);

    group.heal();
    group.await(1000, group::level);
  }

  @Test
  void aLeaderThatCannotReadWhatAFollowerNeedsYields() {
    group.isolate(2);
    group.commit(1000, 8);
    group.machine(0).unreadable = 100;
    group.heal();
    group.await(1000, group::level);
    assertThat(group.leader().node).isEqualTo(1);
  }

  private void trimWhileNode2IsAway() {
    group.checkpointEvery = 10;
    group.retainedEntries = 0;
    group.snapshotBytes = 8 << 20;
    group.isolate(2);
    group.pass(11_000);
    group.commit(1000, 8);
    group.heal();
  }
}
