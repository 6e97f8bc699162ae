package dev.skald.examples.spring;

import java.nio.file.Files;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.skald.cli.Main;
import dev.skald.cli.jvm.Example;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The jar that Spring Boot packages runs under {@code skald up}, and its saga keeps its table. */
@Timeout(180)
class PackagedJarIT {
  @TempDir Path dir;

  @Test
  void invoicesAreIssuedOnceAndCancelledWithTheirSaga() throws Exception {
    try {
      skald(
          "up",
          "--nodes=1",
          "--memory=768MiB",
          "--port=" + (freePort() - 10),
          "--classpath=target/app.jar");
      assertTrue(buy("p1", 6000).contains("completed"));
      skald("upgrade", "--classpath=target/app.jar");
      assertTrue(buy("p2", 5000).contains("over the credit limit"));
      assertTrue(buy("p3", 1).contains("completed"));
      kill();
    } finally {
      skald("down");
    }

    JdbcClient database =
        JdbcClient.create(
            new DriverManagerDataSource("jdbc:h2:file:" + dir.resolve("n1/invoices")));
    String key =
        database.sql("select call_key from invoices where cancelled").query(String.class).single();
    new Invoices(database).insert(key, "ann", 5000); // As an attempt that was held up would.
    assertEquals(
        List.of("1 FALSE", "5000 TRUE", "6000 FALSE"),
        database
            .sql("select concat(cents, ' ', cancelled) from invoices order by cents")
            .query(String.class)
            .list());
  }

  /** Gives the database no chance to write what it has only in memory. */
  private void kill() throws IOException {
    long pid = Long.parseLong(Files.readString(dir.resolve("run/n1.pid")).strip());
    ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
    node.destroyForcibly();
    node.onExit().join();
  }

  private String buy(String id, long cents) throws Exception {
    JsonNode cluster = JsonMapper.shared().readTree(dir.resolve("cluster.json"));
    URI saga = URI.create(cluster.at("/nodes/0/http").asString() + "/v1/sagas/purchase/" + id);
    HttpRequest request =
        HttpRequest.newBuilder(saga)
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    "{\"customer\":\"ann\",\"cents\":" + cents + "}"))
            .headers(
                "Authorization", "Bearer " + cluster.path("token").asString(), "Prefer", "wait=60")
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private void skald(String... args) {
    StringWriter errors = new StringWriter();
    String[] all = Arrays.copyOf(args, args.length + 1);
    all[args.length] = "--dir=" + dir;
    int exit =
        Main.commandLine(new Example("", ""), List.of())
            .setErr(new PrintWriter(errors))
            .execute(all);
    assertEquals(0, exit, errors.toString());
  }

  /**
   * One that stays free while the node starts and restarts: it is below those that the kernel hands
   * out, and those that other modules' tests take.
   */
  private static int freePort() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(10_000, 15_000);
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException taken) {
        // Try another.
      }
    }
  }
}
