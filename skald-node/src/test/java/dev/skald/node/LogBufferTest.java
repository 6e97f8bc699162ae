package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogBufferTest {
  private final CompletableFuture<Boolean> reading = new CompletableFuture<>();
  private final ByteArrayOutputStream read =
      new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int from, int length) {
          reading.join();
          super.write(bytes, from, length);
        }
      };

  @Test
  void aStalledReaderHoldsUpNeitherWritersNorTheEndAndEachLineIsKeptOrCounted() throws Exception {
    LogBuffer buffer = new LogBuffer(new PrintStream(read), 1000);
    PrintStream log = new PrintStream(buffer, false, UTF_8);

    IntStream.range(0, 5000).forEach(line -> log.println("line " + line));
    buffer.end();
    reading.complete(true);
    while (linesAccountedFor() < 5000) {
      Thread.sleep(10);
    }

    assertThat(linesAccountedFor()).isEqualTo(5000);
    assertThat(read.toString(UTF_8)).startsWith("line 0\n").endsWith("behind.\n");
  }

  /** There are two gaps if the buffer fills before its thread first empties it. */
  private int linesAccountedFor() {
    int next = 0;
    for (String line : read.toString(UTF_8).lines().toList()) {
      if (line.endsWith("lines of this log were dropped, because its reader fell behind.")) {
        next += Integer.parseInt(line.substring(0, line.indexOf(' ')));
      } else {
        assertThat(line).isEqualTo("line " + next++);
      }
    }
    return next;
  }
}
