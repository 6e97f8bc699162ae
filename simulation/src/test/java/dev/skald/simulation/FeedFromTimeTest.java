package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.FeedReader;
import dev.skald.testkit.cluster.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A reader that begins at a past time, in a journal whose dates need not rise. */
class FeedFromTimeTest {
  @ParameterizedTest
  @CsvSource({"-3600000,true", "-3600000,false", "-900,true", "900,true", "3600000,true"})
  void aWrongClockHidesNoEntryThatIsDatedFromThenOn(long error, boolean restarts) {
    Stage.play(
        1,
        stage -> {
          FeedReader whole = new FeedReader("tape", stage.client::askOk);
          Node wrong = stage.leader(0);
          Node down = stage.others(wrong).getFirst();
          write(stage, 1);
          down.crash();
          stage.time.runFor(3000);
          if (restarts) {
            wrong.crash();
          }
          wrong.setClockError(error);
          if (restarts) {
            wrong.start();
          }
          write(stage, 6);
          down.start();
          write(stage, 11);
          wrong.setClockError(0);
          write(stage, 16);

          List<JsonNode> all = whole.catchUp();
          assertThat(all).hasSize(20);
          for (JsonNode entry : all) {
            long from = entry.path("time").asLong();
            assertThat(new FeedReader("tape", from, stage.client::askOk).catchUp())
                .isEqualTo(
                    all.stream().dropWhile(each -> each.path("time").asLong() < from).toList());
          }
        });
  }

  @Test
  void aSlowClockHidesNoSagaThatEndedFromThenOn() {
    Stage.play(
        1,
        stage -> {
          String type = Trip.DIRECT.name();
          FeedReader whole = new FeedReader(type, stage.client::askOk);
          Node slow = stage.leader(0);
          stage.others(slow).getFirst().crash();
          stage.time.runFor(3000);
          slow.crash();
          stage.time.runFor(5000);
          slow.setClockError(-4000);
          slow.start();
          for (int trip = 0; trip < 3; trip++) {
            stage.startTrip("trip" + trip, "account");
            stage.awaitEnd(Trip.DIRECT, "trip" + trip);
            stage.time.runFor(700);
          }

          List<JsonNode> all = whole.catchUp();
          assertThat(all).hasSize(3);
          for (int first = 0; first < all.size(); first++) {
            long from = all.get(first).path("endedAt").asLong();
            assertThat(new FeedReader(type, from, stage.client::askOk).catchUp())
                .isEqualTo(all.subList(first, all.size()));
          }
        });
  }

  private static void write(Stage stage, int first) {
    for (int mark = first; mark < first + 5; mark++) {
      stage.append("a", mark, mark);
      stage.time.runFor(700);
    }
  }
}
