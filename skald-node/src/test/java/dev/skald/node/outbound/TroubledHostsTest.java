package dev.skald.node.outbound;

import static dev.skald.node.TestLoops.LOOPBACK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.node.TestLoops;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One service's many troubled hosts must not keep another service from its own. */
class TroubledHostsTest {
  @TempDir static Path spills;

  private static final int MOST_CONNECTIONS = 40;

  private final TestLoops loops = new TestLoops(1).start();
  private final CompletableFuture<Void> testEnded = new CompletableFuture<>();
  private final List<AutoCloseable> sockets = new ArrayList<>();
  private final HttpCaller caller =
      new HttpCaller(loops.first(), MOST_CONNECTIONS, 64 << 20, spills, this::resolve, Map.of());

  @AfterEach
  void stop() throws Exception {
    testEnded.complete(null);
    loops.close();
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
  }

  @Test
  void deadNamesLeaveItItsLookUps() throws IOException {
    ServerSocket provider = listen();
    for (int i = 0; i < 100; i++) {
      send("hooks", "dead" + i, provider);
    }
    send("pay", "pay", provider);
    expectConnections(provider, 1);
  }

  @Test
  void hostsThatHangLeaveItAShareOfTheConnections() throws IOException {
    ServerSocket hooks = listen();
    for (int i = 0; i < MOST_CONNECTIONS; i++) {
      send("hooks", "hook" + i, hooks);
    }
    expectConnections(hooks, MOST_CONNECTIONS);
    ServerSocket provider = listen();
    for (int i = 0; i < 5; i++) {
      send("pay", "pay", provider);
    }
    expectConnections(provider, 5);
  }

  @Test
  void aHostThatAcceptsNoConnectionsIsNotDialedForEveryRequest() throws Exception {
    ServerSocket full = new ServerSocket(0, 1, LOOPBACK);
    sockets.add(full);
    for (int i = 0; i < 200; i++) {
      send("pay", "pay", full);
    }
    CompletableFuture<Integer> connections = new CompletableFuture<>();
    var unused = loops.first().after(900, () -> connections.complete(caller.connections));

    assertThat(connections.get()).isLessThan(MOST_CONNECTIONS * 3 / 4);
  }

  private InetAddress[] resolve(String host) {
    if (host.startsWith("dead")) {
      testEnded.join(); // As a resolver does, it ignores interrupts.
    }
    return new InetAddress[] {LOOPBACK};
  }

  private ServerSocket listen() throws IOException {
    ServerSocket server = new ServerSocket(0, 200, LOOPBACK);
    server.setSoTimeout(20_000);
    sockets.add(server);
    return server;
  }

  private void send(String service, String host, ServerSocket server) {
    URI uri = URI.create("http://" + host + ".test:" + server.getLocalPort());
    caller.send(
        Service.of(service, String.class, "").withKeyLifetime(Duration.ofHours(3)),
        Http.get(uri),
        60_000);
  }

  private void expectConnections(ServerSocket server, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      Socket socket = server.accept();
      sockets.add(socket);
      assertThat(socket.getInputStream().read()).as("a request's first byte").isPositive();
    }
  }
}
