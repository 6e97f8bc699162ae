package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Index;
import dev.skald.api.Keyed;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.Json;
import dev.skald.node.http.HttpServer;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Sends the largest, deepest and oddest values that can be stored through every route that reads
 * them, before and after a deploy that enlarges them. The real routes run on a simulated cluster.
 */
@SuppressWarnings("SameNameButDifferent") // Two builds give their classes the same names.
class ExtremeValuesTest extends ApiFixture {
  private static final String GROWS = "grows";
  private static final int BURST = 1500;
  private static final Keyed<Value> KEPT = new Keyed<>("kept", Value.class);

  enum Shape {
    DEEP,
    HALF_CHARACTERS,
    LONG_NAMES,
    ESCAPES,
    LARGE,
    /** The deploy makes it larger than a frame. */
    GROWING
  }

  record Value(String text, Map<String, Double> marks, Optional<Value> inner) {
    static final Value EMPTY = new Value("", Map.of(), Optional.empty());

    static Value of(Shape shape, long seed) {
      RandomGenerator random = new SplittableRandom(seed);
      return switch (shape) {
        case DEEP -> nested(random.nextInt(100, 490));
        case HALF_CHARACTERS -> marked("\ud83d", "\ud83e", "\udc00", "\"version\":\"");
        case LONG_NAMES -> marked("n".repeat(random.nextInt(1000, 1025)));
        case ESCAPES -> text("\0\n\r\u2028\"\\\ud83d".repeat(random.nextInt(1, 50_000)));
        case LARGE -> text("x".repeat(random.nextInt(900_000, 1_000_000)));
        case GROWING -> text(GROWS);
      };
    }

    private static Value nested(int depth) {
      Value value = EMPTY;
      for (int i = 0; i < depth; i++) {
        value = new Value("", Map.of(), Optional.of(value));
      }
      return value;
    }

    private static Value marked(String... names) {
      Map<String, Double> marks = new TreeMap<>();
      List.of(names).forEach(name -> marks.put(name, -Double.MAX_VALUE));
      return new Value("", marks, Optional.empty());
    }

    private static Value text(String text) {
      return new Value(text, Map.of(), Optional.empty());
    }
  }

  record Draw(Shape shape, long seed) {}

  static final class Older {
    record Note(long edits, Value value) {
      @Exposed
      record Fill(Shape shape, long seed) implements Event<Note> {
        @Override
        public Note apply(Note note, Turn<Note> turn) {
          Value value = Value.of(shape, seed);
          turn.put(KEPT, "entry", value);
          turn.schedule("later", turn.now().plus(Duration.ofDays(9)), new Keep(value));
          return new Note(1, value);
        }
      }

      record Keep(Value value) implements Event<Note> {
        @Override
        public Note apply(Note note, Turn<Note> turn) {
          return note;
        }
      }

      @Exposed
      record Burst() implements Event<Note> {
        @Override
        public Note apply(Note note, Turn<Note> turn) {
          for (int i = 0; i < BURST; i++) {
            turn.send(new Edit(), turn.key());
          }
          return note;
        }
      }

      record Edit() implements Event<Note> {
        @Override
        public Note apply(Note note, Turn<Note> turn) {
          return new Note(note.edits + 1, note.value);
        }
      }
    }

    private Older() {}
  }

  static final class Newer {
    record Note(long edits, Value value, String terms) {
      @JsonProperty
      String rendered() {
        return value.text.equals(GROWS) ? "t".repeat(Frames.MAX_BYTES) : "";
      }

      record Keep(Value value) implements Event<Note> {
        @Override
        public Note apply(Note note, Turn<Note> turn) {
          return note;
        }
      }
    }

    private Newer() {}
  }

  record Desk() {
    record Visit() implements StepWithResult<Desk, Long> {
      @Override
      public Reply<Desk, Long> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(desk, 1L);
      }

      @Override
      public Desk undo(Desk desk, Long visit, Turn<Desk> turn) {
        return desk;
      }
    }
  }

  private static App app(Record note, Draw... draws) {
    App app = App.named("notes").object("note", note).object("desk", new Desk()).addToFeed("note");
    for (Draw draw : draws) {
      app =
          app.saga(
                  Saga.of(
                      draw.shape.name(),
                      String.class,
                      plan ->
                          plan.step("visit", (key, done) -> new Desk.Visit().to(key))
                              .map(visit -> Value.of(draw.shape, draw.seed))))
              .addToFeed(draw.shape.name());
    }
    return app.index(Index.of(note.getClass(), "edited").whereAbove("edits", 0).counting());
  }

  private final HttpClient client = HttpClient.newHttpClient();
  private Cluster cluster;

  @AfterEach
  void closeClient() {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noValueHaltsANodeOrStopsAReader(long seed) throws Exception {
    RandomGenerator random = new SplittableRandom(seed + Long.getLong("skald.sim.shift", 0));
    Draw[] draws =
        List.of(Shape.values()).stream()
            .map(shape -> new Draw(shape, random.nextLong()))
            .toArray(Draw[]::new);
    serve(app(new Older.Note(0, Value.EMPTY), draws), seed);
    Map<String, List<String>> cursors = new HashMap<>();
    cursors.put("note", presentOf("note"));
    for (Draw draw : draws) {
      String name = draw.shape.name();
      cursors.put(name, presentOf(name));
      Response filled = relay(Request.invoke("note", name, "fill", Json.write(draw), ""));
      assertThat(filled.code())
          .as(() -> name + new String(filled.body(), UTF_8))
          .isEqualTo(ResultCode.OK);
      relay(Request.start(name, "only", Json.write("desk"), 10_000));
    }
    relay(Request.invoke("note", "busy", "burst", Json.write(Map.of()), ""));
    cluster.time().runFor(5000);
    readEverything(cursors, List.of());

    String terms = "t".repeat(random.nextInt(25_000, 40_000));
    deploy(app(new Newer.Note(0, Value.EMPTY, terms), draws));
    readEverything(cursors, List.of(Shape.GROWING.name()));
  }

  private void serve(App app, long seed) throws Exception {
    cluster = new Cluster(app, new Layout(3, 1, 3, Settings.DEFAULT), seed, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    catalog = new Catalog(app);
    topology = cluster.topology();
    core = this::relay;
    start(HttpServer.Limits.of(100, 512 << 20), null);
  }

  private void deploy(App app) {
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(node -> node.install(app));
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(20_000);
    catalog = new Catalog(app);
  }

  /** A stream of events ends where it would begin to wait. */
  private Response relay(Request request) {
    return request instanceof Request.Watch watch && watch.waitMillis() > 0
        ? Response.problem(ResultCode.GONE, "the test has seen enough")
        : cluster.ask(cluster.node(0), request);
  }

  private void readEverything(Map<String, List<String>> cursors, List<String> tooLarge)
      throws Exception {
    for (Shape shape : Shape.values()) {
      String object = "objects/note/" + shape;
      String saga = "sagas/" + shape + "/only";
      int status = tooLarge.contains(shape.name()) ? 413 : 200;
      assertThat(get(object, "*/*").statusCode()).as(object).isEqualTo(status);
      assertThat(get(object + "/watch", "*/*").statusCode()).as(object).isEqualTo(status);
      assertThat(firstEvent(object)).as(object).isEqualTo(status);
      assertThat(firstEvent(saga)).as(saga).isEqualTo(200);
      assertThat(rows(object + "/collections?", "entries")).hasSize(1);
      assertThat(rows(object + "/schedules?", "schedules")).hasSize(1);
      assertThat(rows(object + "/journal?", "entries")).hasSize(1);
      assertThat(json(saga).path("status").asString()).startsWith("comp");
      assertThat(rows(saga + "/journal?", "entries")).isNotEmpty();
      assertThat(rows("sagas/" + shape + "?", "sagas")).hasSize(1);
      assertThat(follow(shape.name(), cursors)).hasSize(1);
    }
    int notes = Shape.values().length + 1;
    assertThat(rows("objects/note?state=true&collections=true&", "objects")).hasSize(notes);
    assertThat(rows("indexes/note/edited?state=true&", "objects")).hasSize(notes);

    List<Seen> changes = follow("note", cursors);
    assertThat(changes).hasSize(notes + BURST).doesNotHaveDuplicates();
    assertThat(changes.stream().filter(each -> each.object.equals("busy")).map(Seen::number))
        .isSorted();
    assertThat(changes.stream().filter(Seen::failed).map(Seen::object))
        .containsExactlyElementsOf(tooLarge);
  }

  private record Seen(String object, long number, boolean failed) {}

  private List<String> presentOf(String type) throws Exception {
    return json("changes/" + type).path("next").valueStream().map(JsonNode::asString).toList();
  }

  private List<Seen> follow(String type, Map<String, List<String>> from) throws Exception {
    List<Seen> changes = new ArrayList<>();
    for (ArrayDeque<String> open = new ArrayDeque<>(from.get(type)); !open.isEmpty(); ) {
      JsonNode page = json("changes/" + type + "?limit=100&cursor=" + open.remove());
      for (JsonNode entry : page.path("entries")) {
        changes.add(
            new Seen(
                entry.path("object").asString(""),
                entry.path("number").asLong(0),
                entry.has("error")));
      }
      if (!page.path("caughtUp").asBoolean()) {
        page.path("next").forEach(next -> open.add(next.asString()));
      }
    }
    return changes;
  }

  /** {@code path} ends where another parameter may follow. */
  private List<Integer> rows(String path, String field) throws Exception {
    List<Integer> sizes = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = json(path + "limit=100" + (cursor.isEmpty() ? "" : "&cursor=" + cursor));
      page.path(field).forEach(row -> sizes.add(row.size()));
      cursor = page.hasNonNull("next") ? page.path("next").asString() : "";
    } while (!cursor.isEmpty());
    return sizes;
  }

  /** Gives the stream's status, having checked that its first event is the whole answer. */
  private int firstEvent(String owner) throws Exception {
    HttpResponse<byte[]> stream = get(owner + "/watch", EventStream.TYPE);
    if (stream.statusCode() == 200) {
      JsonNode polled = json(owner + "/watch");
      List<String> lines = List.of(new String(stream.body(), UTF_8).split("\n"));
      assertThat(lines.get(1)).isEqualTo("id: " + polled.path("version").asString());
      assertThat(lines.get(2).substring("data: ".length()).getBytes(UTF_8))
          .isEqualTo(get(owner + "/watch", "*/*").body());
    }
    return stream.statusCode();
  }

  private JsonNode json(String path) throws Exception {
    HttpResponse<byte[]> answer = get(path, "*/*");
    assertThat(answer.statusCode())
        .as(() -> path + ": " + new String(answer.body(), UTF_8))
        .isEqualTo(200);
    return requireNonNull(AnswerJson.tree(answer.body()), path);
  }

  private HttpResponse<byte[]> get(String path, String accepted) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + path))
            .version(HttpClient.Version.HTTP_1_1)
            .timeout(Duration.ofSeconds(60))
            .header("Authorization", "Bearer " + ADMIN)
            .header("Accept", accepted)
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
