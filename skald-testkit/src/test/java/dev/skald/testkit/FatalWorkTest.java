package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The process ends in the middle of a handler, and a supervisor starts it again. */
class FatalWorkTest {
  private static Runnable onRender = () -> {};

  public record Album(int rendered) {
    @Exposed
    public record Order(String picture) implements Event<Album> {
      @Override
      public Album apply(Album album, Turn<Album> turn) {
        turn.schedule(picture, turn.now().plus(Duration.ofSeconds(1)), new Render(picture));
        return album;
      }
    }

    @Exposed
    public record Print() implements Event<Album> {
      @Override
      public Album apply(Album album, Turn<Album> turn) {
        turn.call(new Printer.Send());
        return album;
      }
    }

    @Exposed
    public record Proof() implements Event<Album> {
      @Override
      public Album apply(Album album, Turn<Album> turn) {
        turn.call(new Printer.Scan());
        return album;
      }
    }

    @Exposed
    public record Bind(boolean blocking) implements Event<Album> {
      @Override
      public Album apply(Album album, Turn<Album> turn) {
        turn.call(new Printer.Glue(blocking));
        return album;
      }
    }

    @Exposed
    public record Render(String picture) implements Event<Album> {
      @Override
      public Album apply(Album album, Turn<Album> turn) {
        if (picture.equals("odd")) {
          onRender.run();
        } else if (picture.equals("slow")) {
          Delay.thisTurn(50_000);
        }
        return new Album(album.rendered + 1);
      }
    }
  }

  public record Printer() {
    public record Glue(boolean blocking) implements Action<Printer, String> {
      @Override
      public CompletionStage<String> run(Printer printer, Attempt attempt) {

        return attempt
            .fetch(() -> "spread")
            .thenCompose(spread -> attempt.blocking(() -> render(blocking)))
            .thenApply(pressed -> render(!blocking));
      }

      private static String render(boolean now) {
        if (now) {
          onRender.run();
        }
        return "glued";
      }
    }

    public record Scan() implements HttpAction<Printer, String> {
      @Override
      public Http.Request request(Printer printer, Attempt attempt) {
        return Http.post(URI.create("http://printer.test/scan"), this);
      }

      @Override
      public String read(Http.Response answer) {
        onRender.run();
        return "scanned";
      }
    }

    public record Send() implements Action<Printer, String> {
      @Override
      public CompletionStage<String> run(Printer printer, Attempt attempt) {
        onRender.run();
        return CompletableFuture.completedStage("sent");
      }

      @Override
      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(8);
      }
    }
  }

  private static final App ALBUMS =
      App.named("albums")
          .object("album", new Album(0))
          .service(
              Service.of("printer", Printer.class, new Printer())
                  .withKeyLifetime(Duration.ofHours(3)));

  private Cluster cluster = new Cluster(ALBUMS, new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
  private final int[] deathsByNode = new int[5];
  private int deathsLeft;
  private int deaths;
  private int deathsBesideAnother;
  private int returns;
  private long restartMillis = 3000;

  @BeforeEach
  void start() {
    onRender = this::dieIfWanted;
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  /** A handler that has been slow on a node runs beside the loop there. */
  @ParameterizedTest
  @ValueSource(strings = {"quick", "slow"})
  void workThatAlwaysEndsItsProcessIsListedAndLeavesTheClusterUp(String soundPicture) {
    deathsLeft = Integer.MAX_VALUE;
    call(new Album.Order("odd"), "order");
    // The same handler of the same object goes on returning for other messages.
    for (int i = 0; i < 300; i++) {
      call(new Album.Render(soundPicture), "render");
      cluster.time().runFor(1000);
    }
    int earlier = deaths;

    for (int i = 0; i < 120; i++) {
      assertThat(call(new Album.Render(soundPicture), "render").status()).isEqualTo(200);
      cluster.time().runFor(1000);
    }

    assertThat(deaths).isEqualTo(earlier).isLessThanOrEqualTo(9);
    assertThat(stalled("what")).containsExactly("schedule odd");
    assertThat(stalled("reason").getFirst()).contains("process has ended");

    deathsLeft = 0;
    cluster.ask(cluster.node(0), new Request.Retry(new Address("album", "a")));
    cluster.time().runFor(2000);
    assertThat(returns).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void soundWorkThatKillsKeepInterruptingRunsWithoutAnOperator(int kills) {
    deathsLeft = kills;
    call(new Album.Order("odd"), "order");

    cluster.time().runUntil(() -> returns > 0, 7_200_000);
    cluster.time().runFor(5000);

    assertThat(deaths).isEqualTo(kills);
    assertThat(returns).isOne();
    assertThat(stalled("what")).isEmpty();
  }

  @Test
  void theWaitPassesWithTheTimeThatASimulationSkips() {
    cluster = new Cluster(ALBUMS, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    start();
    deathsLeft = 2;
    call(new Album.Order("odd"), "order");
    cluster.time().runFor(15_000);
    assertThat(stalled("what")).containsExactly("schedule odd");

    cluster.time().skip(60_000);
    cluster.time().runFor(2000);

    assertThat(returns).isOne();
  }

  @Test
  void anActionUsesUpNoAttemptsWhileItIsPutOff() {
    deathsLeft = 6;
    call(new Album.Print(), "print");

    cluster.time().runUntil(() -> returns > 0, 1_800_000);
    // Elections decide where it runs, and a node that it has ended four times waits over an hour.
    int longWaits = Arrays.stream(deathsByNode).max().orElseThrow() - 3;
    if (longWaits > 0) {
      cluster.time().runUntil(() -> returns > 0, longWaits * 5_400_000L);
    }

    assertThat(returns).isOne();
  }

  @Test
  void killsDoNotAddUpOnceTheWorkHasCommitted() {
    for (int round = 1; round <= 8; round++) {
      deathsLeft = 1;
      call(new Album.Order("odd"), "order");
      cluster.time().runFor(10_000);
      assertThat(returns).isEqualTo(round);
      cluster.time().runUntil(() -> cluster.healthy() && leader().starts() > 1, 120_000);
      assertThat(call(new Album.Render("odd"), "render").status()).isEqualTo(200);
      returns--;
    }
  }

  @Test
  void workThatEndsItsProcessStopsOnlyOneNode() {
    deathsLeft = Integer.MAX_VALUE;
    call(new Album.Order("odd"), "order");

    cluster.time().runFor(20_000);

    OpenBug.expect(
        "The next leader can't tell such a death from a kill, so it runs the work too",
        () -> assertThat(deaths).isOne(),
        () -> assertThat(deaths).isEqualTo(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 3000, 20_000})
  void itStopsNoThirdNodeAndLaterTriesLeaveAMajority(int millisToRestart) {
    restartMillis = millisToRestart;
    deathsLeft = Integer.MAX_VALUE;
    call(new Album.Order("odd"), "order");

    cluster.time().runFor(30_000);
    assertThat(deaths).isEqualTo(2);

    cluster.time().runFor(900_000);
    assertThat(deathsBesideAnother).isLessThanOrEqualTo(1);
    assertThat(deaths).isBetween(3, 6);
    assertThat(stalled("what")).containsExactly("schedule odd");
  }

  @Test
  void soundWorkDoesNotWaitForGoodForANodeThatNeverReturns() {
    deathsLeft = 3;
    call(new Album.Order("odd"), "order");
    cluster.time().runUntil(() -> deaths == 2, 10_000);
    restartMillis = 86_400_000;

    cluster.time().runFor(150_000);

    assertThat(deaths).isEqualTo(3);
    assertThat(returns).isOne();
  }

  @Test
  void norForLeadersThatChangeMoreOftenThanItWaits() {
    deathsLeft = 3;
    call(new Album.Order("odd"), "order");
    cluster.time().runUntil(() -> deaths == 3, 120_000);

    for (int round = 0; round < 20; round++) {
      cluster.time().runFor(20_000);
      Node leader = leader();
      leader.pause();
      cluster.time().runFor(3000);
      leader.resume();
    }

    assertThat(returns).isOne();
  }

  @Test
  void killsOfSeveralNodesInABusyHandlerDoNotAddUp() {
    for (int round = 0; round < 6; round++) {
      deathsLeft = 1;
      call(new Album.Order("odd"), "order");
      for (int second = 0; second < 12; second++) {
        cluster.time().runFor(1000);
        if (second > 5) {
          assertThat(call(new Album.Render("odd"), "render").status()).isEqualTo(200);
        }
      }
    }

    assertThat(deaths).isEqualTo(6);
  }

  @Test
  void aCommitClearsADeathThatIsReportedLater() {
    killOnceAndCommit(5000);
    cluster.time().runUntil(cluster::healthy, 30_000);
    cluster.time().runFor(10_000);
    leader().crash();
    cluster.time().runFor(3000);

    assertThat(callAnyNode(new Album.Render("odd"), "render").status()).isEqualTo(200);
  }

  @Test
  void norIsThatDeathAddedToTheNextLeaders() {
    killOnceAndCommit(8000);
    deathsLeft = 1;
    callAnyNode(new Album.Order("odd"), "order");

    cluster.time().runFor(20_000);

    assertThat(deaths).isEqualTo(2);
    assertThat(returns).isEqualTo(2);
  }

  private void killOnceAndCommit(long millisToRestart) {
    restartMillis = millisToRestart;
    deathsLeft = 1;
    call(new Album.Order("odd"), "order");
    cluster.time().runUntil(() -> returns == 1, millisToRestart);
    cluster.time().runFor(500);
  }

  private Response callAnyNode(Object message, String handler) {
    Node node = cluster.nodes().stream().filter(Node::up).findFirst().orElseThrow();
    return cluster.ask(node, Request.invoke("album", "a", handler, Json.write(message), ""));
  }

  @Test
  void aKillBesideADeadFollowerPutsNothingOff() {
    useFiveCopies();
    cluster.nodes().stream().filter(node -> !node.equals(leader())).toList().getLast().crash();
    deathsLeft = 1;
    call(new Album.Order("odd"), "order");
    cluster.time().runFor(8000);

    assertThat(deaths).isOne();
    assertThat(returns).isOne();
    assertThat(call(new Album.Render("odd"), "render").status()).isEqualTo(200);
  }

  @Test
  void fiveCopiesLoseNoMoreThanThreeNodes() {
    useFiveCopies();
    deathsLeft = Integer.MAX_VALUE;
    call(new Album.Order("odd"), "order");

    cluster.time().runFor(30_000);

    assertThat(deaths).isBetween(2, 3);
  }

  private void useFiveCopies() {
    cluster = new Cluster(ALBUMS, new Layout(5, 1, 1, Settings.DEFAULT).withCopies(5), 1, null);
    start();
  }

  @Test
  void anActionWhoseBlockingCodeEndsItsProcessIsPutOffToo() {
    onRender = this::die;
    call(new Album.Bind(true), "bind");

    cluster.time().runFor(420_000);

    OpenBug.expect(
        "With no crash report, this looks like a kill beside a sound call",
        () -> assertThat(deaths).isBetween(1, 9),
        () -> assertThat(deaths).isGreaterThan(100));
  }

  @Test
  void aSoundCallIsNotPutOffForHavingBeenBlockedAtEachKill() {
    onRender =
        () -> {
          if (deaths < 9) {
            die();
          } else {
            returns++;
          }
        };
    call(new Album.Bind(true), "bind");

    cluster.time().runFor(120_000);

    assertThat(returns).isOne();
    assertThat(stalled("what")).isEmpty();
  }

  @Test
  void anActionWhoseLaterContinuationEndsItsProcessIsPutOffToo() {
    deathsLeft = Integer.MAX_VALUE;
    call(new Album.Bind(false), "bind");

    cluster.time().runFor(420_000);

    assertThat(deaths).isBetween(1, 9);
    assertThat(stalled("reason").getFirst()).contains("process has ended");

    deathsLeft = 0;
    cluster.ask(cluster.node(0), new Request.Retry(new Address("album", "a")));
    cluster.time().runFor(2000);
    assertThat(returns).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 3000, 8000})
  void soIsOneThatEndsItsProcessAsItReadsItsAnswer(int millisToRestart) {
    cluster
        .outside()
        .serve(
            "printer.test", request -> CompletableFuture.completedStage(FakeResponse.status(200)));
    restartMillis = millisToRestart;
    deathsLeft = Integer.MAX_VALUE;
    call(new Album.Proof(), "proof");

    cluster.time().runFor(420_000);

    assertThat(deaths).isBetween(1, 9);
    assertThat(stalled("reason").getFirst()).contains("process has ended");

    deathsLeft = 0;
    cluster.ask(cluster.node(0), new Request.Retry(new Address("album", "a")));
    cluster.time().runFor(2000);
    assertThat(returns).isOne();
  }

  private void dieIfWanted() {
    if (deathsLeft-- <= 0) {
      returns++;
      return;
    }
    die();
    Hang.thisTurn();
  }

  private void die() {
    deaths++;
    Node node = leader();
    deathsByNode[node.index()]++;
    deathsBesideAnother += cluster.nodes().stream().allMatch(Node::up) ? 0 : 1;
    node.crash();
    cluster.time().afterMillis(restartMillis, node::start);
  }

  private Node leader() {
    return cluster.nodes().stream()
        .filter(node -> node.up() && node.host().leaderOf(0) == node.index())
        .findAny()
        .orElseThrow();
  }

  private Response call(Object message, String handler) {
    return cluster.ask(
        cluster.node(0), Request.invoke("album", "a", handler, Json.write(message), ""));
  }

  private List<String> stalled(String field) {
    Response list = cluster.ask(cluster.node(0), new Request.ListStalled(0, "", 10));
    return Json.tree(list.body()).findValuesAsString(field);
  }
}
