package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What becomes of the messages that an object has refused. */
class RefusedOrderTest {
  public record Box(boolean open, List<String> letters) {
    @Exposed
    public record Post(List<String> letters, boolean burnFirst) implements Event<Box> {
      @Override
      public Box apply(Box box, Turn<Box> turn) {
        if (burnFirst) {
          turn.send(new Burn(), "box");
        }
        letters.forEach(text -> turn.send(new Letter(text), "box"));
        return box;
      }
    }

    public record Letter(String text) implements Event<Box> {
      @Override
      public Box apply(Box box, Turn<Box> turn) throws Refusal {
        if (!box.open) {
          throw new Refusal("no room for " + text);
        }
        return new Box(true, Stream.concat(box.letters.stream(), Stream.of(text)).toList());
      }
    }

    @Exposed
    public record Open() implements Event<Box> {
      @Override
      public Box apply(Box box, Turn<Box> turn) {
        return new Box(true, box.letters);
      }
    }

    public record Burn() implements Event<Box> {
      @Override
      public Box apply(Box box, Turn<Box> turn) {
        turn.delete();
        return box;
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("post").object("box", new Box(false, List.of())),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
  }

  @Test
  void aRetryDeliversThemInTheOrderOfTheirRefusalUnderAnyLeader() {
    List<String> letters = letters("n", 40);
    post(letters.subList(0, 20), false);
    cluster.node(0).crash();
    cluster.node(0).start();
    start();
    post(letters.subList(20, 40), false);

    openAndRetry();

    assertThat(received()).isEqualTo(letters);
  }

  @Test
  void deletingTheReceiverErasesThoseFromBeforeAndSparesThoseAfter() {
    post(letters("secret", 200), false);
    post(List.of("later"), true);

    JsonNode stalled = ask(new Request.ListStalled(0, "", 1000)).path("stalled");
    assertThat(stalled).hasSize(201);
    assertThat(stalled.toString()).doesNotContain("secret").contains("letter from box/sender");

    JsonNode retry = openAndRetry();
    assertThat(received()).containsExactly("later");
    assertThat(retry.path("retried").asInt()).isEqualTo(1);
    assertThat(retry.path("notSent")).hasSize(200);
  }

  private static List<String> letters(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  private void post(List<String> letters, boolean burnFirst) {
    ask(Request.invoke("box", "sender", "post", Json.write(new Box.Post(letters, burnFirst)), ""));
    cluster.time().runFor(2000);
  }

  private JsonNode openAndRetry() {
    ask(Request.invoke("box", "box", "open", Json.write(new Box.Open()), ""));
    return ask(Request.retry("box", "box"));
  }

  private List<String> received() {
    JsonNode letters = ask(Request.read("box", "box")).at("/state/letters");
    return letters.valueStream().map(JsonNode::asString).toList();
  }

  private JsonNode ask(Request request) {
    Response response = cluster.ask(cluster.node(0), request);
    assertThat(response.status()).isEqualTo(200);
    return Json.tree(response.body());
  }
}
