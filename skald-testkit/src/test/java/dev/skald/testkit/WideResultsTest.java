package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Reply;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideResultsTest {
  private static final int PARTS = 200;
  private static final AtomicInteger MADE = new AtomicInteger();

  public record Quote(List<Integer> prices) {
    public Quote {
      MADE.incrementAndGet();
    }
  }

  public record Part() {
    public record Ask(int price) implements StepWithResult<Part, Quote> {
      @Override
      public Reply<Part, Quote> apply(Part part, Turn<Part> turn) {
        return new Reply<>(part, new Quote(new ArrayList<>(List.of(price))));
      }

      @Override
      public Part undo(Part part, Quote quote, Turn<Part> turn) {
        return part;
      }
    }
  }

  public record Order(int parts) {}

  private static final Saga<Order, Integer> PAIRS =
      Saga.of(
          "pairs",
          Order.class,
          plan -> {
            Result<List<Quote>> first =
                plan.each(
                    "first",
                    order -> IntStream.range(0, order.parts).boxed().toList(),
                    i -> new Part.Ask(i).to("p" + i));
            // Two pieces use each quote, and each of them empties its own copy.
            Result<List<Quote>> second =
                plan.all(
                    "second",
                    (order, done) ->
                        IntStream.range(0, order.parts)
                            .mapToObj(i -> done.get(first).get(i / 2).prices.removeFirst())
                            .map(price -> new Part.Ask(price).to("p" + price))
                            .toList());
            return second.map(all -> all.stream().mapToInt(each -> each.prices.getFirst()).sum());
          });

  @Test
  void askingForAWideStepsResultsForEachPieceTakesLinearWork() {
    MADE.set(0);
    Sim sim = Sim.of(App.named("parts").object("part", new Part()).saga(PAIRS));

    SagaRun<Integer> run = sim.start(PAIRS, "a", new Order(PARTS));

    assertThat(run.await()).isEqualTo(SagaRun.Status.COMPLETED);
    assertThat(run.result(Integer.class)).isEqualTo(PARTS / 2 * (PARTS / 2 - 1));
    assertThat(MADE).hasValueLessThan(30 * PARTS);
  }
}
