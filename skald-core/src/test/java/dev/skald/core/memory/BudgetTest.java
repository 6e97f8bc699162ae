package dev.skald.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private final Budget budget = new Budget(900);
  private long now;
  private final Budget.Account greedy = budget.open(() -> now);
  private final Budget.Account other = budget.open(() -> now);

  @Test
  void oneHolderLeavesRoomForOthers() {
    greedy.hold(599);
    assertThat(greedy.hasRoom()).isTrue();
    greedy.hold(600);
    assertThat(greedy.hasRoom()).isFalse();
    assertThat(other.hasRoom()).isTrue();
  }

  @Test
  void aGroupLeavesRoomHoweverManyAccountsItHas() {
    List<Budget.Account> hung =
        Stream.generate(() -> budget.open(() -> now, "hung")).limit(30).toList();
    hung.forEach(account -> account.hold(account.hasRoom() ? 50 : 0));
    assertThat(budget.used()).isEqualTo(600);

    hung.getFirst().close();
    assertThat(hung.getLast().hasRoom()).isTrue();
  }

  @Test
  void aGroupHasItsPartThoughAnotherHasOverdrawnTheBudget() {
    Budget.Account hung = budget.open(() -> now, "hung");
    Budget.Account sound = budget.open(() -> now, "sound");
    hung.hold(2000);
    sound.hold(224);
    assertThat(hung.overdrawn(2)).isTrue();
    assertThat(sound.overdrawn(2)).isFalse();
    assertThat(sound.hasRoom()).isTrue();
    sound.hold(225);
    assertThat(sound.hasRoom()).isFalse();
  }

  @Test
  void aClosedAccountHoldsNothingWhateverItIsTold() {
    greedy.hold(2000);
    assertThat(other.hasRoom()).isFalse();
    greedy.close();
    greedy.hold(1000);
    assertThat(budget.used()).isZero();
  }

  @Test
  void aWaiterGetsItsTurnThoughAnotherTakesAllThatIsFreed() {
    do {
      now += 20;
      greedy.hold(0);
      greedy.hold(greedy.pollForRoom() ? 1000 : 0);
    } while (!other.pollForRoom() && now < 10_000);
    assertThat(now).isBetween(200L, 300L);
  }

  @Test
  void aWaiterThatStopsAskingHoldsUpNobody() {
    greedy.hold(1000);
    for (; now < 300; now += 20) {
      assertThat(other.pollForRoom()).isFalse();
    }
    greedy.hold(0);
    assertThat(greedy.pollForRoom()).isFalse();
    now += 60;
    assertThat(greedy.pollForRoom()).isTrue();
  }
}
