package dev.skald.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A deleted object and a purged saga must leave every disk of a cluster that then lies idle. */
@Timeout(120)
class ForgettingTest {
  // No part of these repeats, so that compression leaves them as they are.
  private static final String ADDRESS = "12 Qwerty-Lane,Zx9";
  private static final String PASSPORT = "P/0384756.KJHGFDS";

  public record Customer(String address) {
    @Exposed
    public record Move(String address) implements Event<Customer> {
      @Override
      public Customer apply(Customer customer, Turn<Customer> turn) {
        return new Customer(address);
      }
    }

    @Exposed
    public record Leave() implements Event<Customer> {
      @Override
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.delete();
        return customer;
      }
    }
  }

  private static final App APP =
      App.named("forgetful")
          .object(
              ObjectType.of("customer", new Customer(""))
                  .withJournalRetention(Duration.ofSeconds(1)))
          .saga(
              Saga.of(
                  "visa",
                  String.class,
                  plan -> plan.awaitSignal("stamp", String.class, Duration.ofMinutes(1))));

  private final HttpClient http = HttpClient.newHttpClient();
  private final List<Skald> nodes = new ArrayList<>();
  @TempDir Path dir;

  @AfterEach
  void stop() {
    http.close();
    nodes.parallelStream().forEach(Skald::close);
  }

  @Test
  void whatIsDeletedOrPurgedLeavesEveryFile() throws Exception {
    ClusterSetup.onLoopback(3, TestLoops.freePorts())
        .shards(1)
        .set("loops", "1")
        .set("memory", "768MiB")
        .set("eraseWithin", "4s")
        .write(dir);
    for (int node = 0; node < 3; node++) {
      nodes.add(Skald.start(NodeConfig.load(ClusterSetup.configFile(dir, node)), APP));
    }
    await(() -> nodes.stream().allMatch(Skald::healthy));
    String passport = '"' + PASSPORT + '"';
    send("POST", "objects/customer/ann/move", "{\"address\": \"" + ADDRESS + "\"}");
    send("PUT", "sagas/visa/v1", passport);
    assertThat(send("POST", "admin/purge/visa/v1", "").statusCode()).isEqualTo(409);
    await(() -> holders(".sst", ADDRESS) == 3 && holders(".sst", PASSPORT) == 3);
    send("POST", "sagas/visa/v1/signals/stamp", passport);
    assertThat(send("GET", "sagas/visa/v1", "").body()).contains("completed", PASSPORT);

    send("POST", "objects/customer/ann/leave", "{}");
    assertThat(send("POST", "admin/purge/visa/v1", "").statusCode()).isEqualTo(200);
    await(() -> holders("", ADDRESS) == 0 && holders("", PASSPORT) == 0);

    assertThat(send("PUT", "sagas/visa/v1", passport).body())
        .isEqualTo("{\"status\":\"completed\",\"purged\":true}");
    assertThat(send("PUT", "sagas/visa/v1", "\"another\"").statusCode()).isEqualTo(409);
  }

  private HttpResponse<String> send(String method, String path, String body) throws Exception {
    Skald node = nodes.getFirst();
    return http.send(
        HttpRequest.newBuilder(node.uri().resolve("/v1/" + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + node.adminToken())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** How many nodes have the text in a file whose name ends so. */
  private int holders(String ending, String text) throws IOException {
    int count = 0;
    for (int node = 0; node < 3; node++) {
      Path data = NodeConfig.load(ClusterSetup.configFile(dir, node)).data();
      try (Stream<Path> walk = Files.walk(data)) {
        boolean found = false;
        for (Path file : walk.filter(Files::isRegularFile).toList()) {
          // Closing the lock file would release this process's lock on it.
          found |=
              file.toString().endsWith(ending)
                  && !file.endsWith("lock")
                  && !file.endsWith("LOCK")
                  && !file.endsWith("reserve")
                  && Files.readString(file, ISO_8859_1).contains(text);
        }
        count += found ? 1 : 0;
      } catch (NoSuchFileException | UncheckedIOException changedMeanwhile) {
        return holders(ending, text);
      }
    }
    return count;
  }

  /** The test's own time limit ends a wait that is in vain. */
  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(200);
    }
  }
}
