package dev.skald.verify.figures;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.verify.history.Cart;
import dev.skald.verify.history.Entry.Checkout;
import dev.skald.verify.history.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesTest {
  private static final Span FIRST = new Span(0, 1);

  @Test
  void missesCountAsEndlessWaits() {
    Series series = new Series();
    series.offered(0, 100, 2, 2);
    series.finished(0, 5000, 5000, 98);
    assertThat(series.finishedPercent(FIRST)).isEqualTo(98);
    assertThat(series.waitMillis(FIRST, 50)).isBetween(5.0, 5.1);
    assertThat(series.waitMillis(FIRST, 99)).isInfinite();
  }

  @Test
  void aWaitIsTimedFromTheIntendedSendLessTheProvider() {
    Timeline timeline = new Timeline();
    List<Status> seen = List.of(Status.COMPLETED);
    Cart cart = new Cart(0, new int[] {0}, new int[] {1}, 1, 1, false, false);
    timeline.checkout(
        new Checkout("c", 0, cart, 900_000, 1_200_000, 1, seen, seen, false, null), true, 250_000);
    assertThat(timeline.series("c").waitMillis(FIRST, 99)).isBetween(50.0, 50.5);
    assertThat(timeline.series("c").finishedRate(new Span(1, 2))).isEqualTo(1);
  }

  @Test
  void anUnmeasuredFigureMissesItsTarget() {
    Scorecard card = new Scorecard();
    card.atMost("p99", new Series().waitMillis(FIRST, 99), "ms", 100);
    assertThat(card.missed()).isTrue();
  }
}
