package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.Tail;
import dev.skald.core.replication.RaftMessage.TailAnswer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 loses its store, and no other log has its last entry. */
class TailTest {
  private final Group group = Group.started(1);

  @BeforeEach
  void trimTheLogs() {
    group.checkpointEvery = 5;
    group.retainedEntries = 0;
    group.pinnedEntries = 0;
    group.commit(20, 8);
    group.pass(500);
    group.checkpointEvery = 1000;
  }

  @Test
  void aCommitThatAnOldDiskHasForgottenSurvives() {
    Position last = commitAndForget();

    group.spec.nodes().forEach(group::start);

    group.await(3000, group::level);
    assertThat(group.machine(1).logged.entries.get(last.index()).term()).isEqualTo(last.term());
  }

  @Test
  void theLogIsKeptUntilAPeerHasSyncedItEvenAcrossARestart() {
    Position last = commitAndForget();
    group.lose = packet -> packet.message() instanceof Tail;
    group.spec.nodes().forEach(group::start);
    group.pass(500);
    group.machine(1).diskStuck = group.machine(2).diskStuck = true;
    group.lose = packet -> false;
    group.pass(500);
    assertThat(group.run(0).replica.describe()).startsWith("waiting for a peer to take");

    group.kill(0);
    group.start(0);
    group.pass(500);

    assertThat(group.machine(0).holds(last)).isTrue();
    group.machine(1).diskStuck = group.machine(2).diskStuck = false;
    group.await(3000, group::level);
  }

  @Test
  void itsSenderThenVotesOnlyForALogThatHasIt() {
    commitAndForget();
    // Only node 1 takes the tail, and it can't lead.
    group.lose =
        packet ->
            (packet.message() instanceof Tail && packet.to() == 2)
                || (packet.from() == 1
                    && !(packet.message() instanceof Report
                        || packet.message() instanceof TailAnswer));
    group.spec.nodes().forEach(group::start);
    group.pass(5000);
    assertThat(group.leader()).isNull();

    group.lose = packet -> false;
    group.await(3000, group::level);
  }

  @Test
  void anUncommittedEntryHoldsNothingUpWhileTheThirdIsOut() {
    group.kill(2);
    group.pass(3000);
    leaveAnEntryUncommitted();

    group.start(0);
    group.start(1);

    group.await(3000, group::level);
  }

  private Position commitAndForget() {
    Machine.Backup old = group.machine(1).backUp();
    group.kill(2);
    group.commit(1, 8);
    Position last = group.run(0).applied;
    stopAndLoseTheStore();
    group.machine(1).restore(old);
    return last;
  }

  private void leaveAnEntryUncommitted() {
    group.lose = packet -> packet.message() instanceof AppendEntries;
    group.run(0).propose(8);
    group.pass(10);
    stopAndLoseTheStore();
    group.lose = packet -> false;
  }

  private void stopAndLoseTheStore() {
    group.spec.nodes().forEach(group::kill);
    group.machine(0).loseStore(MemoryStore.Contents.EMPTY);
    assertThat(group.machine(0).missing).isNotNull();
  }
}
