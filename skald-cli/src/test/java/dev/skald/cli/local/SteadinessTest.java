package dev.skald.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SteadinessTest {
  private static List<JsonNode> withItsShardLedElsewhere(boolean outdated) {
    String view =
        """
        {"name": "n1", "node": 0, "steady": true, "outdated": %s,
         "shards": [{"nodes": [0, 1, 2], "leader": 1}]}
        """
            .formatted(outdated);
    return List.of(Json.tree(view.getBytes(UTF_8)));
  }

  @Test
  void aRollWaitsForANodeToLeadItsShardsUnlessTheyAreKeptFromIt() {
    assertThat(Steadiness.unsteady(withItsShardLedElsewhere(false)))
        .contains("n1 does not lead all its shards");
    assertThat(Steadiness.unsteady(withItsShardLedElsewhere(true))).isEmpty();
  }
}
