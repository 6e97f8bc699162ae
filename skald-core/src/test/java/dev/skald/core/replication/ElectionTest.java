package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.RequestVote;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual. */
class ElectionTest {
  /** The times until node 0 is replaced, over many seeds and moments. */
  static LongSummaryStatistics failover(int seeds, Consumer<Group> fault) {
    return LongStream.range(0, seeds)
        .map(
            seed -> {
              Group group = Group.started(seed);
              group.pass(group.random.nextInt(100));
              group.commit(1, 8);
              fault.accept(group);
              return group.await(5000, () -> group.run(1).leads() || group.run(2).leads());
            })
        .summaryStatistics();
  }

  private static long worst(Consumer<Group> fault) {
    return failover(30, fault).getMax();
  }

  @Test
  void aDistantPeerThatKeepsProbingDoesNotCutEachElectionShort() {
    Group far = new Group(3, 1);
    far.linkMicros = 35_000;
    far.machine(1).restore(Machine.Backup.empty());
    far.startAsFounder(0);
    far.start(1);
    far.start(2);
    far.kill(2);
    far.pass(1000);

    far.run(1).replica.assumeLost(2);
    far.await(2000, far::level);
  }

  @Test
  void replacesALeaderThatIsKilledPausedOrCutOff() {
    assertThat(worst(group -> group.kill(0))).isLessThan(1300);
    assertThat(worst(group -> group.run(0).pausedUntil = Long.MAX_VALUE)).isLessThan(1300);
    assertThat(worst(group -> group.cut[0][1] = group.cut[0][2] = true)).isLessThan(1300);
    assertThat(worst(group -> group.cut[1][0] = group.cut[2][0] = true)).isLessThan(1300);
  }

  @Test
  void replacesASuspectedLeaderSooner() {
    assertThat(
            worst(
                group -> {
                  group.pass(1);
                  group.kill(0);
                  group.run(1).replica.suspect(0);
                  group.run(2).replica.suspect(0);
                }))
        .isLessThan(200);
  }

  @Test
  void keepsALeaderThatIsWronglySuspected() {
    Group group = Group.started(1);
    for (int i = 0; i < 50; i++) {
      group.run(1).replica.suspect(0);
      group.run(2).replica.suspect(0);
      group.pass(137);
    }
    assertThat(group.run(0).leadingTerm).isEqualTo(2);
  }

  @Test
  void aFollowerThatReturnsDoesNotDisturbTheLeader() {
    Group group = Group.started(1);
    group.isolate(1);
    group.pass(5000);
    group.heal();
    group.pass(2000);
    assertThat(group.run(0).leadingTerm).isEqualTo(2);
  }

  @Test
  void handsOverAtOnce() {
    Group group = Group.started(1);
    group.commit(5, 8);
    assertThat(group.run(0).replica.canTransferTo(2)).isTrue();

    group.run(0).replica.transferTo(2);

    assertThat(group.run(0).propose(8)).isFalse();
    group.await(5, () -> group.run(2).leads() && !group.run(0).leads());
  }

  @Test
  void aFailedHandOverEndsTheTerm() {
    Group group = Group.started(1);
    group.kill(2);
    group.run(0).replica.transferTo(2);
    group.await(Timing.TRANSFER + 1, () -> !group.run(0).leads());
    group.await(100, () -> group.run(1).leads());
    assertThat(group.run(1).replica.canTransferTo(2)).isFalse();
  }

  @Test
  void followersDoNotWaitOutALeaderThatStepsDown() {
    assertThat(worst(group -> group.run(0).replica.stepDown())).isLessThan(100);
  }

  @Test
  void aLeaderWhoseDiskFailsYieldsAndDoesNotStand() {
    assertThat(worst(group -> group.machine(0).diskFull = true)).isLessThan(200);

    Group group = Group.started(1);
    group.machine(0).diskStuck = true;
    group.run(0).propose(8);
    group.await(1300, () -> group.run(1).leads());
    group.kill(1);
    List<Group.Packet> sent = group.watch();
    group.pass(5000);
    assertThat(sent)
        .noneMatch(packet -> packet.from() == 0 && packet.message() instanceof RequestVote);
  }

  @Test
  void aStallOfEveryDiskChangesNoLeader() {
    Group group = Group.started(1);
    group.runs().forEach(run -> run.machine.diskStuck = true);
    group.run(0).propose(8);
    group.pass(3000);
    group.runs().forEach(run -> run.machine.diskStuck = false);
    group.commit(1, 8);
    assertThat(group.run(0).leadingTerm).isEqualTo(2);
  }

  @Test
  void aLeaderWhoseDiskStallsStaysIfTheOthersNeedThatDisk() {
    Group group = Group.started(1);
    group.kill(2);
    group.machine(0).diskStuck = true;
    long before = group.committed();
    group.run(0).propose(8);
    group.pass(3000);
    group.machine(0).diskStuck = false;

    group.await(20, () -> group.committed() > before);
    assertThat(group.run(0).leadingTerm).isEqualTo(2);
  }

  @Test
  void aSlowSuccessorStaysIfAQuorumWithoutItIsAsSlow() {
    for (int seed = 0; seed < 20; seed++) {
      Group group = Group.started(seed);
      group.machine(2).diskMicros = 450_000;
      group.run(0).replica.transferTo(1);
      group.await(100, () -> group.run(1).log.term() == 3);
      group.machine(1).diskMicros = 450_000;

      group.await(1500, () -> group.run(1).leads());
      group.pass(3000);
      assertThat(group.run(1).leadingTerm).isEqualTo(3);
    }
  }

  /** A log that was idle may have two syncs of its own to finish first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderStaysIfAnElectionWouldTakeLongerThanItsSync(boolean justElected) {
    for (int seed = 0; seed < 20; seed++) {
      Group group = Group.started(seed);
      group.machine(2).diskMicros = 450_000;
      group.run(0).replica.transferTo(1);
      group.await(100, () -> group.run(1).log.term() == 3);
      if (justElected) {
        group.machine(1).diskMicros = 600_000;
      } else {
        group.pass(3000);
        group.machine(1).diskMicros = 600_000;
        group.run(1).propose(8);
      }

      group.pass(4000);
      assertThat(group.run(1).leadingTerm).isEqualTo(3);
    }
  }

  @Test
  void aFollowerThatStalledOnceDoesNotKeepAStuckLeader() {
    Group group = Group.started(1);
    group.machine(0).diskStuck = group.machine(2).diskStuck = true;
    group.run(0).propose(8);
    group.pass(700);
    group.machine(2).diskStuck = false;

    group.await(1300, () -> group.run(1).leads() || group.run(2).leads());
  }

  @Test
  void itYieldsIfOnlyItsLinkToTheThirdIsCut() {
    Group group = Group.started(1);
    group.cut[0][2] = group.cut[2][0] = true;
    group.pass(3000);
    group.machine(0).diskStuck = true;
    group.run(0).propose(8);

    group.await(2000, () -> group.run(1).leads() || group.run(2).leads());
  }

  /** A disk stalls at each moment of the election. Of five, the other three are enough. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStalledDiskThatIsNotNeededLeavesATakeoverWithinTwoSeconds(int stalled) {
    for (int at = 700; at < 1100; at += 5) {
      Group group = Group.started(5, at);
      group.runs().forEach(run -> run.machine.diskMicros = 30_000);
      group.kill(0);
      group.after(at, () -> group.machine(stalled).diskStuck = true);

      group.await(2000, () -> group.leader() != null);
    }
  }

  /** Of three, nothing can commit without it. The takeover ends as soon as the stall does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStalledDiskThatIsNeededCostsNoFurtherElection(int stalled) {
    for (int at = 700; at < 1000; at += 5) {
      for (int millis : List.of(500, 1200, 3000)) {
        Group group = Group.started(at);
        group.runs().forEach(run -> run.machine.diskMicros = 10_000);
        group.kill(0);
        group.pass(at);
        group.machine(stalled).diskStuck = true;
        group.pass(millis);
        group.machine(stalled).diskStuck = false;

        group.await(150, () -> group.leader() != null);
      }
    }
  }

  @Test
  void preVotesThatAStallReleasesTogetherDoNotSplitTheVote() {
    for (int seed = 0; seed < 60; seed++) {
      Group group = Group.started(seed);
      group.pass(200);
      List<Group.Packet> held = new ArrayList<>();
      group.kill(0);
      group.lose = held::add;
      group.pass(1100);
      group.lose = packet -> false;
      held.forEach(group::deliver);

      group.await(100, () -> group.leader() != null);
      assertThat(group.leader().leadingTerm).isEqualTo(3);
    }
  }

  @Test
  void electsOverSlowDisksAndLinks() {
    Group group = Group.started(1);
    group.linkMicros = 150_000;
    group.runs().forEach(run -> run.machine.diskMicros = 200_000);
    group.kill(0);
    assertThat(group.await(20_000, () -> group.leader() != null)).isGreaterThan(1000);
  }

  /** A candidate that ignored the higher term in a refused pre-vote would wait for ever. */
  @Test
  void theLongestLogWinsThoughItsTermIsFarBehind() {
    Group group = Group.started(1);
    group.isolate(2);
    group.commit(3, 8);
    group.kill(0);
    group.pass(1);
    group.inject(0, 2, new AppendRejected(50, 0, 0));
    group.heal();

    group.await(2000, () -> group.run(1).leads());

    assertThat(group.run(1).leadingTerm).isGreaterThan(50);
  }
}
