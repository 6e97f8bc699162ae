package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Turn;
import dev.skald.core.journal.Head;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** When an object's journal can no longer be read. */
class JournalTest {
  public record Diary() {
    @Exposed
    public record Write() implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        return diary;
      }
    }

    @Exposed
    public record Burn() implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        turn.delete();
        return diary;
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("diaries")
              .object(
                  ObjectType.of("diary", new Diary()).withJournalRetention(Duration.ofHours(1))),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  @BeforeEach
  void writeThree() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    for (int i = 0; i < 3; i++) {
      call("write");
    }
  }

  @Test
  void aCursorFromBeforeADeletionLeadsNowhere() {
    String cursor = page("", 1).path("next").asString();
    assertThat(page(cursor, 10).path("entries")).hasSize(2);

    call("burn");

    assertThat(page("", 10).path("entries")).isEmpty();
    assertThat(page(cursor, 10).path("entries")).isEmpty();
  }

  @Test
  void aCursorFromBeforeADeletionLeadsNowhereOnceTheKeyIsUsedAgain() {
    String cursor = page("", 1).path("next").asString();
    call("burn");
    for (int i = 0; i < 5; i++) {
      call("write");
    }

    assertThat(page(cursor, 10).path("entries")).isEmpty();
  }

  @Test
  void aMadeUpCursorShowsNothingOfAnObjectWithTheSameChecksum() {
    Map<Integer, String> keys = new HashMap<>();
    String mine = "";
    String theirs = null;
    for (int i = 0; theirs == null; i++) {
      mine = "k" + i;
      theirs = keys.put(new Address("diary", mine).checksum(), mine);
    }
    for (String key : List.of(theirs, theirs, mine, mine)) {
      ask(Request.invoke("diary", key, "write", Bytes.EMPTY, ""));
    }
    String genuine = ask(Request.journal("diary", theirs, "", 1)).path("next").asString();

    for (String cursor : List.of(genuine, unsigned(genuine))) {
      Request stolen = Request.journal("diary", mine, cursor, 10);
      assertThat(cluster.ask(cluster.node(0), stolen).status()).isEqualTo(400);
    }
  }

  @Test
  void aCursorOfTheReleaseBeforeStillLeadsOn() {
    String cursor = unsigned(page("", 1).path("next").asString());
    call("write");

    assertThat(page(cursor, 10).path("entries")).hasSize(2);
  }

  private static String unsigned(String cursor) {
    Head place = Head.read(new Input(Cursors.decode(cursor)));
    return Cursors.encode(place.writeTo(new Output(32)).toBytes());
  }

  @Test
  void entriesLastForTheirTypesRetention() {
    new Pace(cluster).advance(Duration.ofMinutes(59));
    call("write");
    assertThat(page("", 10).path("entries")).hasSize(4);

    new Pace(cluster).advance(Duration.ofMinutes(2));

    assertThat(page("", 10).path("entries")).hasSize(1);
  }

  private void call(String handler) {
    ask(Request.invoke("diary", "d", handler, Bytes.EMPTY, ""));
  }

  private JsonNode page(String cursor, int limit) {
    return ask(Request.journal("diary", "d", cursor, limit));
  }

  private JsonNode ask(Request request) {
    Response response = cluster.ask(cluster.node(0), request);
    assertThat(response.status()).isEqualTo(200);
    return Json.tree(response.body());
  }
}
