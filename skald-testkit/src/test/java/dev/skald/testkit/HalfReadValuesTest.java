package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A build that has read a value in part neither refuses its work nor fails it. */
class HalfReadValuesTest {
  private static final long PRICE = 400;

  record Old(long paid, List<Terms> terms) {
    static final Keyed<Terms> TERMS = new Keyed<>("terms", Terms.class);

    record Terms(long balance) {}

    record Pay(boolean throwing) implements Event<Old> {
      @Override
      public Old apply(Old account, Turn<Old> turn) throws Refusal {
        return account.decline(turn, throwing);
      }
    }

    record Debit(boolean throwing) implements Step<Old> {
      @Override
      public Old apply(Old account, Turn<Old> turn) throws Refusal {
        return account.decline(turn, throwing);
      }

      @Override
      public Old undo(Old account, Turn<Old> turn) {
        return account;
      }
    }

    private Old decline(Turn<Old> turn, boolean throwing) throws Refusal {
      Terms read = turn.get(TERMS, "main").orElseGet(terms::getFirst);
      if (throwing) {
        throw new IllegalStateException("a balance of " + read.balance);
      }
      throw new Refusal("a balance of " + read.balance);
    }
  }

  record New(long paid, List<CreditTerms> terms) {
    static final Keyed<CreditTerms> TERMS = new Keyed<>("terms", CreditTerms.class);

    record CreditTerms(long balance, long overdraft) {}

    @Exposed
    record Open(boolean inCollection, boolean throwing) implements Event<New> {
      @Override
      public New apply(New account, Turn<New> turn) {
        CreditTerms terms = new CreditTerms(0, 2 * PRICE);
        turn.schedule("pay", turn.now().plus(Duration.ofMinutes(2)), new Pay(throwing));
        if (inCollection) {
          turn.put(TERMS, "main", terms);
        }
        return new New(0, inCollection ? List.of() : List.of(terms));
      }
    }

    record Pay(boolean throwing) implements Event<New> {
      @Override
      public New apply(New account, Turn<New> turn) {
        return new New(account.paid + PRICE, account.terms);
      }
    }

    record Debit(boolean throwing) implements Step<New> {
      @Override
      public New apply(New account, Turn<New> turn) {
        return new New(account.paid + PRICE, account.terms);
      }

      @Override
      public New undo(New account, Turn<New> turn) {
        return new New(account.paid - PRICE, account.terms);
      }
    }
  }

  private static Saga<Boolean, Void> buying(Function<Boolean, Step<?>> debit) {
    return Saga.of(
        "buy",
        Boolean.class,
        plan ->
            plan.deadline(Duration.ofDays(30))
                .step("debit", (throwing, done) -> debit.apply(throwing).to("ann")));
  }

  private static final Saga<Boolean, Void> OLD_BUY = buying(Old.Debit::new);
  private static final App OLD =
      App.named("bank").object("account", new Old(0, List.of())).saga(OLD_BUY);
  private static final App NEW =
      App.named("bank").object("account", new New(0, List.of())).saga(buying(New.Debit::new));

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void itsWorkWaitsForABuildThatReadsItAll(boolean inCollection, boolean throwing) {
    Sim.explore(
        3,
        () -> NEW,
        sim -> {
          sim.send(new New.Open(inCollection, throwing), "ann");
          sim.forceDeploy(OLD).finish();
          SagaRun<Void> run = sim.start(OLD_BUY, "hat", throwing);
          sim.advance(Duration.ofMinutes(4));

          assertThat(run.status()).isEqualTo(Status.RUNNING);
          assertThat(sim.stalled()).isNotEmpty().allMatch(line -> line.contains("overdraft"));

          sim.forceDeploy(NEW).finish();
          sim.advance(Duration.ofMinutes(4));

          assertThat(run.status()).isEqualTo(Status.COMPLETED);
          assertThat(sim.state(New.class, "ann").paid).isEqualTo(2 * PRICE);
          assertThat(sim.stalled()).isEmpty();
        });
  }
}
