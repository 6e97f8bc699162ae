package dev.skald.core.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValueDigestTest {
  @Test
  void aLongListTakesLittleMemoryWhateverItHolds() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (Object item : List.of(1.5, true, 1.5f, Instant.EPOCH)) {
      List<Object> items = Collections.nCopies(150_000, item);
      ValueDigest.of("", item);
      long before = threads.getCurrentThreadAllocatedBytes();
      ValueDigest.of("", items);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
    }
  }
}
