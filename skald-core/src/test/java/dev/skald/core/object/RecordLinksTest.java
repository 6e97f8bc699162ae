package dev.skald.core.object;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.context.LoneShard;
import dev.skald.core.state.Row;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.RecordKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordLinksTest {
  private static final Address CUSTOMER = new Address("customer", "c");

  private final LoneShard shard = new LoneShard(Topology.even(1, 1).shards().getFirst());

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void anAnswerThatFormat5StoredWithNoLinkIsFoundBesideLinkedOnes(int otherKeys) {
    Context old = shard.newContext();
    for (int i = 0; i < otherKeys; i++) {
      storeSorted(old, "a" + i);
    }
    RecordKey unlinked = keyOfSink("a");
    storeSorted(old, unlinked.text());
    shard.commit(old);

    RecordLinks links = new RecordLinks(shard.newContext());
    RecordKey linked = keyOfSink("b");
    links.add(CUSTOMER, linked, Long.MAX_VALUE);

    assertThat(links.keysOf(CUSTOMER, linked.record()))
        .containsExactly(unlinked.text(), linked.text());
  }

  private static void storeSorted(Context context, String key) {
    context.rows.put(Invocations.keyOf(CUSTOMER, key), new Row.Raw(new byte[16]));
  }

  private static RecordKey keyOfSink(String letter) {
    return RecordKey.parse("kafka:t:0:1:5:track:%s::call".formatted(letter.repeat(16)));
  }
}
