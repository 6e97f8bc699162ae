package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.Offer;
import dev.skald.model.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 leads in term 2, and has committed entry 12. */
class InvariantTest {
  private final Group group = Group.started(1);

  @BeforeEach
  void commit() {
    group.commit(10, 8);
    group.pass(300);
  }

  @Test
  void aFollowerHaltsAtASecondLeaderInItsTerm() {
    assertHalts(1, heartbeat(2, new Position(2, 12)), "a term has one leader, but n1 and n3");
  }

  @Test
  void soDoesTheLeader() {
    assertHalts(0, heartbeat(2, new Position(2, 12)), "a term has one leader");
  }

  @Test
  void aFollowerHaltsAtALeaderThatWouldReplaceACommittedEntry() {
    Log.Entry other = new Log.Entry(8, 3, 2, Bytes.EMPTY);
    assertHalts(
        1,
        new AppendEntries(3, 1, new Position(2, 7), 0, false, List.of(other)),
        "every leader has every committed entry, but one has another entry 8");
  }

  @Test
  void orThatHasReplacedOneWhichHasLeftTheCache() {
    group.commit(600, 8);
    assertHalts(1, heartbeat(3, new Position(3, 8)), "every leader has every committed entry");
  }

  @Test
  void aFollowerHaltsAtASnapshotThatContradictsItsCommits() {
    group.run(1).mayHalt = true;
    group.inject(0, 1, new Offer(2, 1, new Position(1, 9), List.of()));
    assertThat(group.run(1).replica.brokenInvariant()).contains("another entry 9");
  }

  @Test
  void aReplicaHaltsRatherThanTrimForAStoreThatIsPastItsLog() {
    group.run(1).mayHalt = true;
    group.run(1).replica.checkpointed(13);
    assertThat(group.run(1).replica.brokenInvariant()).contains("entry 13 of 12");
  }

  @Test
  void aLogRefusesWhatRaftNeverAsks() {
    Run run = group.run(1);
    var context = new ReplicaContext(1, group.spec, run, run.log, run.store, run, broken -> {});
    var inSync = new InSyncSet(context, new RestartGuard(List.of(), 0, 0), Bytes.EMPTY);
    RaftLog log =
        new RaftLog(context, new LogReplay.Result(run.applied, List.of(), LostFiles.NONE), inSync);
    long written = run.log.written();

    assertThatThrownBy(() -> log.commitTo(13)).hasMessageContaining("13 is past its end at 12");
    assertThatThrownBy(() -> log.saveTerm(1, 0)).hasMessageContaining("terms never go back");
    assertThatThrownBy(() -> log.saveTerm(2, 2)).hasMessageContaining("votes once");
    assertThatThrownBy(() -> log.append(1, Bytes.EMPTY)).hasMessageContaining("never go back");
    assertThatThrownBy(() -> log.append(3, Bytes.EMPTY)).hasMessageContaining("yet to come");
    assertThat(run.log.written()).isEqualTo(written);
  }

  @Test
  void statesCannotBeSkipped() {
    assertThatThrownBy(() -> Phase.REPLAYING.become(Phase.JOINED))
        .hasMessageContaining("JOINED would follow REPLAYING");
    assertThatThrownBy(() -> Phase.HALTED.become(Phase.JOINED))
        .isInstanceOf(BrokenInvariantException.class);
    assertThatThrownBy(() -> Role.Leaderless.UNATTACHED.become(Role.Leaderless.CANDIDATE))
        .isInstanceOf(BrokenInvariantException.class);
    assertThatThrownBy(() -> FollowerProgress.State.SNAPSHOT.become(FollowerProgress.State.READING))
        .isInstanceOf(BrokenInvariantException.class);
  }

  private static AppendEntries heartbeat(int term, Position previous) {
    return new AppendEntries(term, 1, previous, 0, false, List.of());
  }

  /** The message comes from node 2. */
  private void assertHalts(int node, RaftMessage message, String reason) {
    Run run = group.run(node);
    run.mayHalt = true;
    List<Log.Entry> entries = List.copyOf(run.machine.logged.entries.values());
    List<Group.Packet> sent = group.watch();

    group.inject(2, node, message);

    assertThat(run.replica.brokenInvariant()).contains(reason);
    run.leadingTerm = 0; // A shard closes its halted replica, which tells it nothing more.
    group.pass(3000);
    group.commit(3, 8);
    assertThat(sent).noneMatch(packet -> packet.from() == node);
    assertThat(run.machine.logged.entries.values()).containsExactlyElementsOf(entries);
    assertThat(run.replica.caughtUp()).isFalse();
  }
}
