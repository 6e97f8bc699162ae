package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Chunk;
import dev.skald.core.replication.RaftMessage.Offer;
import dev.skald.core.replication.RaftMessage.Probe;
import dev.skald.core.replication.RaftMessage.Pull;
import dev.skald.core.replication.RaftMessage.Report;
import dev.skald.core.replication.RaftMessage.RequestVote;
import dev.skald.core.replication.RaftMessage.SteppedDown;
import dev.skald.core.replication.RaftMessage.TimeoutNow;
import dev.skald.core.replication.RaftMessage.Vote;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void readsWhatItWrote() {
    Cases.check(
        300,
        any -> {
          RaftMessage message = message(any);
          assertThat(MessageCodec.read(new Input(bytes(message))))
              .hasSameClassAs(message)
              .usingRecursiveComparison()
              .isEqualTo(message);
        });
  }

  @Test
  void refusesAFrameThatIsCutShortOrRunsOn() {
    Cases.check(
        300,
        any -> {
          RaftMessage message = message(any);
          byte[] bytes = bytes(message);
          for (int length = 0; length < bytes.length; length++) {
            assertMalformed(Arrays.copyOf(bytes, length));
          }
          assertMalformed(Arrays.copyOf(bytes, bytes.length + 1));
        });
  }

  @Test
  void aChangedByteIsRefusedOrGivesAValidMessage() {
    Cases.check(
        1000,
        any -> {
          RaftMessage message = message(any);
          int at = any.anyInt();
          byte value = (byte) any.below(256);
          byte[] bytes = bytes(message);
          bytes[Math.floorMod(at, bytes.length)] = value;
          RaftMessage read;
          try {
            read = MessageCodec.read(new Input(bytes));
          } catch (MalformedException refused) {
            return;
          }
          assertThat(bytes(MessageCodec.read(new Input(bytes(read))))).isEqualTo(bytes(read));
        });
  }

  @Test
  void knowsTheExactSizeOfAnAppend() {
    Cases.check(
        100,
        any -> {
          RaftMessage append = append(any, 0);
          assertThat(MessageCodec.size(append)).isEqualTo(bytes(append).length);
        });
  }

  @Test
  void refusesADamagedChunk() {
    byte[] bytes = bytes(new Chunk(new Pull(2, 1, 0, 0), new byte[100]));
    bytes[bytes.length - 1] ^= 1;
    assertMalformed(bytes);
  }

  @Test
  void refusesEntriesWhoseTermsAreImpossible() {
    for (int term : new int[] {2, 6}) {
      assertMalformed(
          bytes(
              new AppendEntries(
                  5,
                  1,
                  new Position(3, 9),
                  0,
                  true,
                  List.of(new Log.Entry(10, term, 3, Bytes.EMPTY)))));
    }
  }

  private static RaftMessage message(Cases any) {
    return switch (any.below(16)) {
      case 0 -> append(any, 0);
      case 1 ->
          new AppendAccepted(term(any), number(any), number(any), any.oneOf(Readiness.values()));
      case 2 -> new AppendRejected(term(any), number(any), number(any));
      case 3 -> new RequestVote(term(any), position(any), any.flag(), any.flag());
      case 4 -> new Vote(term(any), any.flag(), any.flag());
      case 5 -> new TimeoutNow(term(any), position(any));
      case 6 -> new SteppedDown(term(any));
      case 7 -> new Probe(any.anyLong());
      case 8 -> report(any);
      case 9 ->
          new RaftMessage.Lagging(
              term(any), any.flag() ? Lag.SOME : any.flag() ? Lag.MUCH : Lag.MUCH_BESIDE_BUSY);
      case 10 -> new Offer(term(any), number(any), position(any), any.list(0, 3, () -> part(any)));
      case 11 -> pull(any);
      case 12 -> new RaftMessage.Tail(any.anyLong(), append(any, 1));
      case 13 -> new RaftMessage.TailAnswer(any.anyLong(), any.flag());
      case 14 -> new RaftMessage.Detour(any.below(9), any.below(9), report(any));
      default -> new Chunk(pull(any), any.bytes(20));
    };
  }

  private static AppendEntries append(Cases any, int leastEntries) {
    long round = number(any);
    Position previous = position(any);
    List<Log.Entry> entries = new ArrayList<>();
    int term = previous.term();
    for (byte[] payload : any.list(leastEntries, 4, () -> any.bytes(20))) {
      int next = term + payload.length % 2;
      entries.add(new Log.Entry(previous.index() + entries.size() + 1, next, term, payload));
      term = next;
    }
    return new AppendEntries(term, round, previous, number(any), round % 2 == 0, entries);
  }

  private static Report report(Cases any) {
    var run = any.flag() ? new Report.Run(any.anyLong(), any.flag(), any.flag()) : null;
    List<Integer> out = any.list(0, run == null ? 1 : 2, () -> any.between(0, 999));
    return new Report(any.anyLong(), term(any), position(any), out, any.flag(), any.flag(), run);
  }

  private static Pull pull(Cases any) {
    return new Pull(term(any), number(any), term(any), number(any));
  }

  private static Store.Part part(Cases any) {
    return new Store.Part("p".repeat(any.between(0, 12)), number(any));
  }

  private static int term(Cases any) {
    return any.between(0, 1 << 29);
  }

  private static long number(Cases any) {
    return any.between(0, 1L << 61);
  }

  private static Position position(Cases any) {
    return new Position(term(any), number(any));
  }

  private static byte[] bytes(RaftMessage message) {
    Output out = new Output(0);
    MessageCodec.write(message, out);
    return out.toBytes();
  }

  private static void assertMalformed(byte[] bytes) {
    assertThatThrownBy(() -> MessageCodec.read(new Input(bytes)))
        .isInstanceOf(MalformedException.class);
  }
}
