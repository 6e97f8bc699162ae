package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testsupport.Cases;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** For a long run, add {@code -Dreplication.seeds=100000}. */
class StormTest {
  private static final int SEEDS = Integer.getInteger("replication.seeds", 150);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysSafeAndRecovers(boolean losesFiles) {
    List<long[]> totals =
        LongStream.range(Cases.firstSeed(), Cases.firstSeed() + SEEDS)
            .parallel()
            .mapToObj(seed -> Storm.run(seed, losesFiles))
            .map(group -> new long[] {group.committed(), group.restores})
            .toList();

    assertThat(totals.stream().mapToLong(total -> total[0]).sum())
        .as("entries committed")
        .isGreaterThan(100L * SEEDS);
    assertThat(totals.stream().mapToLong(total -> total[1]).sum())
        .as("snapshots installed")
        .isGreaterThan(SEEDS / 4);
  }

  @Test
  void aSeedRepeatsExactly() {
    assertThat(Storm.run(7, false).trace)
        .isEqualTo(Storm.run(7, false).trace)
        .isNotEqualTo(Storm.run(8, false).trace);
  }
}
