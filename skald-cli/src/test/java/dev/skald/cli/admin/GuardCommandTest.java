package dev.skald.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuardCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"/health/steady", "/health/safe-to-stop"})
  void eitherCheckAloneForbidsAStop(String failing) throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        probe -> {
          probe.sendResponseHeaders(
              probe.getRequestURI().getPath().equals(failing) ? 503 : 200, -1);
          probe.close();
        });
    node.start();
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
      assertThat(GuardCommand.objections(client, List.of(uri))).contains(uri + failing);
    } finally {
      node.stop(0);
    }
  }
}
