package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapToucherTest {
  private static final long HEAP = 512L << 20;

  @Test
  void aFixedHeapBecomesResident() throws Exception {
    assumeTrue(HeapToucher.isSupported());
    assertThat(residentWith("-Xms" + HEAP)).isGreaterThan(HEAP);
  }

  @Test
  void aHeapThatMayShrinkIsLeftAlone() throws Exception {
    assertThat(residentWith("-XX:InitialHeapSize=" + HEAP)).isLessThan(HEAP / 2);
  }

  private static long residentWith(String initialHeap) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-XX:+UseG1GC"));
    command.addAll(List.of("-Xmx" + HEAP, initialHeap));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Child.class.getName()));
    Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
    return Long.parseLong(new String(child.getInputStream().readAllBytes(), UTF_8).strip());
  }

  static final class Child {
    private Child() {}

    public static void main(String[] args) throws InterruptedException {
      HeapToucher.touchSoon();
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (thread.getName().equals("skald-heap-touch")) {
          thread.join();
        }
      }
      System.out.println(NativeHeapTrimmer.residentBytes());
    }
  }
}
