package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.frame.Frames;
import dev.skald.core.routing.Leaders;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A saga's shard and an object's, each with other work that keeps its commits flowing. */
class PiggybackWaitsTest {
  private final Topology topology = Topology.even(1, 2);
  private Side sagas = new Side(0, Format.newest());
  private Side objects = new Side(1, Format.newest());
  private boolean otherWork = true;

  private final class Side {
    final LoneShard shard;
    final Address resident;
    final Leaders leaders = new Leaders(new ClusterMap(topology, List.of()));
    final List<Envelope> handled = new ArrayList<>();
    final List<Frames.Kind> delivered = new ArrayList<>();
    BatchContext context;
    Outbox outbox;
    Inbox inbox;

    Side(int ordinal, int format) {
      shard = new LoneShard(topology.shards().get(ordinal));
      shard.format = format;
      resident =
          IntStream.range(0, 100)
              .mapToObj(key -> new Address("type", "k" + key))
              .filter(address -> topology.ordinalOf(address.hash()) == ordinal)
              .findFirst()
              .orElseThrow();
      context = new BatchContext(shard.replica());
      outbox = new Outbox(context, leaders, () -> topology);
      inbox = new Inbox(context, outbox);
    }

    void elect() {
      context = new BatchContext(shard.replica());
      outbox = new Outbox(context, leaders, () -> topology);
      inbox = new Inbox(context, outbox);
    }

    void handle() {
      shard.beginRound(context, 0);
      for (Lane lane : Lane.values()) {
        inbox.drain(
            lane,
            message -> {
              handled.add(message);
              if (message instanceof Envelope.Step step) {
                outbox.post(replyTo(step));
              }
            });
      }
    }

    void commit() {
      shard.commit(context);
      outbox.sendDue(inbox);
    }

    void deliverTo(Side other) {
      for (byte[] frame : shard.sent) {
        Input in = new Input(frame);
        Frames.Kind kind = Frames.kind(in);
        in.i32();
        delivered.add(kind);
        if (kind == Frames.Kind.PARCEL) {
          other.inbox.receive(0, in);
        } else {
          other.inbox.receiveReceipt(0, in);
        }
      }
      shard.sent.clear();
    }

    void tick() {
      shard.beginRound(context, Leaders.TICK_MILLIS);
      context.batch.tick();
      outbox.tick();
      inbox.tick();
      outbox.sendDue(inbox);
      handle();
      if (otherWork) {
        context.batch.await();
      }
      if (context.batch.due(false)) {
        commit();
      }
    }
  }

  @BeforeEach
  void getCommitsFlowing() {
    pass(400);
  }

  @Test
  void aStepItsReplyAndItsReleaseNeedOneLoneReceiptAndNoWatch() {
    exchange(1);
    pass(500);
    objects.leaders.liveness().watch(0).awaited = false;
    sagas.leaders.liveness().watch(0).awaited = false;
    release(1);
    pass(10_000);

    assertThat(sagas.delivered).containsExactly(Frames.Kind.PARCEL, Frames.Kind.PARCEL);
    assertThat(objects.delivered).containsExactly(Frames.Kind.PARCEL, Frames.Kind.RECEIPT);
    assertThat(sagas.outbox.backlogBytes() + objects.outbox.backlogBytes()).isZero();
    assertThat(objects.leaders.liveness().watch(0).awaited).isFalse();
    assertThat(sagas.leaders.liveness().watch(0).awaited).isFalse();
  }

  @Test
  void aReleaseRidesAheadOfTheNextStep() {
    exchange(1);
    release(1);
    sagas.delivered.clear();
    pass(PiggybackWaits.RELEASE_MILLIS - Leaders.TICK_MILLIS);
    assertThat(sagas.delivered).as("any frame, before its time is up").isEmpty();

    exchange(2);
    assertThat(objects.handled.get(1)).isInstanceOf(Envelope.FreeKey.class);
    assertThat(objects.handled.get(2)).isInstanceOf(Envelope.Step.class);
  }

  @Test
  void aReleaseThatNothingFollowsLeavesAfterTwoTicksThoughCommitsFlow() {
    exchange(1);
    release(1);
    pass(2 * Leaders.TICK_MILLIS);

    assertThat(objects.handled).last().isInstanceOf(Envelope.FreeKey.class);
  }

  @Test
  void aReleaseThatHasWaitedLeavesWithACommitAndNeverInAWriteOfItsOwn() {
    exchange(1);
    release(1);
    pass(PiggybackWaits.RELEASE_MILLIS - Leaders.TICK_MILLIS);
    sagas.shard.beginRound(sagas.context, Leaders.TICK_MILLIS);
    sagas.context.batch.tick();
    sagas.outbox.tick();
    sagas.outbox.sendDue(sagas.inbox);
    assertThat(sagas.shard.sent).isEmpty();

    sagas.commit();
    assertThat(sagas.shard.sent).hasSize(1);
  }

  @Test
  void aReleaseIsWorthNoCommit() {
    exchange(1);
    release(1);
    while (sagas.shard.sent.isEmpty()) {
      sagas.tick();
    }
    sagas.deliverTo(objects);
    objects.handle();
    objects.context.batch.tick();

    assertThat(objects.handled).hasSize(2);
    assertThat(objects.context.batch.due(false)).isFalse();
  }

  @Test
  void nothingLingersOnceCommitsStopFlowing() {
    exchange(1);
    release(1);
    otherWork = false;
    pass(400);

    assertThat(objects.handled).hasSize(2);
    assertThat(sagas.outbox.backlogBytes() + objects.outbox.backlogBytes()).isZero();
  }

  @Test
  void aLostReplyIsSentAgainAsSoonAsItsStepIsRepeated() {
    sendStep(1);
    objects.shard.sent.clear();
    pass(500);

    assertThat(sagas.handled).hasSize(1);
    assertThat(objects.handled).hasSize(1);
  }

  @Test
  void aLaterReceiptDoesNotHideALostReply() {
    exchange(1);
    sendStep(2);
    objects.shard.sent.clear();
    release(1);
    otherWork = false;
    pass(400);

    assertThat(sagas.handled).hasSize(2);
  }

  @Test
  void aNewLeaderAsksAtOnceForAReplyThatTheOldOneHadNotHandled() {
    sendStep(1);
    objects.deliverTo(sagas);
    sagas.commit(); // The receipt that the reply bore must not be in this batch.
    sagas.elect();
    pass(100);

    assertThat(sagas.handled).hasSize(1);
  }

  @Test
  void aLostReleaseIsRepeatedInTheEnd() {
    exchange(1);
    release(1);
    while (sagas.shard.sent.isEmpty()) {
      sagas.tick();
    }
    sagas.shard.sent.clear();
    pass(PiggybackWaits.SENDER_MILLIS + 200);

    assertThat(objects.handled).hasSize(2);
    assertThat(sagas.outbox.backlogBytes()).isZero();
  }

  private static Envelope replyTo(Envelope.Step step) {
    return new Envelope.StepReply(
        step.saga(), step.key(), Envelope.StepReply.Kind.APPLIED, "", new byte[0]);
  }

  /** Leaves the reply among what the object's shard has sent. */
  private void sendStep(int number) {
    sagas.outbox.post(
        new Envelope.Step(
            sagas.resident, objects.resident, new StepKey(0, number), "h", new byte[0], true, 0));
    sagas.commit();
    sagas.deliverTo(objects);
    objects.handle();
    objects.commit();
  }

  private void exchange(int number) {
    sendStep(number);
    objects.deliverTo(sagas);
    sagas.handle();
    sagas.commit();
  }

  private void release(int number) {
    sagas.outbox.post(new Envelope.FreeKey(objects.resident.hash(), new StepKey(0, number)));
    sagas.commit();
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += Leaders.TICK_MILLIS) {
      sagas.tick();
      sagas.deliverTo(objects);
      objects.tick();
      objects.deliverTo(sagas);
    }
  }
}
