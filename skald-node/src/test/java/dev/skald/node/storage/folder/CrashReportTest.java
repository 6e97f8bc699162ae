package dev.skald.node.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashReportTest {
  @TempDir Path dir;

  @Test
  void onlyTheThreadThatCrashedTheLastProcessIsBlamed() throws Exception {
    String crashed = CrashReport.naming(-3, () -> Thread.currentThread().getName()).call();
    String other = CrashReport.naming(5, () -> Thread.currentThread().getName()).call();
    Path report = dir.resolve("report");
    List<Path> places = List.of(dir.resolve("absent"), report);
    String text =
        """
        Current thread (0x00007f01):  JavaThread "%s" daemon [_thread_in_native, id=7]
          0x00007f02 JavaThread "%s" daemon [_thread_blocked, id=8]
        """;

    Files.writeString(report, text.formatted(crashed, other));
    long written = Files.getLastModifiedTime(report).toMillis();
    assertThat(CrashReport.workIn(places, written)).isEqualTo(-3);
    assertThat(CrashReport.workIn(places, written + 1)).isZero();

    Files.writeString(report, text.formatted("skald-loop-0", other));
    assertThat(CrashReport.workIn(places, 0)).isZero();
  }
}
