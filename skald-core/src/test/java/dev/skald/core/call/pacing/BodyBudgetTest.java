package dev.skald.core.call.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Budgets;
import dev.skald.core.memory.Use;
import dev.skald.core.port.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
  private static final int BODY = 1 << 20;

  private final Budget node = new Budgets(240 << 20).of(Use.CALLS);
  private long now;

  /** Of 48 shards, for each of 8 services. */
  private final List<BodyBudget> slow =
      IntStream.range(0, 48 * 8).mapToObj(i -> ofAShard("slow" + i % 8)).toList();

  private BodyBudget ofAShard(String service) {
    return new BodyBudget(Settings.DEFAULT, node.open(() -> now, service));
  }

  private void fill() {
    slow.stream().filter(BodyBudget::hasRoom).forEach(bodies -> bodies.hold(BODY));
  }

  @Test
  void theFirstCallsOfManyShardsAreBoundedTogether() {
    fill();

    assertThat(node.used()).isLessThan(3 * node.limit());
    assertThat(ofAShard("sound").hasRoom()).isTrue();
  }

  @Test
  void soAreThoseWhoseSizeShowsOnlyOnceAllAreMarked() {
    List<BodyBudget.Share> marked = slow.stream().map(BodyBudget::open).toList();
    for (int i = 0; i < slow.size(); i++) {
      marked.get(i).add(slow.get(i).overdrawn() ? 0 : BODY);
    }

    assertThat(node.used()).isLessThan(4 * node.limit());
  }

  @Test
  void anAttemptThatIsExpectedToOutgrowTheBudgetStillBegins() {
    BodyBudget bodies = slow.getFirst();
    BodyBudget.Share first = bodies.open();
    first.add(5 * node.limit());
    first.close(true);

    assertThat(bodies.hasRoom()).isTrue();
    bodies.open();
    assertThat(bodies.overdrawn()).isFalse();
  }

  @Test
  void aShardThatWaitsGetsItsTurnAndHoldsUpNoOtherService() {
    BodyBudget busy = ofAShard("slow0");
    BodyBudget waiting = ofAShard("slow0");
    BodyBudget.Share call = busy.hold(BODY);
    fill();
    for (; now < 300; now += 20) {
      assertThat(waiting.hasRoom()).isFalse();
    }
    assertThat(ofAShard("sound").hasRoom()).isTrue();

    call.close(true);
    assertThat(busy.hasRoom()).isFalse();
    assertThat(waiting.hasRoom()).isTrue();
  }
}
