package dev.skald.node.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.scheduler.Load;
import dev.skald.node.TestLoops;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which of three loops with shards makes the first one's calls on HTTP/1.1. */
class CallersTest {
  private static final Load FULL = new Load(0.95, 0);
  private static final Load HALF_FULL = new Load(0.5, 0);

  private record Bank() {}

  private final Service<Bank> service = Service.of("bank", Bank.class, new Bank());
  private final TestLoops loops = new TestLoops(3).start();
  private final Load[] loads = {Load.IDLE, Load.IDLE, Load.IDLE};
  private final AtomicInteger unanswered = new AtomicInteger();
  private HttpServer server;
  private Callers callers;
  private Callers.Sender sender;

  @BeforeEach
  void start(@TempDir Path spills) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    server.createContext("/silent", exchange -> unanswered.incrementAndGet());
    server.createContext(
        "/port",
        exchange -> {
          exchange.getResponseHeaders().add("port", "" + exchange.getRemoteAddress().getPort());
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    callers = new Callers(loops.all, 3, loop -> loads[loop], 300, 3 << 20, spills);
    sender = callers.of(0);
  }

  @AfterEach
  void stop() {
    loops.close();
    server.stop(0);
  }

  @Test
  void aFullLoopPassesItsCallsToTheOneWithMostRoom() throws Exception {
    openMany();
    setLoads(FULL, new Load(0.6, 0), HALF_FULL);
    assertThat(portOf(sender, 0)).isEqualTo(portOf(callers.of(2), 2));
    setLoads(FULL, HALF_FULL, new Load(0.3, 0.6));
    assertThat(portOf(sender, 0)).isEqualTo(portOf(callers.of(1), 1));
  }

  @Test
  void aLoopKeepsItsCallsIfItHasRoomOrNoOtherHas() throws Exception {
    openMany();
    String own = portOf(sender, 0);
    setLoads(HALF_FULL, Load.IDLE, Load.IDLE);
    assertThat(portOf(sender, 0)).isEqualTo(own);
    setLoads(FULL, FULL, FULL);
    assertThat(portOf(sender, 0)).isEqualTo(own);
  }

  @Test
  void aFullLoopKeepsItsCallsIfTheyAreFew() throws Exception {
    String own = portOf(sender, 0);
    setLoads(FULL, Load.IDLE, Load.IDLE);
    assertThat(portOf(sender, 0)).isEqualTo(own);
  }

  private void setLoads(Load... each) {
    System.arraycopy(each, 0, loads, 0, loads.length);
  }

  private void openMany() {
    for (int i = 0; i < Callers.FEW; i++) {
      var unused = sender.send(service, request("/silent"), 60_000, Long.MAX_VALUE);
    }
    TestLoops.eventually(() -> assertThat(unanswered).hasValue(Callers.FEW));
  }

  /** Names the connection that a call took. Each loop reuses its one free connection. */
  private String portOf(Callers.Sender from, int loop) throws Exception {
    Callable<CompletionStage<String>> ask =
        () ->
            from.send(service, request("/port"), 60_000, Long.MAX_VALUE)
                .thenApply(
                    answer -> {
                      assertThat(loops.all.get(loop).inEventLoop()).isTrue();
                      return answer.header("port").orElseThrow();
                    });
    String port = loops.all.get(loop).submit(ask).get().toCompletableFuture().get();
    for (var each : loops.all) {
      each.submit(() -> {}).get(); // The connection is free once the read of its answer has ended.
    }
    return port;
  }

  private Http.Request request(String path) {
    return Http.post(URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path), 1);
  }
}
