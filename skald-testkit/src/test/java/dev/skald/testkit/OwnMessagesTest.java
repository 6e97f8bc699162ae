package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import org.junit.jupiter.api.Test;

/** Messages that stay on their shard, as all do on the one shard of {@link Sim#of}. */
class OwnMessagesTest {
  public record Ball(long hits, boolean stopped) {
    /** Sends itself on, so many times. */
    @Exposed
    public record Hit(long left) implements Event<Ball> {
      @Override
      public Ball apply(Ball ball, Turn<Ball> turn) {
        if (left > 0 && !ball.stopped) {
          turn.send(new Hit(left - 1), turn.key());
        }
        return new Ball(ball.hits + 1, ball.stopped);
      }
    }

    @Exposed
    public record Stop() implements Event<Ball> {
      @Override
      public Ball apply(Ball ball, Turn<Ball> turn) {
        return new Ball(ball.hits, true);
      }
    }
  }

  private final Sim sim = Sim.of(App.named("game").object("ball", new Ball(0, false)));

  @Test
  void aShortExchangeHappensInTheBatchThatBeganIt() throws Refusal {
    sim.send(new Ball.Hit(20), "b");

    assertThat(sim.state(Ball.class, "b").hits()).isEqualTo(21);
  }

  @Test
  void anEndlessExchangeLeavesRoomForClients() throws Refusal {
    sim.send(new Ball.Hit(Long.MAX_VALUE), "b");
    sim.send(new Ball.Stop(), "b");

    assertThat(sim.state(Ball.class, "b").hits()).isBetween(2L, 1000L);
  }
}
