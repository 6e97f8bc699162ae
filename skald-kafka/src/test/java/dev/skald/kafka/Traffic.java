package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/** Numbers for tapes, of which a few are far busier than the rest. */
final class Traffic {
  record Append(String key, String body) {}

  private final Random random = new Random(1);
  private final Map<String, Long> lengths = new HashMap<>();
  private final String prefix;
  private final int tapes;

  Traffic(String prefix, int tapes) {
    this.prefix = prefix;
    this.tapes = tapes;
  }

  Append next() {
    String key = prefix + (int) Math.pow(tapes, random.nextDouble());
    return new Append(key, Tape.append(lengths.merge(key, 1L, Long::sum) - 1));
  }

  void produce(Broker broker, String topic, int count) {
    for (int i = 0; i < count; i++) {
      Append append = next();
      broker.send(topic, append.key, append.body);
    }
    broker.flush();
  }

  boolean hasReached(Nodes nodes) {
    return lengths.entrySet().parallelStream()
        .allMatch(each -> nodes.tape(each.getKey()).length() >= each.getValue());
  }

  /** Each tape must have had each of its numbers once, in order. */
  void audit(Nodes nodes) {
    lengths.entrySet().parallelStream()
        .forEach(
            each ->
                assertThat(nodes.tape(each.getKey()))
                    .as(each.getKey())
                    .isEqualTo(new Tape(each.getValue(), 0)));
  }

  /** And so must a topic of the changes. */
  void audit(Broker broker, String changes) throws Exception {
    Map<String, Long> seen = new HashMap<>();
    broker.read(
        changes,
        lengths.values().stream().mapToLong(Long::longValue).sum(),
        record -> {
          JsonNode entry = Json.tree(record.value().getBytes(UTF_8));
          long number = seen.merge(record.key(), 1L, Long::sum);
          if (entry.path("number").asLong() != number
              || entry.path("body").path("n").asLong() != number - 1) {
            throw new AssertionError("Change " + number + " of " + record.key() + " is " + entry);
          }
        });
    assertThat(seen).isEqualTo(lengths);
  }
}
