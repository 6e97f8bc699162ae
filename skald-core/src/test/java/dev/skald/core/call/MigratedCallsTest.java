package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.core.call.outgoing.Repeats;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.identity.CallKey;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.legacy.OldRows;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Calls and requests that formats 1 to 3 saved keep their keys, and obey the same rules. */
class MigratedCallsTest {
  private static final URI BANK = URI.create("http://bank.test/");

  private static final Address OWNER = new Address("sale", "s");
  private static final StepKey STEP = new StepKey(0xabc, 2);

  // Format 3's notes on a request.
  private static final int NONE = 0;
  private static final int HAS_BUILD = 4;
  private static final int FOLLOWED = 32;

  @Test
  void aCallOfFormat1KeepsItsKeyAndItsDoubtAndIsCounted() {
    ServiceQueue queue = migrated(head().u8(0).varint(5).varint(1));

    Call call = queue.get(Key.of(rowKey()));
    assertThat(call.idempotencyKey()).isEqualTo("%08x0000000000000abc-2", OWNER.hash());
    assertThat(call.stats().inDoubt()).isTrue();
    assertThat(queue.size(CallQueue.RETRIES)).isEqualTo(1);
    assertThat(queue.inheritedPace().normalRate()).isEqualTo(40);
  }

  @Test
  void aCallOfFormat3KeepsEveryField() {
    Output row = OWNER.writeTo(head().u8(3)).string("paid").varint(0).i64(1).varint(9);
    row.raw(new byte[7]).string("trace").i64(0xdef).bool(true).varint(9);
    row.i64(1).i64(2).i64(3).i64(4).i64(5);

    Call call = migrated(row).get(Key.of(rowKey()));
    assertThat(call.idempotencyKey()).isEqualTo("%08x0000000000000def-0", OWNER.hash());
    assertThat(call.id().status()).isEqualTo(CallKey.Status.MAY_HAVE_ANOTHER);
    assertThat(call.epoch()).isEqualTo(OldKeys.DOUBTED);
    assertThat(call.replyTo()).hasFieldOrPropertyWithValue("epoch", OldKeys.DOUBTED);
    assertThat(call.trace()).isEqualTo("trace");
    assertThat(call.stats().leftOpen()).isTrue();
    assertThat(call.askedWait()).isEqualTo(new AskedWait(1, 2, 3, 4, 5));
  }

  @Test
  void anActionRepeatsItsRequestAndNoOther() throws Failure {
    Repeats repeats = saved("old-key", HAS_BUILD | FOLLOWED);
    Http.Request again = post("/customers", 1).header("Idempotency-Key", "old-key");

    assertThat(ask(repeats, again, false).headers()).containsValue("old-key");
    assertThatThrownBy(() -> ask(repeats, post("/charges", 2), false))
        .hasMessageContaining("The first is POST /customers under old-key");
  }

  @Test
  void anHttpActionSendsWhatWasSaved() throws Failure {
    Http.Request sent = ask(saved("old-key", NONE), post("/customers", 2), true);

    assertThat(sent.headers()).containsEntry("Idempotency-Key", "old-key");
    assertThat((byte[]) sent.body()).asString(UTF_8).isEqualTo("1");
  }

  @Test
  void unlessAnotherRequestFollowedIt() {
    Repeats repeats = saved("call", HAS_BUILD | FOLLOWED);

    assertThatThrownBy(() -> ask(repeats, post("/customers", 2), true))
        .hasMessageContaining("body differs");
  }

  /** Format 2 has no notes on any request. */
  @Test
  void orMayHaveFollowedIt() {
    Repeats repeats = saved("call", NONE);

    assertThatThrownBy(() -> ask(repeats, post("/charges", 1), true))
        .hasMessageContaining("has one effect");
  }

  private static Http.Request ask(Repeats repeats, Http.Request request, boolean sole)
      throws Failure {
    SavedRequest fresh = repeats.describe(request, sole);
    return repeats.admit(fresh, false, true).rebuild(request, fresh);
  }

  private static Http.Request post(String path, int body) {
    return Http.post(BANK.resolve(path), body);
  }

  /** An attempt at a call that has posted 1 to /customers, after its row has been rewritten. */
  private static Repeats saved(String key, int notes) {
    Output row = head().u8(0).varint(5).varint(1).varint(1).varint(0).varint(0).string("reset");
    row.varint(1).string(key).string("POST").string("/customers").string("application/json");
    row.bool(false).bytes("1".getBytes(UTF_8)).u8(notes);
    if ((notes & HAS_BUILD) != 0) {
      row.i64(7);
    }
    AttemptStats stats = migrated(row).get(Key.of(rowKey())).stats();
    return new Repeats(stats.progress(), KeyPolicy.DEFAULT, "call", false);
  }

  /** A call up to its callback. */
  private static Output head() {
    Output row = STEP.writeTo(OWNER.writeTo(new Output(64)));
    return row.u8(0).string("charge").string("{}").varint(0);
  }

  private static Output rowKey() {
    return STEP.writeTo(Table.CALL.key().string("bank").u8(CallQueue.RETRIES.ordinal()).i64(5));
  }

  private static ServiceQueue migrated(Output call) {
    LoneShard shard = new LoneShard(Topology.even(1, 1).shards().getFirst());
    Output totals = new Output(16).varint(40).varint(0).varint(0).varint(0).varint(Topology.HASHES);
    OldRows.migrated(shard, Map.of(rowKey(), call, Table.SERVICE.key().string("bank"), totals));
    return new ServiceQueue(shard.newContext(), "bank", new ResidentCalls());
  }
}
