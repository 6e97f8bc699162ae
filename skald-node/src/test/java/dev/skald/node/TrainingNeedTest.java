package dev.skald.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrainingNeedTest {
  @Test
  void aQuietClusterNeedsNoTraining() {
    assertThat(TrainingNeed.of(20e3, 1).toLead()).isZero();
    assertThat(TrainingNeed.of(1e6, 4).toLead()).isZero();
  }

  @Test
  void aSmallNodeUnderLightLoadTrainsButTakesClientsAtOnce() {
    for (TrainingNeed need :
        new TrainingNeed[] {TrainingNeed.of(2e5, 1), TrainingNeed.of(6e5, 2)}) {
      assertThat(need.toTakeClients()).isZero();
      assertThat(need.toLead()).isBetween(5000L, (long) Training.REQUESTS);
    }
  }

  @Test
  void atThePeakClientsWaitForAWholeTrainingHoweverManyTheCores() {
    TrainingNeed need = TrainingNeed.of(25e6, 64);
    assertThat(need.toTakeClients()).isBetween((long) Training.REQUESTS, need.toLead());
  }
}
