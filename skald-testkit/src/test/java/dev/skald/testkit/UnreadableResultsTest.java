package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step's results are read only when they are looked at, which may be by an encoder. */
class UnreadableResultsTest {
  private static boolean unreadable;

  public record Price(int cents) {
    public Price {
      if (unreadable) {
        throw new IllegalArgumentException("this build has no such price");
      }
    }
  }

  public record Till(int cents) {
    public record Quote() implements StepWithResult<Till, Price> {
      @Override
      public Reply<Till, Price> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Price(7));
      }

      @Override
      public Till undo(Till till, Price price, Turn<Till> turn) {
        return till;
      }
    }

    public record Ring(List<Price> prices) implements Step<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return new Till(prices.stream().mapToInt(Price::cents).sum());
      }

      @Override
      public Till undo(Till till, Turn<Till> turn) {
        return new Till(0);
      }
    }
  }

  private static final Saga<String, List<Price>> BASKET =
      Saga.of(
          "basket",
          String.class,
          plan -> {
            var prices = plan.all("quote", (use, done) -> List.of(new Till.Quote().to("t")));
            plan.awaitSignal("go", String.class, Duration.ofHours(1));
            plan.step("ring", (use, done) -> new Till.Ring(passOn(use, done.get(prices))).to("t"));
            return prices;
          });

  private static List<Price> passOn(String use, List<Price> prices) {
    try {
      return switch (use) {
        case "message" -> prices;
        case "caught" -> List.copyOf(prices);
        default -> List.of();
      };
    } catch (RuntimeException swallowed) {
      return List.of();
    }
  }

  @AfterEach
  void mend() {
    unreadable = false;
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "message", "caught"})
  void aSagaWaitsForABuildThatCanReadThem(String use) {
    Sim sim = Sim.of(App.named("shop").object("till", new Till(0)).saga(BASKET));
    SagaRun<List<Price>> run = sim.start(BASKET, "b", use);
    sim.advance(Duration.ofSeconds(1));
    unreadable = true;
    run.signal("go", "");
    sim.advance(Duration.ofSeconds(1));
    assertThat(run.stalled().orElse(run.reason())).contains("can't read a stored value");

    unreadable = false;
    assertThat(run.await()).isEqualTo(SagaRun.Status.COMPLETED);
    assertThat(sim.state(Till.class, "t").cents).isEqualTo(use.equals("result") ? 0 : 7);
  }
}
