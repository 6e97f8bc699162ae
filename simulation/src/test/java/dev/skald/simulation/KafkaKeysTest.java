package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Customer;
import dev.skald.tidewell.Tidewell;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A renamed sink's repeat has a new key, and must find the first call by its record alone. */
class KafkaKeysTest {
  private static final long RETENTION_MILLIS = 200_000;

  private final Cluster cluster =
      new Cluster(
          Tidewell.app(Provider.ADDRESS),
          new Layout(3, 1, 1, new Settings(Duration.ofMillis(RETENTION_MILLIS), 1 << 20, 64)),
          1,
          null);
  private final Client client = new Client(cluster);

  @Test
  void aRecordIsKnownBehindOtherHandlersCallsUntilItExpires() {
    restart();
    track(1, 'a');
    cluster.time().runFor(RETENTION_MILLIS / 2);
    remind(1, 'b');
    track(1, 'c');
    FinalState.awaitCheckpoints(cluster);
    restart();
    track(1, 'd');
    assertThat(events()).isEqualTo(1);

    cluster.time().runFor(RETENTION_MILLIS / 2);
    track(1, 'e');
    track(1, 'f');
    remind(1, 'c');
    cluster.time().runFor(5000);

    assertThat(events()).isEqualTo(2);
    assertThat(client.state("customer", "c", Customer.class).remindersFired()).isEqualTo(1);
  }

  private void restart() {
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(15_000);
  }

  private void track(int offset, char sink) {
    send(offset, sink, "track", Map.of("seq", 1));
  }

  private void remind(int offset, char sink) {
    send(offset, sink, "remind", Map.of("id", "r", "at", 0));
  }

  private void send(int offset, char sink, String handler, Map<String, ?> body) {
    String key = "kafka:t:0:%d:5:%s:%s::call".formatted(offset, handler, (sink + "").repeat(16));
    client.askOk(Request.invoke("customer", "c", handler, Json.write(body), key));
  }

  private long events() {
    return client.state("customer", "c", Customer.class).events();
  }
}
