package dev.skald.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.node.backup.BucketAccess;
import dev.skald.node.backup.ObjectStore;
import dev.skald.node.config.BucketAddress;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** A store of one object, behind a gateway that answers in ways that HTTP allows. */
class GatewayTest {
  enum Habit {
    SENDS_CHUNKS,
    IGNORES_RANGE,
    WIDENS_RANGE,
    HONOURS_RANGE,
    THROTTLES
  }

  private final AtomicInteger requests = new AtomicInteger();
  private volatile byte[] stored;

  @ParameterizedTest
  @EnumSource
  @SuppressWarnings("AddressSelection") // The endpoint names this very address.
  void anObjectIsReadWholeAndAMissingOneCountsAsDeleted(Habit habit) throws IOException {
    byte[] bytes = new byte[20_000];
    new Random(1).nextBytes(bytes);
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", exchange -> answer(exchange, habit));
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    BucketAddress address = new BucketAddress("s3://backups", endpoint, "us-east-1");
    try (ObjectStore store =
        new S3Provider().open(new BucketAccess(address, "test", "test", "", "0".repeat(64)))) {
      store.put("file", "file", out -> out.write(bytes));
      try (InputStream in = store.get("file", "file")) {
        assertThat(in.readAllBytes()).isEqualTo(bytes);
      }
      try (InputStream in = store.getStart("file", "file")) {
        assertThat(in.readAllBytes()).isEqualTo(bytes);
      }
      assertThatNoException().isThrownBy(() -> store.delete("missing"));
    } finally {
      server.stop(0);
    }
  }

  @Test
  @RestoreSystemProperties
  @SuppressWarnings("AddressSelection") // The proxy's setting names this very address.
  void aStarPutsTheBucketInTheHostsNameAndABare404CountsAsDeleted() throws IOException {
    List<String> asked = new CopyOnWriteArrayList<>();
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            asked.add(exchange.getRequestURI().toString());
            exchange.sendResponseHeaders(404, 0);
            if (asked.getLast().contains("absent")) {
              exchange
                  .getResponseBody()
                  .write("<Error><Code>NoSuchBucket</Code></Error>".getBytes(UTF_8));
            }
          }
        });
    proxy.start();
    System.setProperty("http.proxyHost", "127.0.0.1");
    System.setProperty("http.proxyPort", String.valueOf(proxy.getAddress().getPort()));
    try {
      delete("s3://backups/shop", "http://*.store.invalid");
      delete("s3://backups/shop", "http://store.invalid");
      assertThat(asked)
          .containsExactly(
              "http://backups.store.invalid/shop/file", "http://store.invalid/backups/shop/file");
      assertThatThrownBy(() -> delete("s3://absent", "http://*.store.invalid"))
          .hasMessageContaining("no such bucket");
    } finally {
      proxy.stop(0);
    }
  }

  private static void delete(String url, String endpoint) throws IOException {
    BucketAddress address = new BucketAddress(url, URI.create(endpoint), "us-east-1");
    try (ObjectStore store =
        new S3Provider().open(new BucketAccess(address, "test", "test", "", "0".repeat(64)))) {
      store.delete("file");
    }
  }

  private void answer(HttpExchange exchange, Habit habit) throws IOException {
    try (exchange) {
      if (habit == Habit.THROTTLES
          && exchange.getRequestMethod().equals("GET")
          && requests.incrementAndGet() <= 5) {
        exchange.sendResponseHeaders(503, 0);
        exchange.getResponseBody().write("<Error><Code>SlowDown</Code></Error>".getBytes(UTF_8));
      } else if (exchange.getRequestMethod().equals("PUT")) {
        stored = exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, -1);
      } else if (exchange.getRequestMethod().equals("DELETE")) {
        exchange.sendResponseHeaders(404, 0);
        exchange.getResponseBody().write("<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
      } else if (exchange.getRequestURI().getQuery() != null) {
        String listing =
            "<ListBucketResult><Contents><Key>file</Key><Size>"
                + stored.length
                + "</Size></Contents></ListBucketResult>";
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(listing.getBytes(UTF_8));
      } else if (habit == Habit.SENDS_CHUNKS) {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(stored);
      } else if (!exchange.getRequestHeaders().containsKey("Range")) {
        exchange.sendResponseHeaders(200, stored.length);
        exchange.getResponseBody().write(stored, 0, stored.length / 2);
        exchange.getResponseBody().flush();
      } else if (habit == Habit.IGNORES_RANGE) {
        exchange.sendResponseHeaders(200, stored.length);
        exchange.getResponseBody().write(stored);
      } else if (habit == Habit.HONOURS_RANGE) {
        String[] ends = exchange.getRequestHeaders().getFirst("Range").split("[=-]", -1);
        int from = Integer.parseInt(ends[1]);
        int to = ends[2].isEmpty() ? stored.length - 1 : Integer.parseInt(ends[2]);
        exchange
            .getResponseHeaders()
            .set("Content-Range", "bytes " + from + "-" + to + "/" + stored.length);
        exchange.sendResponseHeaders(206, to + 1L - from);
        exchange.getResponseBody().write(stored, from, to + 1 - from);
      } else {
        exchange
            .getResponseHeaders()
            .set("Content-Range", "bytes 100-" + (stored.length - 1) + "/" + stored.length);
        exchange.sendResponseHeaders(206, stored.length - 100L);
        exchange.getResponseBody().write(stored, 100, stored.length - 100);
      }
    }
  }
}
