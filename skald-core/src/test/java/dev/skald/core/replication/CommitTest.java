package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.RequestVote;
import dev.skald.core.replication.RaftMessage.Vote;
import dev.skald.model.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitTest {
  private final Group group = Group.started(1);
  private final Run leader = group.run(0);

  @Test
  void aLeaderThatIsElectedAgainWithdrawsWhatItLeftOpen() {
    Group trio = Group.started(1);
    long open = trio.run(0).applied.index() + 1;
    trio.lose = packet -> packet.message() instanceof RaftMessage.AppendEntries;
    for (int i = 0; i < 3; i++) {
      trio.run(0).propose(8);
    }
    trio.pass(10);
    trio.run(0).replica.stepDown();
    trio.await(1000, () -> trio.run(0).replica.leader() == 0);

    // Its durable log is still the longer one, which must not pass for the sync of the new entry.
    trio.machine(0).diskStuck = true;
    trio.lose = packet -> false;
    trio.pass(300);
    assertThat(trio.committed()).isEqualTo(open - 1);
    trio.machine(0).diskStuck = false;

    trio.await(1000, () -> trio.level() && trio.committed() == open);
    assertThat(trio.machine(1).logged.entries.get(open).payload()).isEmpty();
  }

  @Test
  void waitsForAFollowersSync() {
    assertWaitsFor(1, 2);
  }

  @Test
  void takesOneRoundTripBesideASilentMember() {
    group.kill(2);
    group.linkMicros = 35_000;
    group.pass(3000);
    long before = group.committed();

    group.run(0).propose(8);
    group.pass(60);
    assertThat(group.committed()).isEqualTo(before);
    assertThat(group.await(1000, () -> group.committed() > before)).isLessThan(15);
  }

  @Test
  void waitsForTheLeadersSync() {
    assertWaitsFor(0);
  }

  private void assertWaitsFor(int... nodes) {
    long before = group.committed();
    Arrays.stream(nodes).forEach(node -> group.machine(node).diskStuck = true);
    leader.propose(8);
    group.pass(500);
    assertThat(group.committed()).isEqualTo(before);

    group.machine(nodes[0]).diskStuck = false;
    group.await(20, () -> group.committed() == before + 1);
  }

  @Test
  void aLoneMemberAppliesOnlyWhatItHasSynced() {
    Group alone = new Group(1, 1);
    alone.start(0);
    alone.await(10, alone::level);
    alone.machine(0).diskStuck = true;
    alone.run(0).propose(8);
    alone.pass(500);
    assertThat(alone.committed()).isEqualTo(2);

    alone.machine(0).diskStuck = false;
    alone.await(20, () -> alone.committed() == 3);
    alone.commit(5000, 8);
    alone.run(0).replica.stepDown();
    alone.await(1000, alone::level);
    alone.kill(0);
    alone.start(0);
    alone.await(100, alone::level);
    assertThat(alone.committed()).isEqualTo(5005);
  }

  @Test
  void aVoteWaitsForItsSync() {
    group.kill(0);
    group.machine(2).diskStuck = true;
    List<Group.Packet> sent = group.watch();
    group.inject(1, 2, new RequestVote(9, new Position(2, 9), false, false));
    group.pass(500);
    assertThat(sent).noneMatch(packet -> packet.message() instanceof Vote);

    group.machine(2).diskStuck = false;
    group.pass(20);
    assertThat(sent).anyMatch(packet -> packet.message().equals(new Vote(9, false, true)));
  }

  @Test
  void anEntryCostsTwoFramesAndAShareOfTwoMore() {
    List<Group.Packet> sent = group.watch();
    group.commit(1000, 100);
    assertThat(sent.size()).isBetween(2000, 2300);
  }

  @Test
  void theFollowerThatIsSentEntriesAtOnceIsTheQuicker() {
    for (int slow = 1; slow <= 2; slow++) {
      group.machine(slow).diskMicros = 5000;
      group.machine(3 - slow).diskMicros = 300;
      group.commit(1000, 8);
      long from = group.micros();
      group.commit(100, 8);
      assertThat(group.micros() - from).isLessThan(100 * 1000);
    }
  }

  @Test
  void aReadWritesNothingAndCostsTwoFrames() {
    long written = leader.log.written();
    List<Group.Packet> sent = group.watch();
    leader.read();
    group.await(1, () -> leader.readOf < 0);
    assertThat(sent).hasSize(2);
    assertThat(leader.log.written()).isEqualTo(written);
  }

  @Test
  void aDeposedLeaderConfirmsNoReadByAnEarlierAnswer() {
    List<Group.Packet> sent = group.watch();
    group.pass(200);
    List<Group.Packet> answers = sent.stream().filter(packet -> packet.to() == 0).toList();
    group.isolate(0);
    group.run(1).replica.suspect(0);
    group.run(2).replica.suspect(0);
    group.await(300, () -> group.run(1).leads());
    leader.read();
    answers.forEach(group::deliver);
    group.pass(100);
    assertThat(leader.readOf).isPositive();
  }

  @Test
  void sendsAPausedFollowerLittleAndNothingTwice() {
    group.run(2).pausedUntil = group.micros() + 5_000_000;
    List<Group.Packet> sent = group.watch();
    group.commit(100, 1000);
    group.pass(4000);

    assertThat(sent.stream().filter(packet -> packet.to() == 2 && packet.frame().length > 1000))
        .hasSize(4);
    group.await(2000, group::level);
  }

  @Test
  void splitsLargeAppends() {
    List<Group.Packet> sent = group.watch();
    for (int i = 0; i < 12; i++) {
      leader.replica.propose(leader.leadingTerm, new byte[1 << 20]);
    }
    leader.replica.flush();
    group.await(200, () -> group.committed() == 14);
    assertThat(sent).allMatch(packet -> packet.frame().length < 3 << 20);
  }

  @Test
  void aBackloggedFollowerTakesNothingButKeepsItsLeader() {
    group.kill(1);
    group.run(2).backlogged = true;
    leader.propose(8);
    group.pass(3000);
    assertThat(group.run(2).log.lastIndex()).isEqualTo(2);
    assertThat(leader.leadingTerm).isEqualTo(2);

    group.run(2).backlogged = false;
    group.await(200, () -> group.committed() == 3);
  }

  @Test
  void theOwnersExceptionIsNotSwallowed() {
    leader.onApply =
        () -> {
          throw new DamagedException("damaged", null);
        };
    assertThatThrownBy(() -> group.commit(1, 8)).isInstanceOf(DamagedException.class);
  }

  @Test
  void theOwnerMayProposeAndCloseWhileApplying() {
    leader.onApply =
        () -> {
          if (leader.applied.index() < 10) {
            leader.propose(8);
            leader.propose(8);
          } else {
            leader.replica.close();
          }
        };
    leader.propose(8);
    group.await(100, () -> leader.applied.index() >= 10);
    List<Group.Packet> sent = group.watch();
    group.pass(2000);

    assertThat(leader.applied.index()).isEqualTo(10);
    assertThat(sent).isNotEmpty().noneMatch(packet -> packet.from() == 0);
  }

  @Test
  void refusesProposalsForAnotherTermAndFramesFromStrangers() {
    assertThat(leader.replica.propose(1, new byte[8])).isFalse();
    assertThat(group.run(1).replica.propose(2, new byte[8])).isFalse();
    assertThatThrownBy(() -> group.inject(7, 0, new Probe(1)))
        .isInstanceOf(MalformedException.class);
  }
}
