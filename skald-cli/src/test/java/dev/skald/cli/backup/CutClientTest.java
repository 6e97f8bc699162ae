package dev.skald.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.client.ClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CutClientTest {
  private static final List<Integer> NODES = IntStream.range(0, 20).boxed().toList();

  private final Phaser allAsked = new Phaser(NODES.size());

  @Test
  @SuppressWarnings("NullAway") // The directory takes no part.
  void noNodeWaitsForAnotherToDescribeItself() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::answerOnceAllHaveAsked);
    server.start();
    URI base = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Map<Integer, URI> nodes =
        NODES.stream().collect(Collectors.toMap(node -> node, node -> base.resolve("/" + node)));

    try (CutClient client = new CutClient(null, nodes, ClientOptions.of(List.of(base), "token"))) {
      assertThat(client.viewsOf(NODES)).map(view -> view.asInt()).isEqualTo(NODES);
    } finally {
      allAsked.forceTermination();
      server.stop(0);
    }
  }

  private void answerOnceAllHaveAsked(HttpExchange exchange) throws IOException {
    allAsked.arriveAndAwaitAdvance();
    byte[] node = exchange.getRequestURI().getPath().split("/", -1)[1].getBytes(UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(200, node.length);
      exchange.getResponseBody().write(node);
    }
  }
}
