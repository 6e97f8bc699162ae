package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.replication.RaftMessage.AppendEntries;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A group of five, with node 0 leading. Most of these are counterexamples from its Spin model. */
class FiveCopiesTest {
  private final Group group = Group.started(5, 1);

  @Test
  void twoDisksDoNotCommit() {
    long before = group.committed();
    sendEntriesOnlyTo(1);
    group.run(0).propose(8);
    group.pass(500);
    assertThat(group.committed()).isEqualTo(before);

    sendEntriesOnlyTo(1, 4);
    group.await(500, () -> group.committed() > before);
  }

  @Test
  void twoMembersElectNobodyAndConfirmNoRead() {
    part(0, 1);
    group.run(0).read();
    group.pass(500);
    assertThat(group.run(0).readOf).isNotNegative();

    group.pass(5000);
    assertThat(group.runs().stream().filter(Run::leads).map(run -> run.node))
        .singleElement()
        .isIn(2, 3, 4);
  }

  @Test
  void threeReportsAreNotEnough() {
    acknowledgeAndGoBack(List.of(2, 3, 4));
    commitWithTheForgottenAcknowledgement();
    part(0, 2);

    assertThatTheCommitStands();
  }

  @Test
  void aPeerThatHasRestartedVoidsEarlierReports() {
    Machine.Backup leaders = group.machine(0).backUp();
    acknowledgeAndGoBack(List.of(2));
    commitWithTheForgottenAcknowledgement();
    group.heal();
    group.isolate(2);
    group.restart(0, leaders);

    assertThatTheCommitStands();
  }

  @Test
  void anyTwoMayDieTogetherAndReturnEmpty() {
    for (long seed : LongStream.range(0, 40).toArray()) {
      Group five = Group.started(5, seed);
      five.linkMicros = seed < 20 ? 100 : 35_000;
      five.commit(3, 8);
      List<Integer> dead = List.of(0, 1 + (int) seed % 4);
      dead.forEach(five::kill);
      assertThat(five.await(5000, () -> five.leader() != null)).isLessThan(2000);
      five.commit(3, 8);

      dead.forEach(node -> five.restart(node, Machine.Backup.empty()));
      five.await(3000, () -> five.level() && five.leader().replica.allInSync());
    }
  }

  @Test
  void withTwoOutTheOthersMayRestartAndTwoOfThemFromOldDisks() {
    List<Machine.Backup> old = List.of(group.machine(0).backUp(), group.machine(1).backUp());
    group.kill(3);
    group.kill(4);
    group.pass(2500);
    assertThat(group.run(1).replica.describe()).endsWith("with n4 and n5 left out");
    group.commit(3, 8);

    group.restart(0, old.get(0));
    group.restart(1, old.get(1));
    group.kill(2);
    group.start(2);
    group.await(3000, group::level);
    group.commit(1, 8);
  }

  @Test
  void aDeadMemberDoesNotKeepAnotherOut() {
    group.kill(3);
    group.kill(4);
    group.pass(2500);
    group.start(3);
    group.await(1000, () -> group.run(0).replica.describe().endsWith("with n5 left out"));
    group.kill(1);
    group.commit(1, 8);
  }

  @Test
  void aCopyThatNeverEndsDoesNotKeepAnotherOut() {
    group.commit(3, 8);
    sendEntriesOnlyTo(1, 2, 3);
    group.restart(4, Machine.Backup.empty());
    group.pass(1000);
    group.isolate(3);
    group.await(3000, () -> group.run(0).replica.describe().endsWith("with n4 left out"));

    group.heal();
    sendEntriesOnlyTo(1, 2, 3);
    group.pass(1000);
    group.kill(1);
    group.commit(1, 8);
  }

  @Test
  void threeThatHaveLostTheirDisksWaitRatherThanLoseACommit() {
    sendEntriesOnlyTo(1, 2);
    group.commit(1, 8);
    List<Integer> holders = List.of(0, 1, 2);
    holders.forEach(node -> group.restart(node, Machine.Backup.empty()));
    group.lose = packet -> false;
    group.pass(5000);

    assertThat(group.leader()).isNull();
    assertThat(group.run(0).replica.describe()).startsWith("waiting for a sound replica");

    group.kill(2);
    List.of(0, 1, 3, 4).forEach(node -> group.run(node).replica.assumeLost(2));
    group.await(100, () -> group.run(0).replica.describe().startsWith("catching up"));
  }

  @Test
  void theOneThatIsGivenUpIsNotWaitedFor() {
    group.commit(1, 8);
    group.spec.nodes().forEach(group::kill);
    List<Integer> rest = List.of(0, 1, 2, 3);
    rest.forEach(group::start);
    group.pass(3000);
    assertThat(group.run(0).replica.describe()).isEqualTo("waiting to hear from [n5]");

    rest.forEach(node -> group.run(node).replica.assumeLost(4));
    group.await(3000, group::level);
  }

  /** Node 1 alone takes an entry, starts from its disk of before, and hears only {@code heard}. */
  private void acknowledgeAndGoBack(List<Integer> heard) {
    Machine.Backup before = group.machine(1).backUp();
    sendEntriesOnlyTo(1);
    group.run(0).propose(8);
    group.pass(10);
    group.isolate(1);
    heard.forEach(peer -> group.cut[1][peer] = group.cut[peer][1] = false);
    group.restart(1, before);
    group.pass(10);
  }

  private void commitWithTheForgottenAcknowledgement() {
    long before = group.committed();
    group.cut[1][2] = group.cut[2][1] = true;
    sendEntriesOnlyTo(2);
    group.await(500, () -> group.committed() > before);
  }

  /** Nodes 1, 3 and 4 lack the commit, and the group checks that no other takes its place. */
  private void assertThatTheCommitStands() {
    group.lose = packet -> false;
    group.pass(4000);
    assertThat(group.leader()).isNull();
    group.heal();
    group.await(3000, group::level);
  }

  private void sendEntriesOnlyTo(Integer... nodes) {
    group.lose =
        packet ->
            packet.message() instanceof AppendEntries append
                && !append.entries().isEmpty()
                && !List.of(nodes).contains(packet.to());
  }

  /** Cuts two nodes off from the other three. */
  private void part(int one, int other) {
    group.isolate(one);
    group.isolate(other);
    group.cut[one][other] = group.cut[other][one] = false;
  }
}
