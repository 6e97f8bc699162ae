package dev.skald.verify.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderTest {
  private static Target at(ServerSocket server) {
    return new Target(List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())), "token");
  }

  /** The audit allows an effect after the first, and none after the second. */
  @Test
  void anUnansweredRequestIsToldFromOneThatNeverLeft() throws IOException {
    ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    try (Reader reader = new Reader(at(silent), 1)) {
      try (silent) {
        assertThat(reader.send(0, Call.get("/").timeout(3000))).isSameAs(Answer.LOST);
      }
      assertThat(reader.send(0, Call.get("/"))).isSameAs(Answer.NOT_SENT);
    }
  }

  @Test
  void aDeadNodeCostsNoRead() throws IOException {
    HttpServer live =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    live.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    live.start();
    ServerSocket dead = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    dead.close();
    List<URI> nodes =
        List.of(
            at(dead).nodes().getFirst(),
            URI.create("http://127.0.0.1:" + live.getAddress().getPort()));
    try (Reader reader = new Reader(new Target(nodes, "token"), 1)) {
      assertThat(reader.get(Collections.nCopies(30, "/")))
          .extracting(Answer::status)
          .containsOnly(200);
    } finally {
      live.stop(0);
    }
  }
}
