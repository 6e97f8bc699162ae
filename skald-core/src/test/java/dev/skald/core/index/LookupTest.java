package dev.skald.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** How a look-up deals with shards that give only part of what it asks. */
class LookupTest {
  record Card(int colour) {}

  private static final Catalog CATALOG =
      new Catalog(
          App.named("cards").object("card", new Card(0)).index(Index.of(Card.class, "all")));
  private static final List<String> KEYS = List.of("a", "b", "c");

  @Test
  void itReadsAgainIfABucketHasGotNowhere() {
    int[] reads = {0};
    Response nowhere = Response.ok(Cursors.page("entries", List.of(), new byte[0]));
    assertThat(keysIn(page("", (request, together) -> reads[0]++ == 0 ? nowhere : answer(request))))
        .isEqualTo(KEYS);
  }

  @Test
  void aPageEndsBeforeARowThatCannotBeHadAndTheNextFailsOnIt() {
    BiFunction<Request.Find, Integer, Response> withoutB =
        (request, together) ->
            request.search() instanceof Search.Match it && it.key().equals("b")
                ? Response.CROWDED
                : answer(request);
    Response first = page("", withoutB);
    assertThat(keysIn(first)).containsExactly("a");
    String next = Json.tree(first.body()).path("next").asString();
    assertThat(page(next, withoutB).status()).isEqualTo(429);
    assertThat(keysIn(page(next, (request, together) -> answer(request))))
        .containsExactly("b", "c");
  }

  @Test
  void rowsThatAreTooLargeTogetherAreAskedForSingly() {
    Response page =
        page(
            "",
            (request, together) ->
                request.search() instanceof Search.Match && together > 1
                    ? Response.CROWDED
                    : answer(request));
    assertThat(keysIn(page)).isEqualTo(KEYS);
  }

  private static Response answer(Request.Find request) {
    String from = new String(Cursors.decode(request.cursor()), UTF_8);
    return Response.ok(
        request.search() instanceof Search.Match match
            ? rowOf(match.key()).toBytes()
            : Cursors.page(
                "entries",
                KEYS.stream()
                    .filter(key -> key.compareTo(from) >= 0)
                    .map(LookupTest::rowOf)
                    .toList(),
                null));
  }

  private static JsonObject rowOf(String key) {
    return new JsonObject().text("key", key);
  }

  /** {@code shards} is given each request, and how many were sent together. */
  private static Response page(String cursor, BiFunction<Request.Find, Integer, Response> shards) {
    List<Response> page = new ArrayList<>();
    Lookup.run(
        CATALOG,
        new Lookup.Question("card", "all", List.of(), true, cursor, 100),
        (requests, done) ->
            done.accept(
                requests.stream()
                    .map(each -> shards.apply((Request.Find) each, requests.size()))
                    .toList()),
        page::add);
    assertThat(page).hasSize(1);
    return page.getFirst();
  }

  private static List<String> keysIn(Response page) {
    return Json.tree(page.body()).path("objects").findValuesAsString("key");
  }
}
