package dev.skald.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FileTableTest {
  @Test
  void theTableGrowsAndNoFileStaysOpen() throws IOException {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    assumeTrue(system.getMaxFileDescriptorCount() > 8192);

    FileTable.grow();

    String size =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("FDSize:"))
            .findFirst()
            .orElseThrow();
    assertThat(Integer.parseInt(size.replaceAll("\\D", ""))).isGreaterThan(8192);
    assertThat(Path.of("/proc/self/fd/8192")).doesNotExist();
  }
}
