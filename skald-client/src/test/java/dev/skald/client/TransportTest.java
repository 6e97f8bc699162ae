package dev.skald.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransportTest {
  @Test
  void aHandshakeThatMerelyBreaksIsNoProofThatNothingWasSent() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI node = URI.create("https://localhost:" + server.getLocalPort());
      ClientOptions options =
          ClientOptions.of(List.of(node), "t")
              .withRouteToLeaders(false)
              .withAttemptTimeout(Duration.ofMinutes(1));
      try (Transport transport = new Transport(options)) {
        var attempt = transport.attempt(0, HttpCall.of("POST", "v1", "batch"));
        try (Socket socket = server.accept()) {
          assertThat(socket.getInputStream().read()).as("a handshake record").isEqualTo(0x16);
          socket.shutdownOutput();
          assertThat(attempt.join().detail()).startsWith("TLS with");
          assertThat(attempt.join().unknown()).isTrue();
        }
      }
    }
  }
}
