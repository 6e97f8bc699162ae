package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What the list of refused messages leaves out. */
class IncompleteListingsTest {
  record Desk() {
    @Exposed
    record Write(String to) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.send(new Letter(), to);
        return desk;
      }
    }

    record Letter() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) throws Refusal {
        throw new Refusal("it is closed");
      }
    }

    @Exposed
    record Open() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        return desk;
      }
    }

    @Exposed
    record Remove() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.delete();
        return desk;
      }
    }

    @Exposed
    record Pay() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.signal(ORDER, "o", "paid", 30);
        return desk;
      }
    }
  }

  private static final Saga<String, Integer> ORDER =
      Saga.of(
          "order",
          String.class,
          plan -> {
            plan.awaitSignal("approved", Boolean.class, Duration.ofMinutes(1));
            return plan.awaitSignal("paid", Integer.class, Duration.ofMinutes(1));
          });

  private final Sim sim = Sim.of(App.named("office").object("desk", new Desk()).saga(ORDER));

  @Test
  void anEarlySignalIsListedIfItsSagaIsUndoneBeforeTheWait() throws Refusal {
    SagaRun<Integer> order = sim.start(ORDER, "o", "");
    sim.advance(Duration.ofSeconds(5));
    sim.send(new Desk.Pay(), "ada");
    assertThat(order.await()).isEqualTo(SagaRun.Status.COMPENSATED);
    sim.settle();

    assertThat(sim.refusedMessages()).singleElement().asString().contains("paid");
  }

  @Test
  void anErasedMessageKeepsItsSendersWholeKey() throws Refusal {
    sim.send(new Desk.Open(), "bob");
    sim.send(new Desk.Write("bob"), "sales: ada");
    sim.advance(Duration.ofSeconds(5));
    assertThat(sim.refusedMessages()).singleElement().asString().contains("desk/sales: ada");

    sim.send(new Desk.Remove(), "bob");
    sim.advance(Duration.ofMinutes(1));

    String entry = sim.refusedMessages().getFirst();
    assertThat(entry).contains("desk/sales: ada: it was refused").doesNotContain("closed");
  }
}
