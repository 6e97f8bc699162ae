package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skald.testsupport.Cases;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For a long run, add {@code -Dreplication.seeds=100000}. */
class StormTest {
  private static final int SEEDS = Integer.getInteger("replication.seeds", 150);

  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "4,false", "4,true", "5,false", "5,true"})
  void staysSafeAndRecovers(int size, boolean losesFiles) {
    int seeds = size == 3 ? SEEDS : SEEDS / 3;
    List<long[]> totals =
        LongStream.range(Cases.firstSeed(), Cases.firstSeed() + seeds)
            .parallel()
            .mapToObj(seed -> Storm.run(size, seed, losesFiles))
            .map(group -> new long[] {group.committed(), group.restores})
            .toList();

    assertThat(totals.stream().mapToLong(total -> total[0]).sum())
        .as("entries committed")
        .isGreaterThan(100L * seeds);
    assertThat(totals.stream().mapToLong(total -> total[1]).sum())
        .as("snapshots installed")
        .isGreaterThan(seeds / 4);
  }

  @Test
  void aLateProbeShouldNotTurnAFollowerFromItsLeader() {
    Throwable failure = catchThrowable(() -> Storm.run(3, 77_001_150, true));

    OpenBug.expect(
        "a follower with a stale proof takes its leader's late probe for a resignation",
        () -> assertThat(failure).isNull(),
        () -> assertThat(failure).hasMessageContaining("not so after"));
  }

  @Test
  void aSeedRepeatsExactly() {
    assertThat(Storm.run(5, 7, false).trace)
        .isEqualTo(Storm.run(5, 7, false).trace)
        .isNotEqualTo(Storm.run(5, 8, false).trace);
  }
}
