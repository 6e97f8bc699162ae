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
  private final List<Request> backlog =
      IntStream.range(0, 5000)
          .<Request>mapToObj(i -> Request.start("order", "o" + i, new byte[0], 0))
          .toList();

  @Test
  void aBacklogComesInGraduallyAndInOrder() {
    backlog.forEach(this::submit);
    pass(500, true);
    assertThat(admitted).hasSizeBetween(25, 100);
    assertThat(slowStart.holdsBacklog()).isTrue();
    pass(2500, true);
    assertThat(admitted).isEqualTo(backlog);
    backlog.forEach(this::submit);
    assertThat(admitted).hasSize(2 * backlog.size());
    assertThat(slowStart.holdsBacklog()).isFalse();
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
    pass(4000, false);
    assertThat(admitted).isEqualTo(backlog);
  }

  private void submit(Request... requests) {
    slowStart.submit(List.of(requests), answers -> {});
  }

  private void pass(int millis, boolean leads) {
    for (int i = 0; i < millis / SlowStart.TICK_MILLIS && !slowStart.over(); i++) {
      slowStart.tick(leads);
    }
  }
}
