package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Appends to a tape on each shard, again and again. It tries one more node every 100 ms. */
final class Writers {
  private static final long PAUSE_MILLIS = 40;

  private final Stage stage;
  private final List<Writer> all = new ArrayList<>();
  private boolean stopped;
  private long longestMicros;
  private int failures;

  private final class Writer {
    final String tape;
    int turn = all.size();
    int written;
    long askedAt;

    Writer(String tape) {
      this.tape = tape;
    }

    void write() {
      if (!stopped) {
        askedAt = stage.time.micros();
        Tape.Append append = new Tape.Append(written + 1, false, Flaw.NONE, Lab.padding(10));
        attempt(stage.client.call("tape", tape, append), written + 1);
      }
    }

    void attempt(Request request, int mark) {
      if (written >= mark) {
        return;
      }
      longestMicros = Math.max(longestMicros, stage.time.micros() - askedAt);
      Node node = stage.cluster.node(turn++ % stage.cluster.nodes().size());
      node.submit(List.of(request), answers -> answered(answers.getFirst().status(), mark));
      stage.time.afterMillis(100, () -> attempt(request, mark));
    }

    void answered(int status, int mark) {
      if (status != 200) {
        failures++;
      } else if (written < mark) {
        written = mark;
        longestMicros = Math.max(longestMicros, stage.time.micros() - askedAt);
        stage.time.afterMillis(PAUSE_MILLIS, this::write);
      }
    }
  }

  Writers(Stage stage) {
    this.stage = stage;
    IntStream.range(0, stage.cluster.topology().shards().size())
        .forEach(shard -> all.add(new Writer(stage.keyOn(shard, "tape"))));
    all.forEach(Writer::write);
  }

  /** The longest that a write has waited since this was last asked. */
  long takeLongestMillis() {
    long longest = longestMicros / 1000;
    longestMicros = 0;
    return longest;
  }

  /** How many answers were not 200. */
  int failures() {
    return failures;
  }

  /** Stops, and checks that each tape has every acknowledged mark once. */
  void audit() {
    stopped = true;
    stage.time.runFor(3000);
    for (Writer writer : all) {
      assertThat(stage.marks(writer.tape)).isNotEmpty().isEqualTo(Stage.upTo(writer.written));
    }
    stage.finish();
  }
}
