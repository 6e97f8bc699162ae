package dev.skald.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryTest {
  @ParameterizedTest
  @ValueSource(longs = {768, 1000, 2048, 4096, 16_384, 1 << 20})
  void theSharesLeaveRoomForTheJvm(long mebibytes) {
    Memory memory = new Memory(mebibytes << 20);
    long shares = memory.heap() + memory.stores() + 2 * memory.frames();
    assertThat(memory.total() - shares).isGreaterThan(300L << 20);
    assertThat(memory.young() + memory.batches() + memory.requests()).isLessThan(memory.heap());
  }

  @Test
  void budgetsOnTheHeapFitThisJvmWhateverTheSetting() {
    long heap = Runtime.getRuntime().maxMemory();
    assertThat(new Memory(64 * heap).batches()).isLessThan(heap / 2);
    assertThat(Memory.aroundThisHeap().heap()).isPositive().isLessThanOrEqualTo(heap);
  }
}
