package dev.skald.node.outbound;

import static dev.skald.node.TestLoops.LOOPBACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.port.NotSentException;
import dev.skald.node.TestLoops;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Through a proxy, a name is never looked up, so nothing else stops an impossible one. */
@Timeout(120)
class OddHostTest {
  @TempDir static Path spills;

  static List<String> addresses() {
    return List.of(
        "http://joe´s-shop.example.test/hook",
        "https://joe¨s-shop.example.test/hook",
        "https://" + "label.".repeat(50) + "test/hook",
        "http://" + "label.".repeat(50) + "test/hook");
  }

  @ParameterizedTest
  @MethodSource("addresses")
  void onlyItsOwnRequestFailsAndItCountsAsUnsent(String address) throws IOException {
    TestLoops loops = new TestLoops(1).start();
    try (ServerSocket proxy = new ServerSocket(0, 10, LOOPBACK)) {
      Service<?> service =
          Service.of("hooks", String.class, "")
              .withKeyLifetime(Duration.ofHours(3))
              .withProxy(URI.create("http://127.0.0.1:" + proxy.getLocalPort()));
      var answer =
          new HttpCaller(loops.first(), 3, 64 << 20, spills)
              .send(service, Http.get(URI.create(address)), 5000);

      assertThatThrownBy(answer.toCompletableFuture()::get)
          .hasCauseInstanceOf(NotSentException.class)
          .hasMessageContaining("host may have");
      assertThat(loops.failures).isEmpty();
    } finally {
      loops.close();
    }
  }
}
