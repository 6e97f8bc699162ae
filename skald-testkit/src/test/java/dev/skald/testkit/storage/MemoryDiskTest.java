package dev.skald.testkit.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.skald.core.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryDiskTest {
  @Test
  void aPowerLossDropsWhatAFailedSyncLeftInTheCacheButNotWhatWasSyncedOverIt() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    disk.cached = true;
    Disk.File file = disk.open("file");
    write(file, 0, "aaaaaaaa");
    file.sync();

    write(file, 2, "bbbbbb");
    disk.full = true;
    assertThatIOException().isThrownBy(file::sync);
    disk.full = false;
    write(file, 0, "cccc");
    file.sync();
    assertThat(file.read(0, 8)).asString(US_ASCII).isEqualTo("ccccbbbb");

    disk.losePower(new SplittableRandom(1));
    assertThat(file.read(0, 8)).asString(US_ASCII).isEqualTo("ccccaaaa");
  }

  private static void write(Disk.File file, int offset, String text) throws IOException {
    file.write(offset, ByteBuffer.wrap(text.getBytes(US_ASCII)));
  }
}
