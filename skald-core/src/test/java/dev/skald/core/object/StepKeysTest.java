package dev.skald.core.object;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Counters;
import dev.skald.core.context.LoneShard;
import dev.skald.core.context.SlowCode;
import dev.skald.core.context.TurnContext;
import dev.skald.core.deploy.Agreement;
import dev.skald.core.model.Catalog;
import dev.skald.core.port.Observer;
import dev.skald.core.state.Key;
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
