package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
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
    while (!read.toString(UTF_8).endsWith("behind.\n")) {
      Thread.sleep(10);
    }

    List<String> lines = read.toString(UTF_8).lines().toList();
    int kept = lines.size() - 1;
    assertThat(lines.subList(0, kept))
        .isEqualTo(IntStream.range(0, kept).mapToObj(line -> "line " + line).toList());
    assertThat(lines.getLast()).startsWith((5000 - kept) + " lines of this log were dropped");
  }
}
