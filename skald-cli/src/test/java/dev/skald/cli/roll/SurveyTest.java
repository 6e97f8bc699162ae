package dev.skald.cli.roll;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.cli.local.Survey;
import dev.skald.cli.local.Survey.Condition;
import dev.skald.model.json.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SurveyTest {
  private static JsonNode json(String text) {
    return Json.tree(text.replace('\'', '"').getBytes(UTF_8));
  }

  private static Survey withItsShardLedElsewhere(String flag) {
    String view =
        """
        {'nodes': [{'name': 'n1', 'node': 0, 'reachable': true, 'steady': true, '%s': true,
                    'shards': [{'nodes': [0, 1, 2], 'leader': 1}]}]}
        """
            .formatted(flag);
    return Survey.of(json(view), json("{}"));
  }

  @Test
  void aRollWaitsForANodeToLeadItsShardsUnlessTheyAreKeptFromIt() {
    assertThat(withItsShardLedElsewhere("healthy").describe("n1"))
        .isEqualTo("n1 does not lead all its shards");
    assertThat(withItsShardLedElsewhere("outdated").node("n1").condition())
        .isEqualTo(Condition.LEADING);
  }

  @Test
  void aRollDoesNotWaitForASlowNodeToLead() {
    assertThat(withItsShardLedElsewhere("slow").node("n1").condition())
        .isEqualTo(Condition.LEADING);
  }

  @Test
  void aNodeThatIsGettingACopyDoesNotStopWithItsNewPeers() {
    List<String> views =
        IntStream.range(0, 4)
            .mapToObj(
                "{'name': 'n%1$d', 'node': %1$d, 'reachable': true, 'steady': true}"::formatted)
            .toList();
    JsonNode cluster = json("{'shards': [{'nodes': ['n0', 'n1', 'n2']}], 'nodes': " + views + "}");
    Survey still = Survey.of(cluster, json("{'orders': []}"));
    Survey moving = Survey.of(cluster, json("{'orders': [{'nodes': [0, 1, 3]}, {'nodes': []}]}"));

    assertThat(new WavePlanner(still).choose(List.of("n0", "n3"), 2)).hasSize(2);
    assertThat(new WavePlanner(moving).choose(List.of("n0", "n3"), 2)).hasSize(1);
  }
}
