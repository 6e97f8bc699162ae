package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.Unknown;
import dev.skald.api.Work;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A build never does work without a value that a newer build has put in an added field. */
class AddedFieldsTest {
  private static final int SEEDS = 20;
  private static final int WALLETS = 6;
  private static final long PRICE = 10;
  private static final long FEE = 1;

  record Order(String wallet, boolean rush) {}

  record Old(long spent) {
    record Debit(long cents) implements Step<Old> {
      @Override
      public Old apply(Old wallet, Turn<Old> turn) {
        return new Old(wallet.spent + cents);
      }

      @Override
      public Old undo(Old wallet, Turn<Old> turn) {
        return new Old(wallet.spent - cents);
      }
    }

    record Bill(long cents) implements Event<Old> {
      @Override
      public Old apply(Old wallet, Turn<Old> turn) {
        return new Old(wallet.spent + cents);
      }
    }

    @Exposed
    record BillLater(boolean rush) implements Event<Old> {
      @Override
      public Old apply(Old wallet, Turn<Old> turn) {
        turn.schedule("bill", turn.now().plus(Duration.ofHours(1)), new Old.Bill(PRICE));
        return wallet;
      }
    }
  }

  /** It adds a fee for a rush. */
  record New(long spent) {
    record Debit(long cents, Optional<Long> fee) implements Step<New> {
      @Override
      public New apply(New wallet, Turn<New> turn) {
        return new New(wallet.spent + cents + fee.orElse(0L));
      }

      @Override
      public New undo(New wallet, Turn<New> turn) {
        return new New(wallet.spent - cents - fee.orElse(0L));
      }
    }

    record Bill(long cents, Optional<Long> fee) implements Event<New> {
      @Override
      public New apply(New wallet, Turn<New> turn) {
        return new New(wallet.spent + cents + fee.orElse(0L));
      }
    }

    @Exposed
    record BillLater(boolean rush) implements Event<New> {
      @Override
      public New apply(New wallet, Turn<New> turn) {
        turn.schedule(
            "bill", turn.now().plus(Duration.ofHours(1)), new New.Bill(PRICE, feeFor(rush)));
        return wallet;
      }
    }
  }

  private static Optional<Long> feeFor(boolean rush) {
    return rush ? Optional.of(FEE) : Optional.empty();
  }

  private static final Saga<Order, Boolean> OLD_BUY =
      buying(order -> new Old.Debit(PRICE).to(order.wallet));
  private static final Saga<Order, Boolean> NEW_BUY =
      buying(order -> new New.Debit(PRICE, feeFor(order.rush)).to(order.wallet));
  private static final App OLD = App.named("shop").object("wallet", new Old(0)).saga(OLD_BUY);
  private static final App NEW = App.named("shop").object("wallet", new New(0)).saga(NEW_BUY);

  private static Saga<Order, Boolean> buying(Function<Order, Work<Void>> debit) {
    return Saga.of(
        "buy",
        Order.class,
        plan -> {
          plan.deadline(Duration.ofDays(30)).step("debit", (order, done) -> debit.apply(order));
          return plan.awaitSignal("shipped", Boolean.class, Duration.ofDays(20));
        });
  }

  /**
   * A step that one build applied with its fee, and the other undid without, would leave a cent.
   */
  @Test
  void undoneSagasLeaveNothingWhicheverBuildsRanTheirSteps() {
    Sim.explore(
        SEEDS,
        () -> OLD,
        sim -> {
          for (App build : List.of(NEW, OLD, NEW)) {
            Deployment deployment = sim.deploy(build);
            for (boolean more = true; more; ) {
              List<SagaRun<Boolean>> runs = new ArrayList<>();
              for (int i = 0; i < WALLETS; i++) {
                String id = "s" + sim.random().nextLong();
                runs.add(sim.start(OLD_BUY, id, new Order("w" + i, true)));
              }
              sim.advance(Duration.ofSeconds(2));
              more = deployment.nextNode();
              runs.forEach(SagaRun::cancel);
            }
            deployment.finish();
          }
          sim.advance(Duration.ofMinutes(10));
          sim.settle();

          for (int i = 0; i < WALLETS; i++) {
            assertThat(sim.state(New.class, "w" + i).spent).isZero();
          }
          assertThat(sim.stalled()).isEmpty();
        });
  }

  @Test
  void afterARollbackOnlyWorkWithAValueWaitsAndItGoesOnWithTheNewerBuild() throws Refusal {
    Sim sim = Sim.of(OLD);
    sim.upgrade(NEW);
    SagaRun<Boolean> rushed = sim.start(NEW_BUY, "rushed", new Order("ann", true));
    SagaRun<Boolean> plain = sim.start(NEW_BUY, "plain", new Order("bob", false));
    sim.send(new New.BillLater(true), "cat");
    sim.send(new New.BillLater(false), "dan");
    sim.advance(Duration.ofSeconds(1));

    sim.upgrade(OLD);
    rushed.cancel();
    plain.cancel();
    sim.advance(Duration.ofHours(2));

    assertThat(plain.status()).isEqualTo(Status.COMPENSATED);
    assertThat(rushed.status()).isEqualTo(Status.COMPENSATING);
    assertThat(spent(sim)).containsExactly(PRICE + FEE, 0L, 0L, PRICE);
    assertThat(sim.stalled())
        .anyMatch(line -> line.contains("Debit lacks the stored field \"fee\""))
        .anyMatch(line -> line.contains("Bill lacks the stored field \"fee\""));

    sim.upgrade(NEW);
    sim.advance(Duration.ofHours(2));

    assertThat(rushed.status()).isEqualTo(Status.COMPENSATED);
    assertThat(spent(sim)).containsExactly(0L, 0L, PRICE + FEE, PRICE);
    assertThat(sim.stalled()).isEmpty();
  }

  private static List<Long> spent(Sim sim) {
    return Stream.of("ann", "bob", "cat", "dan")
        .map(key -> sim.stateJson(Old.class, key).path("spent").asLong())
        .toList();
  }

  record Lenient(long spent) {
    record Bill(long cents, Unknown rest) implements Event<Lenient> {
      @Override
      public Lenient apply(Lenient wallet, Turn<Lenient> turn) {
        return new Lenient(wallet.spent + cents);
      }
    }
  }

  @Test
  void aFieldIsRemovedOnlyWithAnUnknownThatPassesOverIt() throws Refusal {
    Sim sim = Sim.of(App.named("shop").object("wallet", new New(0)));
    sim.send(new New.BillLater(true), "ann");

    assertThatThrownBy(() -> sim.upgrade(App.named("shop").object("wallet", new Old(0))))
        .hasMessageContainingAll("wallet.bill", "/fee", "Unknown");

    sim.upgrade(App.named("shop").object("wallet", new Lenient(0)));
    sim.advance(Duration.ofHours(2));

    assertThat(sim.state(Lenient.class, "ann").spent).isEqualTo(PRICE);
  }
}
