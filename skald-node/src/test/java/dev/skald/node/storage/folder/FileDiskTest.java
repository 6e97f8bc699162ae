package dev.skald.node.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private static final int SIZE = 1 << 20;

  @Test
  void aRecycledFileIsNotReadAsItWasCached(@TempDir Path folder) throws IOException {
    FileDisk disk = new FileDisk(folder);
    for (int use = 1; use <= 3; use++) {
      byte[] written = new byte[SIZE];
      Arrays.fill(written, (byte) use);
      Disk.File file = disk.open("use" + use);
      for (int at = 0; at < SIZE; at += disk.blockSize()) {
        ByteBuffer block = disk.allocate(disk.blockSize());
        file.write(at, block.put(written, at, disk.blockSize()).flip());
      }
      file.sync();

      byte[] read = new byte[SIZE];
      assertThat(file.readFinished(100, read, SIZE)).isEqualTo(SIZE - 100);
      assertThat(Arrays.mismatch(read, written)).isEqualTo(SIZE - 100);
      file.close();
      disk.rename("use" + use, "use" + (use + 1));
    }
  }
}
