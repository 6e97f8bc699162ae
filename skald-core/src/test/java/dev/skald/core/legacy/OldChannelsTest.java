package dev.skald.core.legacy;

import static dev.skald.core.legacy.OldRows.migrated;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Inbox;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.routing.Leaders;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Channels and messages as formats 1 to 3 stored them. */
class OldChannelsTest {
  private static final int LANE = Lane.EVENTS.ordinal();
  private static final byte[] BODY = {'{', '}'};

  private final Topology topology = Topology.even(1, 2);
  private final ShardSpec upper = topology.shards().getLast();
  private final LoneShard from = new LoneShard(topology.shards().getFirst());
  private final LoneShard to = new LoneShard(upper);
  private final Address object =
      IntStream.range(0, 100)
          .mapToObj(key -> new Address("type", "k" + key))
          .filter(address -> upper.holds(address.hash()))
          .findFirst()
          .orElseThrow();

  @Test
  void aChannelGoesOnFromTheMiddleOfAParcelAndLeavesNoRow() {
    byte[] begun = events("b", "c");
    byte[] large = events("d");
    // Parcel 4 is confirmed, 6 has a row of its own, and the channel's row does not count 7.
    Output numbers = out().i32(upper.end()).i32(0).varint(5).varint(7);
    BatchContext sender =
        migrated(
            from,
            Map.of(
                Table.CHANNEL.key().i32(upper.id()).u8(LANE),
                numbers.varint(begun.length + large.length).varint(0),
                Table.OUTBOX.key().i32(0).i32(-1).i64(1),
                pack(pack(out(), 4, events("a")), 5, begun),
                Table.OUTBOX.key().i32(0).i32(upper.id()).u8(LANE).i64(6),
                out().raw(large),
                Table.OUTBOX.key().i32(0).i32(-1).i64(2),
                pack(out(), 7, events("e"))));
    BatchContext receiver =
        migrated(
            to,
            Map.of(
                Table.INBOX_MARK.key().i32(0).u8(LANE),
                out().varint(5).varint(events("b").length)));
    Leaders leaders = new Leaders(new ClusterMap(topology, List.of()));
    Outbox outbox = new Outbox(sender, leaders, () -> topology);
    Inbox sendersInbox = new Inbox(sender, outbox);
    Inbox inbox = new Inbox(receiver, new Outbox(receiver, leaders, () -> topology));

    outbox.post(new Envelope.Event(object, object, "f", BODY, false, BODY, 0));
    from.commit(sender);
    outbox.sendDue(sendersInbox);
    from.sent.forEach(parcel -> inbox.receive(0, body(parcel)));
    List<String> handled = new ArrayList<>();
    to.beginRound(receiver, 0);
    inbox.drain(Lane.EVENTS, event -> handled.add(((Envelope.Event) event).handler()));
    assertThat(handled).containsExactly("c", "d", "e", "f");

    to.commit(receiver);
    inbox.tick();
    inbox.tick();
    to.sent.forEach(receipt -> sendersInbox.receiveReceipt(0, body(receipt)));
    outbox.tick();
    assertThat(outbox.backlogBytes()).isZero();
    assertThat(sender.rows.keys(Table.OUTBOX.key(), 1)).isEmpty();
    assertThat(sender.rows.keys(Table.CHANNEL.key(), 1)).isEmpty();
    assertThat(receiver.rows.keys(Table.INBOX_MARK.key(), 1)).isEmpty();
  }

  @Test
  void messagesThatWaitInRowsAreRewrittenAndASagasOtherDetailsAreNot() {
    Output parked = Table.PARKED_EVENT.key(object);
    Output refused = Table.REFUSED_MESSAGE.key(object);
    Output deferred = Table.SAGA_DETAIL.key().i32(object.hash()).i64(7).u8(2).varint(0);
    Output other = Table.SAGA_DETAIL.key().i32(object.hash()).i64(7).u8(1).varint(0);
    Output event = out().raw(events("a"));

    Rows rows =
        migrated(to, Map.of(parked, event, refused, event, deferred, event, other, event)).rows;

    for (Output key : List.of(parked, refused, deferred)) {
      assertThat(rows.require(Key.of(key), Envelope.ForHandler::read).handler()).isEqualTo("a");
    }
    assertThat(rows.require(Key.of(other), Row.Raw::read).bytes()).isEqualTo(events("a"));
  }

  @Test
  void aSagaKeepsItsCallback() {
    Output key = Table.SAGA_INPUT.key(object);

    Rows rows = migrated(to, Map.of(key, callback(out().bytes(BODY), 3).i64(1).varint(9))).rows;

    Input origin = new Input(rows.require(Key.of(key), Row.Raw::read).bytes());
    assertThat(origin.bytes()).isEqualTo(BODY);
    assertSame(ReplyTo.read(origin), new ReplyTo(object, "paid", BODY, OldKeys.DOUBTED));
  }

  @Test
  void eachMessageKeepsItsMeaningItsDoubtAndItsLength() {
    StepKey key = new StepKey(7, 1);
    SagaModel.Terms terms = new SagaModel.Terms(2, 1, 30_000, true);
    Output start = between(out().u8(14));
    terms.writeTo(start);
    ReplyTo plain = new ReplyTo(object, "paid", BODY, 0);
    ReplyTo doubted = new ReplyTo(object, "paid", BODY, OldKeys.DOUBTED);
    Map.of(
            key.writeTo(between(out().u8(13).varint(1).u8(11)))
                .string("h")
                .bytes(BODY)
                .bool(true)
                .varint(9),
            new Envelope.Step(object, object, key, "h", BODY, true, OldKeys.DOUBTED),
            key.writeTo(between(out().u8(13).varint(1).u8(2))),
            new Envelope.Undo(object, object, key, OldKeys.DOUBTED),
            key.writeTo(between(out().u8(12))).varint(900),
            new Envelope.Undo(object, object, key, 0),
            callback(start.bytes(BODY), 3).i64(1).varint(9).i64(2),
            new Envelope.Start(object, object, terms, BODY, doubted, 0),
            callback(between(out().u8(8)).varint(2).string("go").bytes(BODY), 2).i64(1),
            new Envelope.Signal(object, object, 2, "go", BODY, plain),
            callback(between(out().u8(9)), 1),
            new Envelope.Cancel(object, object, plain))
        .forEach(
            (old, message) -> {
              Input rewritten = new Input(OldMessages.rewrite(old.toBytes()));
              assertSame(Envelope.read(rewritten), message);
              assertThat(rewritten.position()).isEqualTo(old.size());
            });
  }

  private static void assertSame(@Nullable Object actual, Object expected) {
    assertThat(actual)
        .usingRecursiveComparison()
        .withEqualsForType(Address::equals, Address.class)
        .isEqualTo(expected);
  }

  /** Of format 3's kind, which ends in a number that is now left out. */
  private byte[] events(String... handlers) {
    Output events = out();
    for (String handler : handlers) {
      between(events.u8(10)).string(handler).bytes(BODY).bool(false).varint(0).i64(77);
    }
    return events.toBytes();
  }

  private Output between(Output out) {
    return object.writeTo(object.writeTo(out));
  }

  private Output callback(Output out, int kind) {
    return object.writeTo(out.u8(kind)).string("paid").bytes(BODY);
  }

  private Output pack(Output row, long number, byte[] parcel) {
    return row.i32(upper.id()).u8(LANE).varint(number).bytes(parcel);
  }

  private static Input body(byte[] frame) {
    return new Input(frame, 1 + Integer.BYTES, frame.length);
  }

  private static Output out() {
    return new Output(64);
  }
}
