package dev.skald.core.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Counters;
import dev.skald.core.context.Failure;
import dev.skald.core.context.LoneShard;
import dev.skald.core.context.SlowCode;
import dev.skald.core.context.TurnContext;
import dev.skald.core.deploy.Agreement;
import dev.skald.core.model.Address;
import dev.skald.core.model.Catalog;
import dev.skald.core.port.Observer;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.wire.Bytes;
import org.junit.jupiter.api.Test;

class StepKeysTest {
  private final StepKeys keys =
      new StepKeys(
          new TurnContext(
              new LoneShard(Topology.even(1, 1).shards().getFirst()).replica(),
              new Catalog(App.named("empty")),
              () -> Agreement.INITIAL,
              new SlowCode(),
              Observer.NONE,
              new Counters()));

  @Test
  void aDeletionReadsVeryManyKeysOverSeveralTriesAndMissesNoNewStep() throws Failure {
    Address object = new Address("stock", "hot");
    for (int saga = 1; saga <= 50_000; saga++) {
      keys.add(StepKeys.keyOf(object.hash(), new StepKey(saga, 0)), StepKeys.Taken.CLOSED);
    }
    assertThatThrownBy(() -> keys.anyUndoable(object))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ResultCode.BUSY));
    assertThat(keys.anyUndoable(object)).isFalse();

    Key early = StepKeys.keyOf(object.hash(), new StepKey(0, 0));
    keys.add(early, new StepKeys.Taken(object, "reserve", Bytes.EMPTY, Bytes.EMPTY, false));

    assertThat(keys.anyUndoable(object)).isTrue();
  }

  @Test
  void freeingAKeyTwiceHidesNoLaterFence() {
    Key key = StepKeys.keyOf(7, new StepKey(1, 0));
    keys.add(key, StepKeys.Taken.CLOSED);
    keys.remove(key);

    keys.remove(key);
    assertThat(keys.find(key)).isNull();

    keys.add(key, StepKeys.Taken.CLOSED);
    assertThat(keys.find(key)).isEqualTo(StepKeys.Taken.CLOSED);
  }
}
