package dev.skald.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  private final List<Request> admitted = new ArrayList<>();
  private final SlowStart slowStart =
      new SlowStart((requests, hurried, done) -> admitted.addAll(requests), 1);
  private boolean congested;
  private final List<Request> backlog =
      IntStream.range(0, 5000)
          .<Request>mapToObj(i -> Request.start("order", "o" + i, new byte[0], 0))
          .toList();

  @Test
  void aBacklogComesInGraduallyAndInOrder() {
    backlog.forEach(this::submit);
    pass(500, true);
    assertThat(admitted).hasSizeBetween(25, 100);
    pass(3500, true);
    assertThat(admitted).isEqualTo(backlog);
    backlog.forEach(this::submit);
    assertThat(admitted).hasSize(2 * backlog.size());
  }

  @Test
  void aRequestToOneObjectPassesBacklogsOfSagasAndBatches() {
    backlog.forEach(this::submit);
    for (int i = 0; i < 100; i++) {
      submit(Request.read("stock", "a"), Request.read("stock", "b"));
    }
    Request read = Request.read("stock", "c");
    submit(read);
    assertThat(admitted).endsWith(read);
  }

  @Test
  void itEndsOnANodeThatNeverLeads() {
    backlog.forEach(this::submit);
    pass(5000, false);
    assertThat(admitted).isEqualTo(backlog);
  }

  @Test
  void theRateFallsWhileTheNodeIsCongestedAndTheBacklogIsNeverLetInAtOnce() {
    backlog.forEach(this::submit);
    backlog.forEach(this::submit);
    pass(1500, true);
    int whileRising = admitted.size();
    congested = true;
    pass(1500, true);
    assertThat(admitted.size()).isLessThanOrEqualTo(2 * whileRising);

    Request read = Request.read("stock", "c");
    IntStream.range(0, 1000).forEach(i -> submit(read));
    assertThat(admitted).filteredOn(read::equals).hasSize(1000);

    congested = false;
    while (!slowStart.over()) {
      int before = admitted.size();
      pass(SlowStart.TICK_MILLIS, true);
      assertThat(admitted.size() - before).isLessThan(500);
    }
    assertThat(admitted).hasSize(2 * backlog.size() + 1000);
  }

  @Test
  void itEndsOnANodeThatStaysCongested() {
    congested = true;
    backlog.forEach(this::submit);
    pass(SlowStart.MOST_TICKS * SlowStart.TICK_MILLIS, true);
    assertThat(admitted).isEqualTo(backlog);
  }

  private void submit(Request... requests) {
    slowStart.submit(List.of(requests), answers -> {});
  }

  private void pass(int millis, boolean leads) {
    for (int i = 0; i < millis / SlowStart.TICK_MILLIS && !slowStart.over(); i++) {
      slowStart.tick(leads, congested);
    }
  }
}
