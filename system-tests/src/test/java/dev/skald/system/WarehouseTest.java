package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.client.ClientOptions;
import dev.skald.client.FeedPage;
import dev.skald.client.HttpCall;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import dev.skald.client.Transport;
import dev.skald.model.json.Json;
import dev.skald.node.Skald;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Another store is filled from a real node, by the commands and by the Java client. */
@Timeout(180)
class WarehouseTest {
  record Box(int size) {
    static final Keyed<String> ITEMS = new Keyed<>("items", String.class);

    @Exposed
    record Fill(int count, int length) implements Event<Box> {
      @Override
      public Box apply(Box box, Turn<Box> turn) {
        for (int i = box.size; i < box.size + count; i++) {
          turn.put(ITEMS, "i" + i, "x".repeat(length));
        }
        turn.put(new Keyed<>("undeclared", Integer.class), "last", count);
        return new Box(box.size + count);
      }
    }

    record Grow() implements Step<Box> {
      @Override
      public Box apply(Box box, Turn<Box> turn) {
        return new Box(box.size + 1);
      }

      @Override
      public Box undo(Box box, Turn<Box> turn) {
        return new Box(box.size - 1);
      }
    }
  }

  private static final Saga<String, String> LABEL =
      Saga.of(
          "label",
          String.class,
          plan -> {
            plan.step("grow", (box, done) -> new Box.Grow().to(box));
            return plan.awaitSignal("text", String.class, Duration.ofDays(1));
          });
  private static final App APP =
      App.named("boxes")
          .object("box", new Box(0))
          .saga(LABEL)
          .placeByPrefix("box")
          .addToFeed("box")
          .addToFeed("label");

  @TempDir private static Path dir;
  private static Skald node;
  private static SkaldClient client;
  private static Transport admin;

  @BeforeAll
  static void start() {
    node = Skald.embedded(APP, dir, RealCluster.freePorts());
    ClientOptions options = ClientOptions.of(List.of(node.uri()), node.adminToken());
    client = SkaldClient.connect(APP, options);
    admin = new Transport(options);
  }

  @AfterAll
  static void stop() {
    admin.close();
    client.close();
    node.close();
  }

  @Test
  void anExportHasEveryEntryOfSmallLongAndHeavyCollections() throws Exception {
    client.send(new Box.Fill(2, 1), "e:small");
    client.send(new Box.Fill(5, 100_000), "e:heavy");
    for (int i = 0; i < 5; i++) {
      client.send(new Box.Fill(500, 1), "e:lo/ng");
    }

    Files.write(
        dir.resolve("cluster.json"),
        Json.write(
            Map.of(
                "adminToken",
                node.adminToken(),
                "nodes",
                List.of(Map.of("http", node.uri().toString())))));

    Map<String, List<String>> entries = new HashMap<>();
    for (String text :
        Cli.succeed("export", "box", "--prefix", "e:", "--dir", dir).out().lines().toList()) {
      JsonNode line = Json.tree(text.getBytes(UTF_8));
      String key = line.path("key").asString();
      assertThat(line.has("state")).isEqualTo(!entries.containsKey(key));
      entries
          .computeIfAbsent(key, unused -> new ArrayList<>())
          .addAll(line.path("entries").valueStream().map(JsonNode::toString).toList());
    }

    assertThat(entries.get("e:small"))
        .map(entry -> entry.replace('"', '\''))
        .containsExactlyInAnyOrder(
            "{'collection':'items','key':'i0','value':'x'}",
            "{'collection':'items','key':'i1','value':'x'}",
            "{'collection':'undeclared','key':'last','value':2,'stored':true}");
    assertThat(entries.get("e:heavy")).hasSize(6).doesNotHaveDuplicates();
    assertThat(entries.get("e:lo/ng")).hasSize(2501).doesNotHaveDuplicates();
  }

  @Test
  void theClientReadsStatesAndOutcomesAndAPurgeHoldsInTheFeed() {
    List<String> boxes = client.feedCursors(Box.class);
    List<String> labels = client.feedCursors(LABEL);
    client.start(LABEL, "l1", "b");
    client.signal(LABEL, "l1", "text", "fragile");
    client.await(LABEL, "l1", Duration.ofMinutes(1));

    assertThat(readAll(boxes, cursor -> client.changes(Box.class, cursor, 10)))
        .map(change -> change.key() + change.state().orElseThrow().size())
        .containsExactly("b1");
    assertThat(readAll(labels, cursor -> client.outcomes(LABEL, cursor, 10)))
        .map(ended -> ended.id() + " " + ended.status().result(String.class))
        .containsExactly("l1 fragile");
    admin.send(HttpCall.of("POST", "v1", "admin", "purge", "label", "l1")).join();
    assertThat(readAll(labels, cursor -> client.outcomes(LABEL, cursor, 10)))
        .singleElement()
        .asString()
        .contains("purged=true")
        .doesNotContain("fragile");
  }

  @Test
  void aBadCursorGets400() {
    for (String cursor : List.of("*", "nonsense")) {
      for (HttpCall list :
          List.of(
              HttpCall.object("GET", "box", "b", "collections"),
              HttpCall.of("GET", "v1", "changes", "label"))) {
        assertThatThrownBy(() -> admin.send(list.page(cursor, 1)).join())
            .cause()
            .hasMessageContaining("cursor")
            .isInstanceOfSatisfying(
                SkaldException.class, refused -> assertThat(refused.status()).isEqualTo(400));
      }
    }
    assertThatThrownBy(() -> client.outcomes(LABEL, "", 1))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static <T> List<T> readAll(List<String> cursors, Function<String, FeedPage<T>> read) {
    List<T> entries = new ArrayList<>();
    for (String cursor : cursors) {
      FeedPage<T> page = read.apply(cursor);
      entries.addAll(page.entries());
      entries.addAll(page.caughtUp() ? List.of() : readAll(page.next(), read));
    }
    return entries;
  }
}
