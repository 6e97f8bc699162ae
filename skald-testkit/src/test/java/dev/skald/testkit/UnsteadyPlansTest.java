package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Plans whose functions do not give the same each time that they run. */
class UnsteadyPlansTest {
  record Inbox(long mails) {
    record Mail() implements Event<Inbox> {
      @Override
      public Inbox apply(Inbox inbox, Turn<Inbox> turn) {
        return new Inbox(inbox.mails + 1);
      }
    }
  }

  private boolean open = true;

  private static App app(Saga<?, ?> saga) {
    return App.named("shop").object("inbox", new Inbox(0)).saga(saga);
  }

  /** What {@code throw} does in a language with no checked exceptions. */
  @SuppressWarnings("unchecked")
  private static <T extends Exception> void raise(Exception thrown) throws T {
    throw (T) thrown;
  }

  @Test
  void aFinalStepsFunctionThatRefusesStallsItsSagaUntilItGivesWork() {
    Saga<String, ?> order =
        Saga.of(
            "order",
            String.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish(
                        "mail",
                        (customer, done) -> {
                          if (!open) {
                            UnsteadyPlansTest.<RuntimeException>raise(new Refusal("we are closed"));
                          }
                          return new Inbox.Mail().to(customer);
                        }));
    open = false;
    Sim sim = Sim.of(app(order));
    SagaRun<?> run = sim.start(order, "o", "ann");
    sim.advance(Duration.ofSeconds(5));
    assertThat(sim.stalled()).singleElement().asString().contains("mail", "we are closed");

    open = true;

    assertThat(run.await()).isEqualTo(SagaRun.Status.COMPLETED);
  }
}
