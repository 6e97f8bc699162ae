package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A turn may have 10,000 effects of 4 MiB, each of which counts with its key and its object's. */
class TurnLimitTest {
  private static final int MOST = 10_000;

  /** With two of these and a small message, that many effects come within 4% of the limit. */
  private static final int KEY_BYTES = 198;

  record Club(long notes) {
    @Exposed
    record Announce(int keyBytes) implements Event<Club> {
      @Override
      public Club apply(Club club, Turn<Club> turn) {
        for (int i = 0; i < MOST; i++) {
          turn.send(new Note(), key(0, keyBytes));
        }
        return club;
      }
    }

    @Exposed
    record Remind(int hours) implements Event<Club> {
      @Override
      public Club apply(Club club, Turn<Club> turn) {
        for (int i = 0; i < MOST; i++) {
          turn.schedule(key(i, KEY_BYTES), turn.now().plus(Duration.ofHours(hours)), new Note());
        }
        return club;
      }
    }

    record Note() implements Event<Club> {
      @Override
      public Club apply(Club club, Turn<Club> turn) {
        return new Club(club.notes + 1);
      }
    }
  }

  /** It does not compress. */
  private static String key(int seed, int bytes) {
    return new SplittableRandom(seed)
        .ints(bytes, 'a', 'z')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private final Sim sim = Sim.of(App.named("clubs").object("c".repeat(64), new Club(0)));
  private final String club = key(-1, KEY_BYTES);

  @Test
  void eventsMayFillIt() throws Refusal {
    sim.send(new Club.Announce(KEY_BYTES), club);
    sim.settle();

    assertThat(sim.state(Club.class, key(0, KEY_BYTES)).notes).isEqualTo(MOST);
  }

  @Test
  void soMaySchedulesThatReplaceOthersThoughTheyWriteFourTimesAsMuch() throws Refusal {
    sim.send(new Club.Remind(9), club);
    sim.send(new Club.Remind(1), club);
    sim.restart();
    sim.advance(Duration.ofHours(10));

    assertThat(sim.state(Club.class, club).notes).isEqualTo(MOST);
  }

  @Test
  void theErrorBeyondItGivesTheSize() {
    assertThatThrownBy(() -> sim.send(new Club.Announce(300), club))
        .hasMessageMatching("(?s).*has come to 8\\d{3} effects of 419\\d{4} bytes.*");
  }
}
