package dev.skald.node;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Endpoint;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node whose own name means a loopback address, as on Debian. */
class OwnNameTest {
  private final Map<String, InetAddress> hosts =
      Map.of(
          "own", InetAddress.getByAddress(new byte[] {127, 0, 1, 1}),
          "127.0.0.1", InetAddress.getByAddress(new byte[] {127, 0, 0, 1}),
          "far", InetAddress.getByAddress(new byte[] {10, 0, 0, 2}));

  OwnNameTest() throws UnknownHostException {}

  @Test
  void itDoesNotStartIfAPeerIsElsewhere() {
    assertThatThrownBy(() -> check("own", "own", "unknown", "far"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("127.0.1.1", "/etc/hosts", "peer.listen to \"0.0.0.0:9011\"");
  }

  @Test
  void itStartsIfAllAreOnOneMachineOrLoopbackWasAskedFor() {
    assertThatNoException().isThrownBy(() -> check("own", "own", "127.0.0.1"));
    assertThatNoException().isThrownBy(() -> check("127.0.0.1", "far"));
    assertThatNoException().isThrownBy(() -> check("far", "own", "far"));
  }

  private void check(String own, String... peers) {
    HostNames.requireReachable(
        "peer.listen",
        new Endpoint(own, 9011),
        Stream.of(peers).map(peer -> new Endpoint(peer, 9011)).toList(),
        endpoint -> Optional.ofNullable(hosts.get(endpoint.host())));
  }
}
