package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.directory.Builds;
import dev.skald.core.rehearsal.Rehearsal;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class WarmUpLogTest {
  @Test
  void theWarmUpDoesNotAnnounceAFormat() {
    String log =
        logOf(
            () -> {
              Rehearsal.run(1);
              LoggerFactory.getLogger(Builds.class).info("The log is being read");
            });

    assertThat(log).contains("The log is being read").doesNotContain("format");
  }

  /** Leaves out what other threads write meanwhile. */
  private static String logOf(Runnable work) {
    Thread reader = Thread.currentThread();
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    OutputStream own =
        new OutputStream() {
          @Override
          public void write(int b) {
            if (Thread.currentThread().equals(reader)) {
              log.write(b);
            }
          }
        };
    PrintStream before = System.err;
    System.setErr(new PrintStream(own, true, UTF_8));
    try {
      work.run();
    } finally {
      System.setErr(before);
    }
    return log.toString(UTF_8);
  }
}
