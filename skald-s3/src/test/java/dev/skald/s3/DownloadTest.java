package dev.skald.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class DownloadTest {
  private static InputStream twoBytesFrom(long position) {
    return new ByteArrayInputStream(new byte[] {1, 2, 3, 4, 5}, (int) position, 2);
  }

  private static byte[] download(long size) throws IOException {
    return new Download(twoBytesFrom(0), size, DownloadTest::twoBytesFrom).readAllBytes();
  }

  @Test
  void itGoesOnWhereAnAnswerBrokeOff() throws IOException {
    assertThat(download(5)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void itFailsIfItGetsNoFurther() {
    assertThatThrownBy(() -> download(7)).hasMessage("2 bytes are missing");
  }
}
