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

  @ParameterizedTest
  @ValueSource(longs = {768, 4096, 1 << 20})
  void aRouterGivesTheStoresShareToItsTraffic(long mebibytes) {
    Memory router = new Memory(mebibytes << 20, true);
    Memory other = new Memory(mebibytes << 20);
    assertThat(router.frames()).isGreaterThan(other.frames());
    assertThat(router.heap() + 2 * router.frames())
        .isLessThanOrEqualTo(other.heap() + other.stores() + 2 * other.frames());
    assertThat(router.young() + router.requests()).isLessThan(router.heap());
  }

  @Test
  void budgetsOnTheHeapFitThisJvmWhateverTheSetting() {
    long heap = Runtime.getRuntime().maxMemory();
    assertThat(new Memory(64 * heap).batches()).isLessThan(heap / 2);
    assertThat(Memory.aroundThisHeap().heap()).isPositive().isLessThanOrEqualTo(heap);
  }
}
