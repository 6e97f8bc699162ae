package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A handler repeats a signal that lies far back in the journal of a saga that has ended. */
class LateSignalTest {
  record Desk(String heard) {
    record Print() implements StepWithResult<Desk, String> {
      @Override
      public Reply<Desk, String> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(desk, "x".repeat(60_000));
      }

      @Override
      public Desk undo(Desk desk, String page, Turn<Desk> turn) {
        return desk;
      }
    }

    @Exposed
    record Approve() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.signal(MAILING, "m", "approved", turn.key(), new Heard());
        return desk;
      }
    }

    @Exposed
    record ApproveAndWithdraw() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.signal(MAILING, "m", "approved", turn.key(), new Noted("signal "));
        turn.cancel(MAILING, "m", new Noted("cancel"));
        return desk;
      }
    }

    record Noted(String message) implements Callback<Desk, Void> {
      @Override
      public Desk apply(Desk desk, Outcome<Void> outcome, Turn<Desk> turn) {
        return new Desk(desk.heard + message);
      }
    }

    record Heard() implements Callback<Desk, Void> {
      @Override
      public Desk apply(Desk desk, Outcome<Void> outcome, Turn<Desk> turn) {
        return new Desk(desk.heard + (outcome instanceof Outcome.Done<Void> ? "done" : "refused"));
      }
    }
  }

  private static final Saga<Integer, Integer> MAILING =
      Saga.of(
          "mailing",
          Integer.class,
          plan -> {
            plan.awaitSignal("approved", String.class, Duration.ofDays(1));
            return plan.all("pages", (n, done) -> Collections.nCopies(n, new Desk.Print().to("d")))
                .map(List::size);
          });

  private final Sim sim = Sim.of(App.named("office").object("desk", new Desk("")).saga(MAILING));

  @BeforeEach
  void complete() throws Refusal {
    SagaRun<Integer> mailing = sim.start(MAILING, "m", 400);
    sim.send(new Desk.Approve(), "ada");
    assertThat(mailing.await()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void itsCallbackComesBeforeThatOfALaterMessage() throws Refusal {
    sim.send(new Desk.ApproveAndWithdraw(), "bob");
    sim.advance(Duration.ofSeconds(10));

    assertThat(sim.state(Desk.class, "bob").heard()).isEqualTo("signal cancel");
  }

  @Test
  void itsCallbackHearsThatItIsTooLate() throws Refusal {
    sim.send(new Desk.Approve(), "bob");
    sim.advance(Duration.ofSeconds(10));

    assertThat(sim.state(Desk.class, "bob").heard()).isEqualTo("refused");
    assertThat(sim.stalled()).isEmpty();
  }
}
