package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.RequestVote;
import dev.skald.core.replication.RaftMessage.Vote;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

class RestartTest {
  private final Group group = Group.started(1);

  @Test
  void anOldDiskDoesNotHelpElectALogThatLacksACommit() {
    assertCommitsSurvive(group.machine(1).backUp());
  }

  @Test
  void anEmptyDiskDoesNotHelpElectALogThatLacksACommit() {
    assertCommitsSurvive(Machine.Backup.empty());
  }

  private void assertCommitsSurvive(Machine.Backup disk) {
    group.isolate(2);
    group.commit(5, 8);
    group.heal();
    // Node 0 alone now has the entries, and can only answer probes.
    group.lose = packet -> packet.from() == 0 && !(packet.message() instanceof Report);
    group.restart(1, disk);
    group.pass(10_000);
    assertThat(group.run(1).replica.describe()).startsWith("catching up");
    assertThat(group.run(2).term).isEqualTo(2);

    group.lose = packet -> false;
    group.await(3000, group::level);
  }

  @Test
  void aLogDoesNotKeepAClosedReplicaInMemory() {
    Run run = group.run(2);
    run.replica.close();
    Replica opened = new RaftReplica(2, group.spec, run, run.log, run.store, run);
    opened.start();
    opened.close();
    var replica = new WeakReference<>(opened);
    opened = null;
    group.pass(1000);

    System.gc();

    assertThat(replica.get()).isNull();
  }

  @Test
  void anOldDiskDoesNotHelpADeposedLeaderCommit() {
    Machine.Backup old = group.machine(2).backUp();
    group.isolate(0);
    group.run(1).replica.suspect(0);
    group.run(2).replica.suspect(0);
    group.await(200, () -> group.run(1).leads());
    group.commit(5, 8);
    group.cut[0][2] = group.cut[2][0] = false;
    group.lose = packet -> packet.from() == 1 && !(packet.message() instanceof Report);
    group.restart(2, old);
    group.pass(5);

    assertThat(group.run(0).propose(8)).as("node 0 has not yet heard of term 3").isTrue();
    group.pass(50);

    assertThat(group.run(0).applied.index()).isEqualTo(2);
    assertThat(group.run(0).leads()).isFalse();
  }

  @Test
  void takesNoPartUntilBothPeersHaveAnswered() {
    group.kill(2);
    group.kill(1);
    group.start(1);
    List<Group.Packet> sent = group.watch();
    group.inject(2, 1, new Report(123, 2, Position.NONE, List.of(0), true, true, null));
    group.pass(3000);

    assertThat(sent)
        .filteredOn(packet -> packet.from() == 1)
        .isNotEmpty()
        .map(
            packet ->
                packet.message() instanceof RaftMessage.Detour detour
                    ? detour.message()
                    : packet.message())
        .allMatch(message -> message instanceof Probe);
    assertThat(group.run(1).replica.describe()).isEqualTo("waiting to hear from [n3]");
  }

  @Test
  void neverVotesInATermThatItMayHaveVotedIn() {
    group.restart(2, Machine.Backup.empty());
    group.await(500, group::level);
    group.isolate(2);
    group.pass(2000);
    List<Group.Packet> sent = group.watch();

    group.inject(1, 2, new RequestVote(2, new Position(2, 99), false, false));
    group.pass(10);

    assertThat(sent).anyMatch(packet -> packet.message().equals(new Vote(2, false, false)));
  }

  @Test
  void theBarFallsWhenAPeerLosesAnUnsyncedEntry() {
    group.lose = packet -> packet.message() instanceof AppendEntries;
    group.machine(0).diskStuck = true;
    group.run(0).propose(8);
    group.kill(1);
    group.start(1);
    group.pass(50);
    assertThat(group.run(1).replica.caughtUp()).isFalse();

    group.run(0).dead = true;
    group.start(0);

    group.await(200, group.run(1).replica::caughtUp);
  }

  @Test
  void allThreeReturnFromAPowerCut() {
    group.commit(20, 8);
    group.spec.nodes().forEach(group::kill);
    group.spec.nodes().forEach(group::start);
    group.await(1000, group::level);
    assertThat(group.committed()).isEqualTo(23);
  }

  @Test
  void twoGoOnOnceTheThirdIsAssumedLost() {
    group.commit(20, 8);
    group.spec.nodes().forEach(group::kill);
    group.start(1);
    group.start(2);
    group.pass(3000);
    assertThat(group.leader()).isNull();

    group.run(1).replica.assumeLost(0);
    group.run(2).replica.assumeLost(0);

    group.await(2000, group::level);
    assertThat(group.leader().term).isGreaterThan(1000);
  }

  @Test
  void emptyDisksNeverFoundAGroup() {
    for (int size : new int[] {1, 3}) {
      Group empty = new Group(size, 1);
      empty.spec.nodes().forEach(node -> empty.machine(node).restore(Machine.Backup.empty()));
      empty.spec.nodes().forEach(empty::start);
      empty.pass(5000);
      assertThat(empty.runs()).noneMatch(run -> run.term > 0 || run.replica.caughtUp());
    }
  }

  @Test
  void replaysCommittedEntriesWithoutItsPeersAndPausesWhileBacklogged() {
    group.commit(100, 8);
    group.spec.nodes().forEach(group::kill);
    group.entryOverhead = 300_000;
    group.start(0);
    group.run(0).backlogged = true;
    group.pass(100);
    assertThat(group.run(0).applied.index()).isBetween(1L, 10L);

    group.run(0).backlogged = false;
    group.pass(100);
    assertThat(group.run(0).applied.index()).isEqualTo(101);
  }

  @Test
  void anUnreadableEntryEndsTheLog() {
    group.commit(100, 8);
    group.kill(1);
    group.machine(1).unreadable = 50;
    group.machine(1).recovering = true;
    group.isolate(1);
    group.start(1);
    group.pass(100);
    assertThat(group.run(1).applied.index()).isEqualTo(49);

    group.heal();
    group.await(500, group::level);
  }

  @Test
  void theOnlyCopyIsRefusedIfItsStoreHasGoneBackBehindTheTrimmedLog() {
    assertOnlyCopyRefused((old, now) -> new Machine.Backup(now.log(), old.store()));
    assertOnlyCopyRefused((old, now) -> new Machine.Backup(now.log(), MemoryStore.Contents.EMPTY));
  }

  @Test
  void theOnlyCopyIsRefusedIfItsLogHasGoneBackBehindTheStore() {
    assertOnlyCopyRefused((old, now) -> new Machine.Backup(old.log(), now.store()));
  }

  private static void assertOnlyCopyRefused(BinaryOperator<Machine.Backup> mix) {
    Group alone = new Group(1, 1);
    alone.checkpointEvery = 10;
    alone.retainedEntries = 3;
    alone.pinnedEntries = 0;
    alone.start(0);
    alone.await(10, alone::level);
    alone.commit(25, 8);
    Machine.Backup old = alone.machine(0).backUp();
    alone.commit(50, 8);
    alone.pass(500);
    Machine.Backup disk = mix.apply(old, alone.machine(0).backUp());

    assertThatThrownBy(() -> alone.restart(0, disk)).hasMessageContaining("from a backup");
    assertThat(alone.run(0).log.written()).as("writes to the log").isZero();
  }

  @Test
  void dropsALogThatDoesNotContinueASnapshotThatItExpected() {
    for (long storedIndex : new long[] {5, 12, 20}) {
      Group other = Group.started(1);
      other.commit(10, 8);
      other.spec.nodes().forEach(other::kill);
      other.machine(0).stored =
          new MemoryStore.Contents(new Position(3, storedIndex), 0, new byte[0]);
      other.machine(0).logged.expectedSnapshot = storedIndex;
      other.start(0);
      other.pass(100);
      assertThat(other.machine(0).logged.entries).isEmpty();
      assertThat(other.run(0).replica.describe()).startsWith("waiting to hear");
      assertThat(other.run(0).applied).isEqualTo(new Position(3, storedIndex));
    }
  }

  @Test
  void keepsALogThatMissesTheStoreForNoSuchReason() {
    for (long storedIndex : new long[] {5, 12, 20}) {
      Group other = Group.started(1);
      other.commit(10, 8);
      other.spec.nodes().forEach(other::kill);
      other.machine(0).stored =
          new MemoryStore.Contents(new Position(3, storedIndex), 0, new byte[0]);
      other.start(0);
      other.pass(100);
      assertThat(other.run(0).log.written()).as("writes to the log").isZero();
      assertThat(other.run(0).replica.describe()).endsWith("its log is missing or incomplete");
    }
  }

  @Test
  void aLostLogHealsBesideAReplicaThatIsEmptyOnPurpose() {
    group.commit(10, 8);
    group.spec.nodes().forEach(group::kill);
    group.machine(1).loseLog();
    group.machine(2).restore(Machine.Backup.empty());
    group.machine(2).mayStartEmpty = true;

    group.spec.nodes().forEach(group::start);

    group.await(5000, group::level);
  }

  @Test
  void aFollowerAppliesOnlyWhatItHasSynced() {
    group.machine(2).diskStuck = true;
    long before = group.run(2).applied.index();
    group.commit(3, 8);
    group.pass(300);
    assertThat(group.run(2).log.committedIndex()).isGreaterThan(before);
    assertThat(group.run(2).applied.index()).isEqualTo(before);

    group.machine(2).diskStuck = false;
    group.await(500, group::level);
  }

  @Test
  void aLogThatEndsAtASnapshotStillMissesItsStore() {
    group.checkpointEvery = 5;
    group.retainedEntries = 0;
    group.pinnedEntries = 0;
    group.isolate(2);
    group.commit(600, 8);
    group.heal();
    group.await(2000, () -> group.run(2).restores > 0);
    group.isolate(2);
    group.pass(50);
    group.kill(2);
    group.machine(2).stored = MemoryStore.Contents.EMPTY;
    group.start(2);
    group.pass(50);

    assertThat(group.run(2).replica.describe()).contains("its store is missing");
  }
}
