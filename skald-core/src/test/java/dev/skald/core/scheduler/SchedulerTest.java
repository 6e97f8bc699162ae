package dev.skald.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.skald.core.port.DamagedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulerTest {
  private long nanos;
  private int peers = 2;
  private final Scheduler scheduler = new Scheduler(() -> nanos, () -> peers);

  /** So many turns, of one cost each. */
  private class Turns extends Task {
    final long cost;
    long left;
    long spent;

    Turns(WorkClass workClass, long cost, long count) {
      super(workClass);
      this.cost = cost;
      left = count;
    }

    @Override
    public boolean ready() {
      return left > 0;
    }

    @Override
    public void run(long now, long end) {
      for (; left > 0 && nanos < end; left--) {
        nanos += cost;
        spent += cost;
      }
    }
  }

  @Test
  void equalsGetEqualTimeWhateverTheirTurnsCost() {
    Turns cheap = endless(WorkClass.NEW, 5000);
    Turns dear = endless(WorkClass.NEW, 3_000_000);
    rounds(1000, cheap, dear);

    assertThat((double) dear.spent / cheap.spent).isCloseTo(1, within(0.02));
  }

  @Test
  void acceptedWorkGetsMostOfTheTimeAndNothingStarves() {
    Turns undos = endless(WorkClass.URGENT, 10_000);
    Turns steps = endless(WorkClass.RUNNING, 10_000);
    Turns starts = endless(WorkClass.NEW, 10_000);
    Turns parked = endless(WorkClass.BULK, 10_000);
    rounds(1000, parked, starts, steps, undos);

    assertThat(undos.spent).isGreaterThan(steps.spent);
    assertThat(steps.spent).isGreaterThan(3 * starts.spent);
    assertThat(parked.spent).isGreaterThan(nanos / 50);
  }

  @Test
  void allBulkWorkTogetherGetsATwentiethOfAFullLoop() {
    Turns starts = endless(WorkClass.NEW, 10_000);
    Turns timeOuts = endless(WorkClass.BULK, 10_000);
    Turns schedules = endless(WorkClass.BULK, 10_000);

    rounds(1000, timeOuts, schedules, starts);

    assertThat(timeOuts.spent / (double) nanos).isCloseTo(0.025, within(0.002));
    assertThat(schedules.spent / (double) nanos).isCloseTo(0.025, within(0.002));
  }

  @ParameterizedTest
  @CsvSource({"false, 0.05", "true, 0.5"})
  void theFloorIsAShareOfAllTheLoopsTime(boolean overdue, double share) {
    Turns starts = endless(WorkClass.NEW, 10_000);
    Turns schedules = schedules(overdue);

    for (int i = 0; i < 1000; i++) {
      rounds(1, schedules, starts);
      nanos += 500_000;
    }

    assertThat(schedules.spent / (double) nanos).isCloseTo(share, withinPercentage(10));
  }

  @Test
  void overdueWorkHasOneSliceAtMostAheadOfAnUndo() {
    Turns undos = endless(WorkClass.URGENT, 10_000);
    Turns schedules = schedules(true);

    rounds(1000, schedules, undos);

    assertThat(undos.spent).isGreaterThan(nanos * 7 / 10);
  }

  private Turns schedules(boolean overdue) {
    return new Turns(WorkClass.BULK, 10_000, Long.MAX_VALUE) {
      @Override
      public boolean overdue() {
        return overdue;
      }
    };
  }

  @Test
  void anUndoRunsInTheRoundInWhichItArrivesAndIdleTimeIsNotSavedUp() {
    Turns starts = endless(WorkClass.NEW, 10_000);
    Turns undos = new Turns(WorkClass.URGENT, 10_000, 0);
    rounds(1000, starts, undos);
    undos.left = 10;
    rounds(1, starts, undos);
    assertThat(undos.left).isZero();

    undos.left = Long.MAX_VALUE;
    long before = starts.spent;
    rounds(10, starts, undos);
    assertThat(starts.spent).isGreaterThan(before);
  }

  @Test
  void workThatNobodyWaitsForMakesShorterRounds() {
    rounds(1, endless(WorkClass.NEW, 10_000));
    long usual = nanos;
    rounds(1, endless(WorkClass.BULK, 10_000));

    assertThat(nanos - usual).isLessThan(usual / 2);
  }

  @ParameterizedTest
  @CsvSource({"2, 2000, 1000", "11, 100, 1000", "11, 2000, 4000", "599, 20000, 8000"})
  void aFullLoopGivesTurnsTwiceWhatItsPeersTake(int count, int gapMicros, int turnsMicros) {
    peers = count;
    rounds(1, endless(WorkClass.NEW, 10_000));
    nanos += gapMicros * 1000L;
    Turns starts = endless(WorkClass.NEW, 10_000);
    rounds(1, starts);

    assertThat(starts.spent).isEqualTo(turnsMicros * 1000L);
  }

  @Test
  void aDamagedShardLeavesTheRoundAndTheOthersGoOn() {
    Turns damaged =
        new Turns(WorkClass.URGENT, 1, 1) {
          @Override
          public void run(long now, long end) {
            throw new DamagedException("a checksum failed", null);
          }
        };
    Turns sibling = new Turns(WorkClass.NEW, 1, 1);
    Turns other = new Turns(WorkClass.NEW, 1, 1);
    List<DamagedException> reported = new ArrayList<>();
    scheduler.beginRound();
    scheduler.offer(List.of(damaged, sibling), reported::add);
    scheduler.offer(List.of(other), reported::add);

    assertThat(scheduler.run()).isFalse();
    assertThat(reported).hasSize(1);
    assertThat(sibling.left).isOne();
    assertThat(other.left).isZero();
  }

  private Turns endless(WorkClass workClass, long cost) {
    return new Turns(workClass, cost, Long.MAX_VALUE);
  }

  private void rounds(int count, Task... tasks) {
    for (int i = 0; i < count; i++) {
      scheduler.beginRound();
      scheduler.offer(List.of(tasks), damage -> {});
      scheduler.run();
    }
  }
}
