package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two members go on without a dead third, through restarts of their own. */
class ExclusionTest {
  private final Group group = Group.started(1);

  @Test
  void eitherSurvivorMayRestartWithASoundOldOrEmptyDisk() {
    for (int dead = 0; dead < 3; dead++) {
      for (int restarted : List.of((dead + 1) % 3, (dead + 2) % 3)) {
        assertRecovers(dead, restarted, old -> null);
        assertRecovers(dead, restarted, old -> old);
        assertRecovers(dead, restarted, old -> Machine.Backup.empty());
      }
    }
  }

  private static void assertRecovers(
      int dead, int restarted, Function<Machine.Backup, Machine.Backup> disk) {
    Group group = Group.started(dead);
    group.checkpointEvery = 3;
    group.retainedEntries = group.pinnedEntries = 0;
    Machine.Backup spoilt = disk.apply(group.machine(restarted).backUp());
    group.kill(dead);
    group.pass(3000);
    group.commit(20, 8);
    long committed = group.committed();
    group.kill(restarted);
    group.pass(1000);
    if (spoilt != null) {
      group.machine(restarted).restore(spoilt);
    }
    group.start(restarted);
    group.await(1000, group::level);
    assertThat(group.leader().applied.index()).isGreaterThan(committed);

    // What it has learned, from a snapshot or the log, lets it do the same for the other.
    group.restart(3 - dead - restarted, Machine.Backup.empty());
    group.await(1500, group::level);
    group.commit(3, 8);
  }

  @Test
  void bothSurvivorsMayRestartAtOnceThoughNothingWasWritten() {
    leaveOut(2);
    group.kill(0);
    group.kill(1);
    group.start(0);
    group.start(1);
    group.await(300, group::level);
  }

  @Test
  void andThoughALaterLeaderCommittedTheExclusion() {
    group.kill(2);
    long before = group.run(0).log.lastIndex();
    group.await(3000, () -> group.run(1).log.lastIndex() > before);
    group.run(0).replica.stepDown();
    group.await(2000, () -> group.run(1).leads());
    group.pass(1000);

    group.kill(0);
    group.kill(1);
    group.start(0);
    group.start(1);
    group.await(1000, group::level);
  }

  @ParameterizedTest
  @CsvSource({"0,true", "0,false", "1,true", "1,false"})
  void bothSurvivorsMayRestartAtOnceThoughOneDiskIsOldOrEmpty(int spoilt, boolean empty) {
    Machine.Backup disk = empty ? Machine.Backup.empty() : group.machine(spoilt).backUp();
    leaveOut(2);
    group.commit(20, 8);
    group.pass(200);
    long committed = group.committed();
    group.kill(1 - spoilt);
    group.restart(spoilt, disk);
    group.start(1 - spoilt);
    group.await(2000, group::level);
    assertThat(group.leader().applied.index()).isGreaterThan(committed);
  }

  @Test
  void anOldDiskThatLeavesAMemberOutIsNoProofOnceThatHasReturned() {
    leaveOut(2);
    Machine.Backup old = group.machine(0).backUp();
    group.start(2);
    group.pass(500);
    group.isolate(1);
    group.commit(5, 8);
    group.kill(2);
    group.heal();
    group.restart(0, old);
    group.pass(5000);
    assertThat(group.run(0).replica.describe()).isEqualTo("waiting to hear from [n3]");
  }

  @Test
  void twoClearedLogsHealThoughALateEntryWouldTakeOneOfThemBack() {
    group.kill(2);
    group.machine(2).loseLog();
    group.lose = packet -> packet.to() == 2 && packet.message() instanceof AppendEntries;
    group.start(2);
    group.pass(3000);
    assertThat(group.run(1).replica.describe()).contains("n3 left out");

    // The leader logs the return, and loses its own log before that entry has arrived.
    List<Group.Packet> late = new ArrayList<>();
    group.lose = packet -> packet.from() == 0 && packet.to() == 1 && late.add(packet);
    long before = group.run(0).log.lastIndex();
    group.await(500, () -> group.run(0).log.lastIndex() > before);
    group.pass(50);
    group.kill(0);
    group.kill(2);
    group.machine(0).loseLog();
    group.machine(2).loseLog();
    group.lose = packet -> packet.message() instanceof RaftMessage.RequestVote;
    group.start(0);
    group.await(500, () -> group.machine(0).missing == null);
    late.forEach(group::deliver);
    group.pass(50);

    group.kill(0);
    group.lose = packet -> false;
    group.start(0);
    group.start(2);
    group.await(5000, group::level);
  }

  @Test
  void aMemberWhoseConnectionBrokeIsLeftOutSoonerUnlessItAnswers() {
    group.run(0).replica.suspect(1);
    group.run(0).replica.suspect(2);
    group.kill(2);
    group.pass(500);
    group.restart(1, Machine.Backup.empty());
    group.await(500, group::level);
    assertThat(group.committed()).as("the first two, the exclusion and one after it").isEqualTo(4);
  }

  @Test
  void aMemberThatOnlyTheLeaderCannotReachStillStandsInForIt() {
    group.cut[0][2] = group.cut[2][0] = true;
    group.run(0).replica.suspect(2);
    group.pass(5000);
    group.commit(5, 8);
    group.kill(0);
    group.await(2000, () -> group.leader() != null);
    group.commit(1, 8);
  }

  @Test
  void aMemberThatIsOutIsTakenBackOnceTheOtherFollowerReachesIt() {
    group.isolate(2);
    group.pass(3000);
    assertThat(group.run(0).replica.describe()).endsWith("with n3 left out");
    group.cut[1][2] = group.cut[2][1] = false;
    group.pass(1000);
    group.kill(0);
    group.await(2000, () -> group.leader() != null);
    group.commit(1, 8);
  }

  @Test
  void aMemberThatSpeaksButHearsNobodyIsLeftOut() {
    group.cut[0][2] = group.cut[1][2] = true;
    group.pass(2000);
    assertThat(group.run(0).replica.describe()).endsWith("with n3 left out");
  }

  @Test
  void aRestartWaitsIfTheThirdIsNotYetOut() {
    group.lose = packet -> packet.to() == 1 && carriesExclusion(packet);
    group.kill(2);
    group.pass(3000);
    group.restart(1, Machine.Backup.empty());
    group.pass(5000);
    assertThat(group.run(1).replica.describe()).isEqualTo("waiting to hear from [n3]");
  }

  @Test
  void aMemberThatReturnsIsTakenBackAndCanStandInAgain() {
    leaveOut(2);
    group.commit(100, 8);
    group.start(2);
    group.await(400, () -> group.level() && group.run(2).replica.allInSync());
    group.kill(0);
    group.await(1300, () -> group.leader() != null);
    group.commit(1, 8);
  }

  @Test
  void nothingCommitsOnAMemberThatIsOut() {
    leaveOut(2);
    group.machine(1).diskStuck = true;
    group.run(0).propose(8);
    long committed = group.committed();
    group.start(2);
    group.pass(700);
    assertThat(group.committed()).isEqualTo(committed);
    assertThat(group.run(2).replica.excluded()).isTrue();
    assertThat(group.run(2).log.lastIndex()).as("it is sent only commits").isEqualTo(committed);
  }

  @Test
  void aMemberThatIsOutElectsNobodyUntilAnOperatorGivesTheOtherUp() {
    leaveOut(2);
    group.commit(5, 8);
    group.isolate(0);
    group.start(2);
    group.lose = packet -> packet.from() == 0 && !(packet.message() instanceof Report);
    group.heal();
    group.pass(5000);
    assertThat(group.runs()).allMatch(run -> run.term == 2);

    group.kill(0);
    group.run(1).replica.assumeLost(0);
    group.run(2).replica.assumeLost(0);
    group.await(1000, () -> group.level() && !group.run(2).replica.excluded());
    group.commit(1, 8);
  }

  /** The leader may commit the return, and then more with the third, unknown to this follower. */
  @Test
  void aFollowerThatHoldsAReturnNoLongerSaysThatTheMemberIsOut() {
    leaveOut(2);
    long last = group.run(1).log.lastIndex();
    group.lose =
        packet ->
            packet.to() == 1
                && packet.message() instanceof AppendEntries append
                && append.committed() > last;
    group.start(2);
    group.pass(300);
    group.commit(5, 8);
    group.isolate(2);
    group.restart(0, Machine.Backup.empty());
    group.pass(3000);
    assertThat(group.run(0).replica.describe()).isEqualTo("waiting to hear from [n3]");
  }

  private void leaveOut(int node) {
    group.kill(node);
    group.pass(2000);
    assertThat(group.run(0).replica.describe()).endsWith("with n" + (node + 1) + " left out");
  }

  private static boolean carriesExclusion(Group.Packet packet) {
    return packet.message() instanceof AppendEntries append
        && append.entries().stream().anyMatch(entry -> Exclusion.isIn(entry.payload()));
  }
}
