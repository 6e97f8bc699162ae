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
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Property(tries = 300, seed = "1")
  void readsWhatItWrote(@ForAll("messages") RaftMessage message) {
    assertThat(MessageCodec.read(new Input(bytes(message))))
        .hasSameClassAs(message)
        .usingRecursiveComparison()
        .isEqualTo(message);
  }

  @Property(tries = 300, seed = "1")
  void refusesAFrameThatIsCutShortOrRunsOn(@ForAll("messages") RaftMessage message) {
    byte[] bytes = bytes(message);
    for (int length = 0; length < bytes.length; length++) {
      assertMalformed(Arrays.copyOf(bytes, length));
    }
    assertMalformed(Arrays.copyOf(bytes, bytes.length + 1));
  }

  @Property(seed = "1")
  void aChangedByteIsRefusedOrGivesAValidMessage(
      @ForAll("messages") RaftMessage message, @ForAll int at, @ForAll byte value) {
    byte[] bytes = bytes(message);
    bytes[Math.floorMod(at, bytes.length)] = value;
    RaftMessage read;
    try {
      read = MessageCodec.read(new Input(bytes));
    } catch (MalformedException refused) {
      return;
    }
    assertThat(bytes(MessageCodec.read(new Input(bytes(read))))).isEqualTo(bytes(read));
  }

  @Property(tries = 100, seed = "1")
  void knowsTheExactSizeOfAnAppend(@ForAll("appends") RaftMessage append) {
    assertThat(MessageCodec.size(append)).isEqualTo(bytes(append).length);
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

  @Provide
  Arbitrary<RaftMessage> messages() {
    Arbitrary<Boolean> flags = Arbitraries.of(true, false);
    Arbitrary<Long> nonces = Arbitraries.longs();
    Arbitrary<Pull> pulls =
        Combinators.combine(terms(), numbers(), terms(), numbers()).as(Pull::new);
    Arbitrary<Store.Part> parts =
        Combinators.combine(Arbitraries.strings().ascii().ofMaxLength(12), numbers())
            .as(Store.Part::new);
    return Arbitraries.oneOf(
        List.of(
            appends(),
            Combinators.combine(terms(), numbers(), numbers(), Arbitraries.of(Readiness.class))
                .as(AppendAccepted::new),
            Combinators.combine(terms(), numbers(), numbers()).as(AppendRejected::new),
            Combinators.combine(terms(), positions(), flags, flags).as(RequestVote::new),
            Combinators.combine(terms(), flags, flags).as(Vote::new),
            Combinators.combine(terms(), positions()).as(TimeoutNow::new),
            terms().map(SteppedDown::new),
            nonces.map(Probe::new),
            Combinators.combine(
                    nonces, terms(), positions(), Arbitraries.integers().between(-1, 999), flags)
                .as(Report::new),
            Combinators.combine(terms(), flags).as(RaftMessage.Lagging::new),
            Combinators.combine(terms(), numbers(), positions(), parts.list().ofMaxSize(3))
                .as(Offer::new),
            pulls,
            Combinators.combine(pulls, payloads()).as(Chunk::new)));
  }

  @Provide
  Arbitrary<RaftMessage> appends() {
    return Combinators.combine(numbers(), positions(), numbers(), payloads().list().ofMaxSize(4))
        .as(
            (round, previous, committed, payloads) -> {
              List<Log.Entry> entries = new ArrayList<>();
              int term = previous.term();
              for (byte[] payload : payloads) {
                int next = term + payload.length % 2;
                entries.add(
                    new Log.Entry(previous.index() + entries.size() + 1, next, term, payload));
                term = next;
              }
              return new AppendEntries(term, round, previous, committed, round % 2 == 0, entries);
            });
  }

  private static Arbitrary<Integer> terms() {
    return Arbitraries.integers().between(0, 1 << 29);
  }

  private static Arbitrary<Long> numbers() {
    return Arbitraries.longs().between(0, 1L << 61);
  }

  private static Arbitrary<Position> positions() {
    return Combinators.combine(terms(), numbers()).as(Position::new);
  }

  private static Arbitrary<byte[]> payloads() {
    return Arbitraries.bytes().array(byte[].class).ofMaxSize(20);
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
