package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Plan;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideUndosTest {
  private static final int STAGES = 2;
  private static final List<Integer> STAGES_UNDONE = new ArrayList<>();

  public record Seat(int holds) {
    public record Hold(int stage) implements Step<Seat> {
      @Override
      public Seat apply(Seat seat, Turn<Seat> turn) throws Refusal {
        if (stage == STAGES) {
          throw new Refusal("it is taken");
        }
        return new Seat(seat.holds + 1);
      }

      @Override
      public Seat undo(Seat seat, Turn<Seat> turn) {
        STAGES_UNDONE.add(stage);
        return new Seat(seat.holds - 1);
      }
    }
  }

  public record Booking(int seats) {}

  private static void holdAll(Plan<Booking> plan, int stage) {
    plan.each(
        "hold" + stage,
        booking -> IntStream.range(0, booking.seats).boxed().toList(),
        i -> new Seat.Hold(stage).to("s" + i));
  }

  private static final Saga<Booking, Void> BOOK =
      Saga.of(
          "book",
          Booking.class,
          plan -> {
            holdAll(plan, 0);
            holdAll(plan, 1);
            return plan.step("last", (booking, done) -> new Seat.Hold(STAGES).to("s0"));
          });

  @ParameterizedTest
  @ValueSource(ints = {2, 300, 2400})
  void aStageIsUndoneWholeBeforeTheOneBeforeIt(int seats) {
    STAGES_UNDONE.clear();
    Sim sim = Sim.of(App.named("hall").object("seat", new Seat(0)).saga(BOOK));

    SagaRun<Void> run = sim.start(BOOK, "a", new Booking(seats));

    assertThat(run.await()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(STAGES_UNDONE).hasSize(STAGES * seats);
    assertThat(STAGES_UNDONE.reversed()).isSorted();
  }
}
