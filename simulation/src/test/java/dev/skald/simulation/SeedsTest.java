package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Fault;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The quick, fixed set of seeds. {@code bin/simulate} runs more. */
class SeedsTest {
  private static final int SEEDS = 300;

  @Test
  void everyInvariantHoldsUnderEveryFault() {
    List<Run.Verdict> verdicts =
        LongStream.rangeClosed(1, SEEDS).parallel().mapToObj(seed -> Run.of(seed, null)).toList();
    for (Run.Verdict verdict : verdicts) {
      if (verdict.violation() != null) {
        throw new AssertionError(
            "See bin/simulate --replay " + verdict.seed(), verdict.violation());
      }
    }
    assertThat(verdicts.stream().flatMap(verdict -> verdict.faults().keySet().stream()))
        .contains(Fault.values());
  }

  @Test
  void aSeedReplaysExactlyWithOrWithoutItsTrace() {
    Set<Long> hashes = new HashSet<>();
    for (long seed = 1; seed <= 10; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      long hash = Run.of(seed, first::add).hash();
      Run.of(seed, second::add);
      assertThat(second).isEqualTo(first);
      assertThat(Run.of(seed, null).hash()).isEqualTo(hash);
      hashes.add(hash);
    }
    assertThat(hashes).hasSize(10);
  }

  @Test
  void seedsReplayExactlyInAnotherJvm() throws Exception {
    long hash = LongStream.rangeClosed(1, 20).map(seed -> Run.of(seed, null).hash()).sum();
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Simulate.class.getName(),
                "--seeds=20",
                "--threads=2")
            .redirectErrorStream(true)
            .start();
    String output = new String(other.getInputStream().readAllBytes(), UTF_8);
    assertThat(other.waitFor()).as(output).isZero();
    assertThat(output).contains("Trace hash %016x".formatted(hash));
  }
}
