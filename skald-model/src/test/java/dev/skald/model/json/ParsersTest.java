package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ParsersTest {
  /** It needs a JVM of its own, whose compiler has seen no other document. */
  static final class EmptyObjectsAndThenADigit {
    public static void main(String[] args) {
      byte[] empty = "{}".getBytes(UTF_8);
      for (int i = 0; i < 30_000; i++) {
        Json.fingerprint(empty);
      }
      System.out.print(Json.fingerprint("0".getBytes(UTF_8)));
    }
  }

  @Test
  void aDocumentOfOneByteIsReadAfterManyOfTwo() throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                "-cp",
                System.getProperty("java.class.path"),
                EmptyObjectsAndThenADigit.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8))
        .endsWith(Long.toString(Json.fingerprint("0".getBytes(UTF_8))));
  }
}
