package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Query;
import dev.skald.api.Reply;
import dev.skald.api.Turn;
import dev.skald.api.View;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeAnswersTest {
  private static final String TEXT = "x".repeat(200_000);
  private static final AtomicInteger EXPORTS = new AtomicInteger();

  public record Doc(boolean cleared) {
    @Exposed
    public record Clear() implements Event<Doc> {
      @Override
      public Doc apply(Doc doc, Turn<Doc> turn) {
        return new Doc(true);
      }
    }

    @Exposed
    public record Take() implements Command<Doc, String> {
      @Override
      public Reply<Doc, String> apply(Doc doc, Turn<Doc> turn) {
        return turn.reply(new Doc(true), doc.cleared ? "" : TEXT);
      }
    }

    @Exposed
    public record Export() implements Command<Doc, String> {
      @Override
      public Reply<Doc, String> apply(Doc doc, Turn<Doc> turn) {
        EXPORTS.incrementAndGet();
        return turn.reply(doc, TEXT);
      }
    }

    @Exposed
    public record Read() implements Query<Doc, String> {
      @Override
      public String read(Doc doc, View view) {
        return doc.cleared ? "" : TEXT;
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("docs").object("doc", new Doc(false)),
          new Layout(1, 1, 32, new Settings(Duration.ofHours(1), 4 << 20, 64)),
          1,
          null);

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  /** A name that ends in * has an idempotency key. */
  @ParameterizedTest
  @ValueSource(strings = {"read clear*", "read clear", "read* clear*", "read* clear", "take read"})
  void noCallTakesEffectAheadOfOneThatMustBeRepeated(String handlers) {
    List<Request> left = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      for (String handler : handlers.split(" ", -1)) {
        String key = handler.endsWith("*") ? handler : "";
        left.add(Request.invoke("doc", "d" + i, handler.replace("*", ""), Bytes.EMPTY, key));
      }
    }

    int texts = 0;
    for (int attempt = 0; attempt < 10 && !left.isEmpty(); attempt++) {
      List<Response> answers = new ArrayList<>();
      cluster.node(0).submit(left, answers::addAll);
      cluster.time().runUntil(() -> !answers.isEmpty(), 60_000);

      assertThat(answers.stream().mapToLong(answer -> answer.body().length).sum())
          .isLessThan(16 << 20);
      List<Request> again = new ArrayList<>();
      for (int i = 0; i < answers.size(); i++) {
        Request request = left.get(i);
        Response answer = answers.get(i);
        if (answer.code().succeeded()) {
          assertThat(again).noneMatch(earlier -> objectOf(earlier).equals(objectOf(request)));
          texts += answer.body().length > TEXT.length() ? 1 : 0;
        } else {
          again.add(request);
        }
      }
      left = again;
    }

    assertThat(left).isEmpty();
    assertThat(texts).isEqualTo(200);
  }

  @Test
  void shardsThatHaveNoLeaderHoldUpNoOthersInABatch() {
    Cluster five =
        new Cluster(cluster.app(), new Layout(5, 1, 20, cluster.layout().settings()), 1, null);
    five.time().runUntil(five::healthy, 60_000);
    five.node(3).crash();
    five.node(4).crash();
    five.time().runFor(10_000);
    List<Request> calls =
        IntStream.range(0, 200)
            .<Request>mapToObj(i -> Request.invoke("doc", "d" + i, "take", Bytes.EMPTY, ""))
            .toList();
    Map<Boolean, List<Request>> byLoss =
        calls.stream()
            .collect(
                Collectors.partitioningBy(
                    call ->
                        five.topology().shardOf(call.hash()).nodes().containsAll(List.of(3, 4))));
    Request sound = byLoss.get(false).getFirst();
    List<Request> batch = new ArrayList<>(byLoss.get(true));
    batch.add(sound);

    five.node(0).suspect(3);
    five.node(0).suspect(4);
    five.node(0).submit(batch, answers -> {});
    five.time().runFor(1000);

    Request read = Request.invoke("doc", objectOf(sound), "read", Bytes.EMPTY, "");
    assertThat(five.ask(five.node(0), read).body()).hasSize(2);
  }

  @Test
  void batchesThatComeTogetherAndWaitForOneShardHoldBoundedAnswers() {
    Cluster three =
        new Cluster(cluster.app(), new Layout(3, 1, 3, cluster.layout().settings()), 1, null);
    three.time().runUntil(three::healthy, 60_000);
    List<Request> batch =
        IntStream.range(0, 12)
            .<Request>mapToObj(i -> Request.invoke("doc", "d" + i, "export", Bytes.EMPTY, ""))
            .toList();
    List<List<Response>> answered = new ArrayList<>();
    AtomicInteger mostHeld = new AtomicInteger();
    AtomicInteger delivered = new AtomicInteger();
    EXPORTS.set(0);

    three.node(2).crash();
    for (int i = 0; i < 200; i++) {
      three
          .node(0)
          .submit(
              batch,
              answers -> {
                mostHeld.accumulateAndGet(EXPORTS.get() - delivered.get(), Math::max);
                delivered.addAndGet(
                    (int) answers.stream().filter(each -> each.code().succeeded()).count());
                answered.add(
                    answers.stream().map(each -> new Response(each.code(), Bytes.EMPTY)).toList());
              });
    }
    three.time().runUntil(() -> answered.size() == 200, 60_000);

    assertThat(answered).hasSize(200);
    assertThat(delivered).hasPositiveValue().hasValue(EXPORTS.get());
    assertThat(mostHeld.get() * (long) TEXT.length()).isLessThan(24 << 20);
  }

  @Test
  void batchesWithShortAnswersDoNotWaitForAHandlerThatHasYetToAnswer() {
    Cluster three =
        new Cluster(cluster.app(), new Layout(3, 1, 6, cluster.layout().settings()), 1, null);
    three.time().runUntil(three::healthy, 60_000);
    three.time().runFor(10_000);
    List<Request> takes = callsLed(three, "take", true);
    three.node(0).submit(callsLed(three, "clear", true), answers -> {});
    three.time().runFor(500);
    three.node(0).submit(takes, answers -> {});
    three.node(0).submit(callsLed(three, "clear", false), answers -> {}); // Finds their leaders.
    three.time().runFor(500);
    three.network().trap(frame -> frame.kind() == Frames.Kind.RESPONSE && frame.from() != 0);
    for (int i = 0; i < 3; i++) {
      three.node(0).submit(callsLed(three, "export", false), answers -> {});
    }

    List<Response> answers = new ArrayList<>();
    three.node(0).submit(takes, answers::addAll);
    three.time().runFor(300);

    assertThat(answers).hasSameSizeAs(takes).allMatch(answer -> answer.code().succeeded());
  }

  /** Calls without keys, on shards that the first node leads or on the others. */
  private static List<Request> callsLed(Cluster cluster, String handler, boolean byFirst) {
    return IntStream.range(0, 60)
        .<Request>mapToObj(i -> Request.invoke("doc", "d" + i, handler, Bytes.EMPTY, ""))
        .filter(
            call ->
                (cluster.node(0).host().leaderOf(cluster.topology().shardOf(call.hash()).id()) == 0)
                    == byFirst)
        .toList();
  }

  private static String objectOf(Request call) {
    return ((Request.Invoke) call).address().key();
  }

  @Test
  void aBatchOverManyShardsHoldsBoundedAnswersAndItsRepeatsGetTheRest() {
    List<Request> left =
        IntStream.range(0, 100)
            .<Request>mapToObj(i -> Request.invoke("doc", "d" + i, "read", Bytes.EMPTY, ""))
            .toList();

    for (int attempt = 0; attempt < 3 && !left.isEmpty(); attempt++) {
      List<Response> answers = new ArrayList<>();
      cluster.node(0).submit(left, answers::addAll);
      cluster.time().runUntil(() -> !answers.isEmpty(), 60_000);

      assertThat(answers.stream().mapToLong(answer -> answer.body().length).sum())
          .isLessThan(10 << 20);
      assertThat(answers)
          .allMatch(answer -> answer.code().succeeded() || answer.code().isTransient());
      left =
          IntStream.range(0, left.size())
              .filter(i -> !answers.get(i).code().succeeded())
              .mapToObj(left::get)
              .toList();
    }

    assertThat(left).isEmpty();
  }
}
