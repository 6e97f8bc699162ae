package dev.skald.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The collections that keep requests by id, against the JDK's. */
class IdsTest {
  private final Random random = new Random(1);

  @Test
  void anIdSetHoldsWhatAHashSetWould() {
    IdSet ids = new IdSet();
    Set<Long> model = new HashSet<>();
    for (int step = 0; step < 100_000; step++) {
      long id = random.nextLong(1, 2 + step / 50);
      assertThat(ids.contains(id)).isEqualTo(model.contains(id));
      if (random.nextBoolean()) {
        ids.add(id);
        model.add(id);
      } else {
        ids.remove(id);
        model.remove(id);
      }
    }
  }

  @Test
  void sentGroupsKeepEachGroupWhileTheRingGrowsAndShrinks() {
    SentGroups sent = new SentGroups(Integer.MAX_VALUE - 1000L);
    Map<Long, RequestGroup> model = new HashMap<>();
    for (int step = 1; step <= 50_000; step++) {
      RequestGroup group =
          new RequestGroup(Topology.even(1, 1).shardOf(0), List.of(), 0, answers -> {});
      model.put(sent.add(group), group);
      long id = sent.nextId() - random.nextInt(300);
      assertThat(sent.get(id)).isSameAs(model.get(id));
      if (model.remove(id) != null) {
        sent.remove(id);
      }
      if (step % 5000 == 0) {
        model.forEach((key, value) -> assertThat(sent.get(key)).isSameAs(value));
        model.keySet().forEach(sent::remove);
        model.clear();
      }
      if (step % 7 == 0) {
        sent.trim();
      }
    }
  }
}
