package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.frame.Frames;
import dev.skald.core.memory.Budgets;
import dev.skald.core.memory.Use;
import dev.skald.core.routing.Leaders;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outbox and an inbox on two shards, with the test as the network and as both logs. */
class ChannelTest {
  private final Topology topology = Topology.even(1, 2);
  private final Leaders leaders = new Leaders(new ClusterMap(topology, List.of()));
  private final LoneShard from = new LoneShard(topology.shards().get(0));
  private final LoneShard to = new LoneShard(topology.shards().get(1));
  private final Address neighbour = objectOn(1);

  private BatchContext sender = new BatchContext(from.replica());
  private Outbox outbox = new Outbox(sender, leaders, () -> topology);
  private Inbox sendersInbox = new Inbox(sender, outbox);
  private BatchContext receiver = new BatchContext(to.replica());
  private Inbox inbox = new Inbox(receiver, new Outbox(receiver, leaders, () -> topology));

  /** A new shard's first batch is always awaited. */
  @BeforeEach
  void commitTheFirstBatch() {
    commit();
  }

  @Test
  void nothingLeavesBeforeItsBatchCommits() {
    post(1);
    tick(5000);
    assertThat(from.sent).isEmpty();

    commit();
    deliver(from.sent);
    assertThat(handle()).containsExactly(1);
  }

  @Test
  void anUndoLeavesUrgentlyAndAReplyInItsLaneDoesNot() {
    StepKey key = new StepKey(0, 1);
    outbox.post(new Envelope.Undo(neighbour, neighbour, key, 0));
    commit();
    outbox.post(
        new Envelope.StepReply(neighbour, key, Envelope.StepReply.Kind.APPLIED, "h", new byte[0]));
    commit();

    assertThat(from.sent).hasSize(2);
    assertThat(from.urgent).containsExactly(from.sent.getFirst());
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
  void aMalformedParcelStopsItsChannelOnlyOnceTheMessagesBeforeItAreHandled() {
    List<byte[]> parcels = commitEach(1, 2, 3);
    byte[] cut = Arrays.copyOf(parcels.get(1), parcels.get(1).length - 1);
    deliver(List.of(parcels.get(0), cut, parcels.get(2)));
    assertThat(handle()).containsExactly(1);
    deliver(parcels);
    assertThat(handle()).containsExactly(2, 3);
  }

  @Test
  void parcelsSpillSoonerWhileTheNodeHoldsTooManyRecords() {
    from.budgets = new Budgets(1 << 30);
    electSender(from.replica());
    from.budgets.of(Use.RECORDS).open(from::millis).hold(1 << 30);
    sender.noteResidentWork();
    outbox.post(
        new Envelope.StepReply(
            neighbour, new StepKey(0, 1), Envelope.StepReply.Kind.APPLIED, "h", new byte[300_000]));
    outbox.endRound();

    assertThat(sender.rows.keys(Table.OUTBOX.key(), 10)).hasSize(1);
  }

  @Test
  void aParcelThatStaysUnreadableIsReportedUntilItIsRead() {
    Set<String> blocked = new HashSet<>();
    inbox.onBlocked((channel, cause) -> blocked.add(channel), blocked::remove);
    byte[] parcel = commitEach(1).getFirst();
    List<byte[]> cut = List.of(Arrays.copyOf(parcel, parcel.length - 1));
    deliver(cut);
    handle();
    assertThat(blocked).isEmpty();
    deliver(cut);
    handle();
    assertThat(blocked).containsExactly("message from shard 0 (STEPS)");
    deliver(List.of(parcel));
    assertThat(handle()).containsExactly(1);
    assertThat(blocked).isEmpty();
  }

  @Test
  void messagesThatWereDecodedAheadAreDroppedWithTheirParcels() {
    List<byte[]> parcels = commitEach(1, 2, 3);
    deliver(parcels);
    inbox.drain(
        Lane.STEPS,
        message -> {
          throw new BadMessageException("it makes no sense");
        });
    deliver(parcels);
    assertThat(handle()).containsExactly(1, 2, 3);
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
    inbox = new Inbox(receiver, new Outbox(receiver, leaders, () -> topology));
    deliver(parcels);
    assertThat(handle()).containsExactly(2);
  }

  @Test
  void aNewReceiverGoesOnFromTheMiddleOfAParcel() {
    post(1);
    post(2);
    commit();
    List<byte[]> parcel = List.copyOf(from.sent);
    assertThat(parcel).hasSize(1);
    deliver(parcel);
    to.beginRound(receiver, 0);
    inbox.drain(Lane.STEPS, first -> receiver.slice.cutShort());
    to.commit(receiver);

    receiver = new BatchContext(to.replica());
    inbox = new Inbox(receiver, new Outbox(receiver, leaders, () -> topology));
    deliver(parcel);
    assertThat(handle()).containsExactly(2);
  }

  @Test
  void aNewSenderSendsWhatWasCommittedAndForgetsItOnceItIsConfirmed() {
    commitEach(1, 2);
    post(3);
    electSender(from.replica());
    tick(20);
    deliver(from.sent);
    assertThat(handle()).containsExactly(1, 2);
    assertThat(outbox.backlogBytes()).isPositive();

    to.commit(receiver);
    ticks(3);
    assertThat(outbox.backlogBytes()).isZero();
  }

  @Test
  void parcelsSpillOnceTheirReceiverIsSilentAndComeBeforeLaterOnes() {
    commitEach(1, 2);
    ticks(45);
    assertThat(spilled()).isZero();
    ticks(10);
    commitEach(3);
    assertThat(spilled()).isEqualTo(2);

    electSender(from.replica());
    tick(20);
    deliver(from.sent);
    assertThat(handle()).containsExactly(1, 2, 3);
    to.commit(receiver);
    ticks(3);
    assertThat(spilled()).isZero();
    assertThat(outbox.backlogBytes()).isZero();
  }

  @Test
  void aNewShardSendsNoneOfItsParentsResidentParcelsAndItsOwnWaitForThem() {
    List<byte[]> parents = commitEach(1, 2);
    BatchContext.Replica whole = from.replica();
    electSender(
        new BatchContext.Replica(
            whole.shard().upperHalf(),
            whole.loop(),
            whole.state(),
            whole.clock(),
            whole.settings(),
            whole.budgets(),
            whole.history(),
            whole.format(),
            whole.retentionMillis()));
    tick(20);
    assertThat(from.sent).isEmpty();

    List<byte[]> own = commitEach(3);
    deliver(own);
    assertThat(handle()).isEmpty();
    deliver(parents);
    deliver(own);
    assertThat(handle()).containsExactly(1, 2, 3);
  }

  @Test
  void parcelsSpillWhenMemoryIsShort() {
    int bytes = sender.mostResidentBytes / 10;
    for (int i = 0; i < 25; i++) {
      outbox.post(step(neighbour, i, bytes));
      commit();
    }

    List<Envelope> resident = new ArrayList<>();
    Outbox.forEachResident(sender.rows, resident::add);
    assertThat(resident).hasSize(5);
    assertThat(spilled()).isEqualTo(20);
  }

  @Test
  void aReceiptRidesOnAParcelOfTheBatchThatItConfirms() {
    Outbox replies = new Outbox(receiver, leaders, () -> topology);
    replies.post(step(objectOn(0), 7, 0));
    deliver(commitEach(1));
    assertThat(handle()).containsExactly(1);
    to.commit(receiver);
    replies.sendDue(inbox);
    IntStream.range(0, 10).forEach(tick -> inbox.tick());

    assertThat(to.sent).hasSize(1);
    sendersInbox.receive(0, body(to.sent.getFirst()));
    outbox.tick();
    assertThat(outbox.backlogBytes()).isZero();
    assertThat(sender.batch.due(false)).isFalse();
  }

  @Test
  void aParcelFromAfterItsSendersCutWaitsForItsReceiversCut() {
    cut(sender);
    deliver(commitEach(1));
    assertThat(handle()).isEmpty();

    receiver.cuts.sealed();
    assertThat(handle()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAReceipt(boolean rides) {
    deliver(commitEach(1));
    cut(receiver);
    assertThat(handle()).containsExactly(1);
    Outbox replies = new Outbox(receiver, leaders, () -> topology);
    replies.post(step(objectOn(0), 7, 0));
    to.commit(receiver);
    if (rides) {
      replies.sendDue(inbox);
      sendersInbox.receive(0, body(to.sent.removeFirst()));
    }
    ticks(3);
    assertThat(outbox.backlogBytes()).isPositive();

    sender.cuts.sealed();
    outbox.tick();
    assertThat(outbox.backlogBytes()).isZero();
  }

  @Test
  void aParcelWaitsTooIfAnotherHasAlreadyBegunTheCut() {
    cut(sender);
    List<byte[]> parcels = commitEach(1);
    deliver(parcels);
    deliver(parcels);
    assertThat(handle()).isEmpty();

    receiver.cuts.sealed();
    assertThat(handle()).containsExactly(1);
  }

  @Test
  void aReleaseHurriesNoCommitAndLeavesWithTheNextParcel() {
    release(1);
    assertThat(sender.batch.due(false)).isFalse();
    commit();
    tick(20);
    assertThat(from.sent).isEmpty();

    deliver(commitEach(2));
    assertThat(handle()).containsExactly(1, 2);
  }

  @Test
  void aReleaseThatNothingFollowsLeavesAfterAWholeTick() {
    release(1);
    commit();
    ticks(2);
    deliver(from.sent);
    assertThat(handle()).containsExactly(1);
  }

  @Test
  void aReceiverThatFallsBehindHasItsSenderRefuseWorkUntilItCatchesUp() {
    for (int i = 0; i < 100; i++) {
      assertThat(i > 10 || !outbox.congested(neighbour, Lane.STEPS, false)).isTrue();
      List<byte[]> parcel = commitEach(i);
      deliver(parcel);
      deliver(parcel); // A repeat is answered with a receipt, though nothing has been handled.
      tick(20);
    }
    assertThat(outbox.congested(neighbour, Lane.STEPS, false)).isTrue();

    assertThat(handle()).hasSize(100);
    to.commit(receiver);
    ticks(2);
    assertThat(outbox.congested(neighbour, Lane.STEPS, false)).isFalse();
  }

  @Test
  void bulkWorkWaitsForAsLongAsItsReceiverHoldsItButNotForOneThatIsDown() {
    Envelope signal = new Envelope.Signal(neighbour, neighbour, 1, "go", new byte[4096], null);
    FullWindows full = new FullWindows();
    outbox.runBulk(() -> outbox.post(signal, Lane.EVENTS, true), full);
    commit();
    for (int i = 0; i < 300; i++) {
      deliver(from.sent);
      from.sent.clear();
      tick(20);
      assertThat(outbox.hasRoomIn(full)).isFalse();
    }
    assertThat(outbox.hasRoomForBulkEvents()).isTrue();

    ticks(300);
    assertThat(outbox.hasRoomIn(full)).isTrue();
  }

  private void post(int number) {
    outbox.post(step(neighbour, number, 0));
  }

  private Envelope step(Address object, int number, int bytes) {
    return new Envelope.Step(object, object, new StepKey(0, number), "h", new byte[bytes], true, 0);
  }

  private void release(int number) {
    outbox.post(new Envelope.FreeKey(neighbour.hash(), new StepKey(0, number)));
  }

  private void commit() {
    outbox.endRound();
    from.commit(sender);
    outbox.sendDue(sendersInbox);
  }

  private void electSender(BatchContext.Replica replica) {
    sender = new BatchContext(replica);
    outbox = new Outbox(sender, leaders, () -> topology);
    sendersInbox = new Inbox(sender, outbox);
  }

  private static void cut(BatchContext shard) {
    shard.cuts.reach(1);
    shard.cuts.sealed();
    shard.cuts.committed();
    shard.cuts.committed(); // A batch that follows the cut.
  }

  private int spilled() {
    return sender.rows.keys(Table.OUTBOX.key(), Integer.MAX_VALUE).size();
  }

  private Address objectOn(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(key -> new Address("type", "k" + key))
        .filter(address -> topology.ordinalOf(address.hash()) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Gives the frames, one for each number. */
  private List<byte[]> commitEach(int... numbers) {
    from.sent.clear();
    for (int number : numbers) {
      post(number);
      commit();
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
    inbox.drain(Lane.STEPS, message -> numbers.add(keyOf(message).branch()));
    return numbers;
  }

  private static StepKey keyOf(Envelope message) {
    return message instanceof Envelope.Step step ? step.key() : ((Envelope.FreeKey) message).key();
  }

  private void ticks(int count) {
    IntStream.range(0, count).forEach(tick -> tick(Leaders.TICK_MILLIS));
  }

  /** Lets time pass on both sides, and carries the receipts back. */
  private void tick(long millis) {
    from.beginRound(sender, millis);
    to.beginRound(receiver, millis);
    outbox.tick();
    inbox.tick();
    to.sent.forEach(receipt -> sendersInbox.receiveReceipt(0, body(receipt)));
    to.sent.clear();
    outbox.sendDue(sendersInbox);
  }

  private static Input body(byte[] frame) {
    Input in = new Input(frame);
    Frames.kind(in);
    in.i32();
    return in;
  }
}
