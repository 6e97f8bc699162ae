package dev.skald.node.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.config.BackupSettings;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  @Test
  void eachBackupThatIsMissedBehindASlowOneIsAFailure() {
    Schedule schedule =
        new Schedule(new BackupSettings(null, null, null, Duration.ofNanos(10), 1, 1, false));

    schedule.began(0);
    assertThat(LongStream.range(0, 25).filter(schedule::countIfOverdue)).containsExactly(10L, 20L);
    schedule.ended(0);

    assertThat(schedule.countIfOverdue(100)).isFalse();
    assertThat(schedule.failures()).isEqualTo(2);
  }
}
