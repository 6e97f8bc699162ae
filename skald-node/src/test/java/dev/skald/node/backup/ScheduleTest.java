package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.config.BackupSettings;
import dev.skald.node.config.BucketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static Schedule everyMinuteTo(String url, String endpoint) {
    BucketAddress to = new BucketAddress(url, URI.create(endpoint), "r");
    return new Schedule(
        new BackupSettings(to, null, null, Duration.ofMinutes(1), 1, 1, false), 1, 0);
  }

  @Test
  void aBackupThatSeemsOldAtOnceIsStillFollowedByAWholeInterval() {
    Schedule schedule = everyMinuteTo("s3://bucket", "http://store");
    assertThat(schedule.isDue(3_600_000, 0)).isTrue();
    schedule.took(0);

    assertThat(schedule.shouldLook(59_999)).isFalse();
    assertThat(schedule.isDue(3_659_999, 59_999)).isFalse();
    assertThat(schedule.shouldLook(60_000)).isTrue();
    assertThat(schedule.isDue(3_660_000, 60_000)).isTrue();
  }

  @Test
  void aPrefixABucketAndAnEndpointEachMakeAnotherDestination() {
    assertThat(
            Stream.of(
                    everyMinuteTo("s3://bucket/a", "http://store"),
                    everyMinuteTo("s3://bucket/a/", "http://store/"),
                    everyMinuteTo("s3://bucket/b", "http://store"),
                    everyMinuteTo("s3://other/a", "http://store"),
                    everyMinuteTo("s3://bucket/a", "http://store:81"))
                .map(Schedule::destination)
                .distinct())
        .hasSize(4);
  }

  @Test
  void eachBackupThatIsMissedBehindASlowOneIsAFailure() {
    Schedule schedule =
        new Schedule(new BackupSettings(null, null, null, Duration.ofNanos(10), 1, 1, false), 1, 0);

    schedule.began(0);
    assertThat(LongStream.range(0, 25).filter(schedule::countIfOverdue)).containsExactly(10L, 20L);
    schedule.ended(0);

    assertThat(schedule.countIfOverdue(100)).isFalse();
    assertThat(schedule.failures()).isEqualTo(2);
  }
}
