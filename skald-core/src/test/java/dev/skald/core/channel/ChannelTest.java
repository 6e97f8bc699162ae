package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.frame.Frames;
import dev.skald.core.model.Address;
import dev.skald.core.routing.Leaders;
import dev.skald.core.wire.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An outbox and an inbox on two shards, with the test as the network and as both logs. */
class ChannelTest {
  private final Topology topology = Topology.even(1, 2);
  private final Leaders leaders = new Leaders(new ClusterMap(topology, List.of()));
  private final LoneShard from = new LoneShard(topology.shards().get(0));
  private final LoneShard to = new LoneShard(topology.shards().get(1));
  private final int destination = topology.shards().get(1).id();
  private final Address neighbour =
      IntStream.range(0, 100)
          .mapToObj(key -> new Address("type", "k" + key))
          .filter(address -> topology.ordinalOf(address.hash()) == 1)
          .findFirst()
          .orElseThrow();

  private BatchContext sender = new BatchContext(from.replica());
  private Outbox outbox = new Outbox(sender, leaders, () -> topology);
  private BatchContext receiver = new BatchContext(to.replica());
  private Inbox inbox = new Inbox(receiver, receipt -> {});

  @Test
  void nothingLeavesBeforeItsBatchCommits() {
    post(1);
    tick(5000);
    assertThat(from.sent).isEmpty();

    from.commit(sender);
    deliver(from.sent);
    assertThat(handle()).containsExactly(1);
  }

  @Test
  void parcelsThatAreRepeatedOrOutOfOrderAreHandledOnceInOrder() {
    List<byte[]> parcels = commitEach(1, 2, 3);
    deliver(
        List.of(parcels.get(1), parcels.get(1), parcels.get(0), parcels.get(0), parcels.get(2)));
    assertThat(handle()).containsExactly(1, 2, 3);
    deliver(parcels);
    assertThat(handle()).isEmpty();
  }

  @Test
  void aLostParcelIsAskedForAndThoseAfterItWaitForIt() {
    List<byte[]> parcels = commitEach(1, 2, 3);
    deliver(List.of(parcels.get(2), parcels.get(0)));
    assertThat(handle()).containsExactly(1);
    to.commit(receiver);
    tick(100);
    deliver(from.sent);
    assertThat(handle()).containsExactly(2, 3);
  }

  @Test
  void aBacklogGetsThroughALinkThatReversesEveryBurst() {
    int[] numbers = IntStream.range(0, 500).toArray();
    deliver(commitEach(numbers).reversed());
    assertThat(handle()).isEqualTo(IntStream.of(numbers).boxed().toList());
  }

  @Test
  void aNewReceiverHandlesAgainOnlyWhatWasNotCommitted() {
    List<byte[]> parcels = commitEach(1, 2);
    deliver(parcels.subList(0, 1));
    assertThat(handle()).containsExactly(1);
    to.commit(receiver);
    deliver(parcels.subList(1, 2));
    assertThat(handle()).containsExactly(2);

    receiver = new BatchContext(to.replica());
    inbox = new Inbox(receiver, receipt -> {});
    deliver(parcels);
    assertThat(handle()).containsExactly(2);
  }

  @Test
  void aNewSenderSendsWhatWasCommittedAndForgetsItOnceItIsConfirmed() {
    commitEach(1, 2);
    post(3);
    sender = new BatchContext(from.replica());
    outbox = new Outbox(sender, leaders, () -> topology);
    tick(20);
    deliver(from.sent);
    assertThat(handle()).containsExactly(1, 2);
    assertThat(outbox.backlogBytes()).isPositive();

    to.commit(receiver);
    tick(20);
    tick(20);
    assertThat(outbox.backlogBytes()).isZero();
  }

  @Test
  void aReceiverThatFallsBehindHasItsSenderRefuseWorkUntilItCatchesUp() {
    for (int i = 0; i < 100; i++) {
      assertThat(i > 10 || !outbox.congested(neighbour)).isTrue();
      List<byte[]> parcel = commitEach(i);
      deliver(parcel);
      deliver(parcel); // A repeat is answered with a receipt, though nothing has been handled.
      tick(20);
    }
    assertThat(outbox.congested(neighbour)).isTrue();

    assertThat(handle()).hasSize(100);
    to.commit(receiver);
    tick(20);
    assertThat(outbox.congested(neighbour)).isFalse();
  }

  private void post(int number) {
    outbox.post(new Envelope.FreeKey(destination, new StepKey(0, number)));
  }

  /** Gives the frames, one for each number. */
  private List<byte[]> commitEach(int... numbers) {
    from.sent.clear();
    for (int number : numbers) {
      post(number);
      from.commit(sender);
    }
    List<byte[]> parcels = List.copyOf(from.sent);
    from.sent.clear();
    return parcels;
  }

  private void deliver(List<byte[]> parcels) {
    parcels.forEach(parcel -> inbox.receive(0, body(parcel)));
  }

  private List<Integer> handle() {
    List<Integer> numbers = new ArrayList<>();
    to.beginRound(receiver, 0);
    inbox.drain(Lane.ORDINARY, message -> numbers.add(((Envelope.FreeKey) message).key().branch()));
    return numbers;
  }

  /** Lets time pass on both sides, and carries the receipts back. */
  private void tick(long millis) {
    from.beginRound(sender, millis);
    to.beginRound(receiver, millis);
    outbox.tick();
    inbox.tick();
    for (byte[] frame : to.sent) {
      Input receipt = body(frame);
      receipt.varlong(); // The stamp of the last backup.
      outbox.receive(Receipt.read(receipt));
    }
    to.sent.clear();
  }

  private static Input body(byte[] frame) {
    Input in = new Input(frame);
    Frames.kind(in);
    in.i32();
    return in;
  }
}
