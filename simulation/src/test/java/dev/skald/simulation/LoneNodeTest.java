package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import org.junit.jupiter.api.Test;

/** A cluster of one node, which no peer's answer wakes. */
class LoneNodeTest {
  @Test
  void aReadDoesNotWaitForTheNextTick() {
    Shop shop = new Shop(1, 1, 500, 1);
    Shop.Stream reads = shop.stream(id -> Request.read("wallet", id)).rate(20);

    Shop.Period period = shop.run(10);
    shop.run(1);

    assertThat(reads.p99(period)).isLessThan(5);
  }
}
