package dev.skald.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.junit.jupiter.api.Test;

class HostLoadTest {
  private final HostLoad host = new HostLoad();
  private final LoadMeter meter = host.newMeter();
  private long nanos;
  private long busyNanos;

  private void tick(int times, long millis, double busy, long waitMillis) {
    for (int i = 0; i < times; i++) {
      nanos += millis * 1_000_000;
      busyNanos += (long) (busy * millis * 1_000_000);
      meter.observe(nanos, busyNanos, waitMillis);
    }
  }

  @Test
  void oneLongPauseIsNotCongestion() {
    tick(100, 20, 0.4, 1);
    tick(1, 5000, 0, 4980);
    assertThat(host.now().congested()).isFalse();
    tick(25, 20, 0.4, 1);
    assertThat(host.now().hasRoom()).isTrue();
  }

  @Test
  void aHostIsAsLoadedAsItsWorstLoop() {
    host.newMeter();
    tick(25, 20, 1, 30);
    assertThat(host.now().congested()).isTrue();
    assertThat(host.now().room()).isZero();
  }

  @Test
  void aBusyLoopThatKeepsUpHasNoRoomAndIsNotCongested() {
    tick(200, 20, 0.95, 2);
    assertThat(host.now().hasRoom()).isFalse();
    assertThat(host.now().congested()).isFalse();
  }

  @Test
  void aLoadSurvivesTheWire() {
    Load load = new Load(0.73, 1);
    assertThat(Load.read(new Input(load.writeTo(new Output(2)).toBytes()))).isEqualTo(load);
  }
}
