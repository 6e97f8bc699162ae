package dev.skald.verify.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Pause;
import dev.skald.verify.http.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentNodeTest {
  private final AtomicInteger silent = new AtomicInteger(-1);
  private final List<String> starts = new CopyOnWriteArrayList<>();

  @Test
  void aCheckoutThatIsOpenAtASilentNodeIsRepeatedAtAnother(@TempDir Path history)
      throws IOException {
    List<HttpServer> servers = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      int node = i;
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
      server.createContext("/", exchange -> serve(node, exchange));
      server.start();
      servers.add(server);
    }
    List<URI> urls =
        servers.stream()
            .map(server -> URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .toList();
    try (Engine engine =
        new Engine(new Target(urls, "token"), new Names("r", "c"), 1, 1, history)) {
      engine.start(Checkouts.standard(10, 10).duplicated(0, 0).inspected(0));
      // The request's own time-out is 35 s.
      assertThat(Pause.until(30, () -> engine.progress().ended() == 1)).isTrue();
      assertThat(starts)
          .containsExactly(
              silent + " /v1/sagas/checkout/r-c-0", 1 - silent.get() + " /v1/sagas/checkout/r-c-0");
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }

  /** The node that gets the first start answers nothing from then on, and closes nothing. */
  private void serve(int node, HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestMethod().equals("PUT")) {
      silent.compareAndSet(-1, node);
      starts.add(node + " " + exchange.getRequestURI());
    }
    if (silent.get() != node) {
      byte[] body = "{\"status\":\"completed\"}".getBytes(UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    }
  }
}
