package dev.skald.node.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.TestLoops;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class PeerQueriesTest {
  private final AtomicInteger frames = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLostQuestionOrAnswerDoesNotMakeANodeSilent(int lost) {
    assertThat(insistLosing(frame -> frame == lost)).contains("hello".getBytes(UTF_8));
  }

  @Test
  void aSilentNodeIsNotAskedForEver() {
    assertThat(insistLosing(frame -> true)).isEmpty();
    assertThat(frames).hasValue(PeerQueries.TRIES);
  }

  /** Asks a node that echoes. Frames are counted from 1. */
  private Optional<byte[]> insistLosing(IntPredicate isLost) {
    try (TestLoops loops = new TestLoops(1).start()) {
      AtomicReference<PeerQueries> queries = new AtomicReference<>();
      queries.set(
          new PeerQueries(
              loops.first(),
              (node, frame) -> {
                if (!isLost.test(frames.incrementAndGet())) {
                  queries.get().receive(node, frame);
                }
              },
              question -> completedFuture(question.getBytes(UTF_8))));
      return queries.get().insist(0, "hello", PeerQueries.TIMEOUT_MILLIS).join();
    }
  }
}
