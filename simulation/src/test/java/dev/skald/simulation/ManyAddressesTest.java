package dev.skald.simulation;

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
import dev.skald.core.port.NotSentException;
import dev.skald.core.port.Settings;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Timeline;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One service stands for all sellers' webhooks, and the first few sellers are dead. */
class ManyAddressesTest {
  private static final int SELLERS = 50;

  record Note(int number, int seller) {
    Http.Request request() {
      return Http.post(URI.create("https://seller" + seller + ".example/hook"), this);
    }
  }

  record Hooks() {
    record Once(Note note) implements Action<Hooks, Integer> {
      @Override
      public CompletionStage<Integer> run(Hooks hooks, Attempt attempt) {
        return attempt.http(note.request(), Http.Response::status);
      }

      @Override
      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(1);
      }
    }

    record Post(Note note) implements HttpAction<Hooks, Integer> {
      @Override
      public Http.Request request(Hooks hooks, Attempt attempt) {
        return note.request();
      }

      @Override
      public Integer read(Http.Response answer) {
        return answer.status();
      }
    }

    record Run(Note note) implements Action<Hooks, Integer> {
      @Override
      public CompletionStage<Integer> run(Hooks hooks, Attempt attempt) {
        return attempt.http(note.request(), Http.Response::status);
      }
    }
  }

  record Desk() {
    @Exposed
    record TellOnce(Note note) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.call(new Hooks.Once(note));
        return desk;
      }
    }

    @Exposed
    record Tell(Note note, boolean code) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.call(code ? new Hooks.Run(note) : new Hooks.Post(note));
        return desk;
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("hooks")
              .object("desk", new Desk())
              .service(
                  Service.of("hooks", Hooks.class, new Hooks())
                      .withKeyLifetime(Duration.ofHours(3))),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);
  private final Timeline time = cluster.time();
  private final Client client = new Client(cluster);
  private final List<Note> notes = new ArrayList<>();
  private final List<Long> toldAt = new ArrayList<>();
  private final Map<Note, Long> waited = new HashMap<>();
  private int firstSound;
  private boolean hangs = true;
  private boolean code;
  private int wasted;

  ManyAddressesTest() {
    for (int seller = 0; seller < SELLERS; seller++) {
      cluster.outside().serve("seller" + seller + ".example", this::serve);
    }
    while (!cluster.healthy()) {
      time.runFor(10);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true, false", "10, true, false", "10, false, false", "10, true, true"})
  void deadAddressesThatGetMostCallsDelayNoOthers(int dead, boolean hangs, boolean code) {
    firstSound = dead;
    this.hangs = hangs;
    this.code = code;
    for (int i = 0; i < 3000; i++) {
      tell(i % dead);
      tell(i % dead);
      tell(dead + i % (SELLERS - dead));
      time.runFor(10);
    }
    time.runFor(1000);

    assertSoundOnesWaitedUnder(100);
    firstSound = 0;
    time.runFor(90_000);
    assertThat(waited).hasSameSizeAs(notes);
  }

  @Test
  void waitingForAnAddressSpendsNoAttempt() {
    Set<Note> arrived = new HashSet<>();
    for (int seller = 0; seller < 2; seller++) {
      cluster
          .outside()
          .serve(
              "seller" + seller + ".example",
              request -> {
                arrived.add(new FakeRequest(request).json(Note.class));
                CompletableFuture<Http.Response> answer = new CompletableFuture<>();
                time.afterMillis(3000, () -> answer.complete(FakeResponse.status(200)));
                return answer;
              });
    }
    for (int i = 0; i < 1000; i++) {
      Note note = new Note(i, i % 10 == 0 ? 1 : 0);
      client.persist(client.call("desk", "d" + i, new Desk.TellOnce(note)));
    }

    time.runFor(600_000);

    assertThat(arrived).hasSize(1000);
  }

  @Test
  void callsPassABacklogThatCameBeforeAnyOtherAddressWasKnown() {
    firstSound = 1;
    for (int i = 0; i < 3000; i++) {
      tell(0);
    }
    time.runFor(15_000);
    for (int seller = 1; seller < SELLERS; seller++) {
      tell(seller);
    }
    time.runFor(60_000);

    assertSoundOnesWaitedUnder(200);
    assertThat(wasted).as("requests to the dead address").isLessThan(1000);
  }

  @Test
  void anAddressThatComesBackIsNotKeptBehindOneThatDoesNot() {
    firstSound = 2;
    for (int i = 0; i < 2000; i++) {
      tell(0);
      tell(i % 20 == 0 ? 1 : 2);
      time.runFor(10);
    }
    time.runFor(10_000);
    firstSound = 1;
    time.runFor(30_000);

    assertSoundOnesWaitedUnder(60_000);
  }

  @Test
  void aBurstForOneSoundAddressIsNotPaced() {
    for (int i = 0; i < 500; i++) {
      tell(i % SELLERS);
      time.runFor(20);
    }
    for (int i = 0; i < 3000; i++) {
      tell(0);
    }
    time.runFor(2000);

    assertSoundOnesWaitedUnder(1500);
  }

  private void assertSoundOnesWaitedUnder(long millis) {
    assertThat(
            notes.stream()
                .filter(note -> note.seller >= firstSound)
                .mapToLong(note -> waited.getOrDefault(note, Long.MAX_VALUE))
                .max()
                .orElseThrow())
        .isLessThan(millis);
  }

  private void tell(int seller) {
    Note note = new Note(notes.size(), seller);
    notes.add(note);
    toldAt.add(time.micros() / 1000);
    client.persist(client.call("desk", "d" + note.number, new Desk.Tell(note, code)));
  }

  private CompletionStage<Http.Response> serve(Http.Request request) {
    Note note = new FakeRequest(request).json(Note.class);
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    if (note.seller >= firstSound) {
      waited.putIfAbsent(note, time.micros() / 1000 - toldAt.get(note.number));
      time.afterMillis(50, () -> answer.complete(FakeResponse.status(200)));
    } else {
      wasted++;
      if (!hangs) {
        answer.completeExceptionally(new NotSentException("connection refused", null));
      }
    }
    return answer;
  }
}
