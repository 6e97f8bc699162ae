package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Append;
import dev.skald.core.replication.Message.VoteWanted;
import java.util.List;
import org.junit.jupiter.api.Test;

/** MicroRaft logs most failures and goes on. None of them may pass for a refusal. */
class ConsensusTest {
  private final Error failure = new InternalError("no thread for the log");
  private final Group group = Group.started(1);
  private final Run run = group.run(1);
  private final Position last = new Position(1, 1);
  private final Consensus consensus =
      new Consensus(
          new Seat(1, group.spec, run, run.log, run.store, run),
          last,
          List.of(),
          new Consensus.Writer() {
            @Override
            public void saveTerm(int term, int vote) {
              throw failure;
            }

            @Override
            public void append(long index, int term, byte[] payload) {
              throw failure;
            }
          });

  @Test
  void anErrorWhileAppendingIsThrown() {
    assertThatThrownBy(() -> append(new Log.Entry(2, 2, 1, new byte[1]))).isSameAs(failure);
  }

  @Test
  void anErrorWhileSavingATermIsThrown() {
    assertThatThrownBy(() -> consensus.grants(0, new VoteWanted(3, last, false, false)))
        .isSameAs(failure);
  }

  @Test
  void aFailureInsideMicroRaftIsThrown() {
    assertThatThrownBy(() -> append(new Log.Entry(7, 2, 1, new byte[1])))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private void append(Log.Entry entry) {
    consensus.append(0, new Append(2, 1, last, 0, List.of(entry)));
  }
}
