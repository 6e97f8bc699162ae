package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.node.http.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausingTest {
  private final Topology topology = Topology.even(1, 2);
  private final int middle = topology.shards().getFirst().end();
  private final Pausing pausing = new Pausing(topology, Request.Pause.Verb.PAUSE, "pest", "breed");

  @Test
  void everyShardIsAskedAndTheirListsAreMerged() {
    Answer answer = pausing.answer(List.of(pausedUpTo(middle), pausedUpTo(Topology.HASHES)));

    assertThat(pausing.requests).extracting(Request::hash).containsExactly(0, middle);
    assertThat(Json.tree(answer.body()).path("paused").toString())
        .isEqualTo("[{\"type\":\"pest\",\"handler\":\"breed\",\"shards\":2}]");
  }

  @Test
  void aPauseThatMayHaveMissedAShardDoesNotPassForAWholeOne() {
    Response silent = Response.problem(ResultCode.UNKNOWN, "no leader");

    assertThat(pausing.answer(List.of(pausedUpTo(middle), silent)).status()).isEqualTo(503);
    assertThat(
            pausing.answer(List.of(pausedUpTo(middle / 2), pausedUpTo(Topology.HASHES))).status())
        .as("the first shard has split")
        .isEqualTo(503);
  }

  @Test
  void aPauseIsRefusedOnlyIfNoShardCanHaveTakenIt() {
    Response unknown = Response.problem(ResultCode.NOT_FOUND, "there is no handler");
    Response silent = Response.problem(ResultCode.UNKNOWN, "no leader");

    assertThat(pausing.answer(List.of(unknown, unknown)).status()).isEqualTo(404);
    assertThat(pausing.answer(List.of(unknown, silent)).status()).isEqualTo(503);
    assertThat(pausing.answer(List.of(unknown, pausedUpTo(Topology.HASHES))).status())
        .isEqualTo(503);
    assertThat(pausing.answer(List.of(pausedUpTo(middle), unknown)).status()).isEqualTo(503);
  }

  private static Response pausedUpTo(int end) {
    String json = "{\"paused\":[{\"type\":\"pest\",\"handler\":\"breed\"}],\"end\":" + end + "}";
    return Response.ok(json.getBytes(UTF_8));
  }
}
