package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.dist.Launcher;
import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.cluster.Fault;
import dev.skald.verify.trial.FaultRun;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short {@code skald verify}. It asserts the promises, and nothing about speed. */
class FaultsTest {
  private static final long SEED = 1;
  private static final double NO_GAP_TARGET = 0;

  @Test
  void promisesHoldThroughAPauseACutAnOldDiskAndATotalCrash(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    List<String> skald =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Launcher.class.getName());

    ClusterSpec spec =
        new ClusterSpec(
                skald,
                folder,
                3,
                RealCluster.freePorts(),
                List.of(),
                true,
                false,
                List.of(),
                List.of())
            .light();
    List<Fault> faults = List.of(Fault.PAUSE, Fault.CUT, Fault.OLD_DISK, Fault.KILL_ALL);
    FaultRun run = new FaultRun(faults, 50, 2.5, NO_GAP_TARGET, SEED);
    ByteArrayOutputStream report = new ByteArrayOutputStream();
    PrintStream out = new PrintStream(report, true, UTF_8);

    Verdict verdict = Trial.run(spec, SEED, out, trial -> run.run(trial, out));

    assertThat(verdict).as(report.toString(UTF_8)).isEqualTo(Verdict.PASSED);
    assertThat(report.toString(UTF_8))
        .contains("held    Reads are linearizable", "held    A checkout is undone only");
  }
}
