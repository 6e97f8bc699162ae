import dev.skald.api.Index;
import dev.skald.api.Refusal;
import dev.skald.client.*;
import io.opentelemetry.api.trace.*;
import io.opentelemetry.context.Scope;
import java.io.*;
import java.math.*;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Lets the tests use the Java client. drivers.py describes the lines that it reads and writes. */
public class Driver {
  static final JsonMapper JSON = new JsonMapper();
  static SkaldClient skald;

  public static void main(String[] args) throws IOException {
    var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = in.readLine()) != null; ) {
      JsonNode step = JSON.readTree(line);
      System.out.println(JSON.writeValueAsString(outcome(() -> perform(step))));
    }
  }

  static Object outcome(Callable<?> work) {
    try {
      return work.call();
    } catch (Exception thrown) {
      return switch (thrown instanceof ExecutionException ? thrown.getCause() : thrown) {
        case Refusal e -> Map.of("refused", e.getMessage());
        case SkaldException e ->
            Map.of("status", e.status(), "unknown", e.outcomeUnknown(), "key", e.idempotencyKey());
        case IllegalArgumentException e -> "invalid";
        case IllegalStateException e -> "unreadable";
        default -> throw new AssertionError(thrown);
      };
    }
  }

  static Object perform(JsonNode step) throws Exception {
    String key = step.path("key").asString("");
    String given = step.path("idempotencyKey").asString("");
    return switch (step.path("do").asString()) {
      case "connect" -> connect(step);
      case "traced" -> traced(step);
      case "append" ->
          "" + (given.isEmpty() ? skald.call(append(step), key) : skald.call(append(step), key, given));
      case "appendAll" ->
          step.path("calls").valueStream()
              .map(call -> skald.async().call(append(call), call.path("key").asString()))
              .toList()
              .stream()
              .map(answer -> outcome(() -> "" + answer.get()))
              .toList();
      case "fillAndLook" ->
          step.path("calls").valueStream().map(Driver::fillOrLook).toList().stream()
              .map(answer -> outcome(answer::get))
              .toList();
      case "state" ->
          skald.state(Notes.Notebook.class, key).numbers().stream().map(String::valueOf).toList();
      case "look" -> "" + skald.call(new Notes.Purse.Look(), key).cents();
      case "echo" -> {
        Notes.Kinds sent = kinds(step.path("size").asInt());
        yield skald.call(new Notes.Notebook.Echo(sent), key).equals(sent);
      }
      case "odd" -> {
        var odd = new Notes.Notebook.Odd(false);
        yield skald.call(odd, key).equals(odd.read(null, null))
            && skald.call(new Notes.Notebook.Odd(true), key) == null;
      }
      case "progress" -> {
        SagaStatus it = skald.inspect(Notes.FILING, key).orElseThrow();
        yield List.of(
            it.decided(), it.parent().get(), it.childrenLeft(), it.refusal().get(), it.nextRoundAt().get().toEpochMilli());
      }
      case "run" -> {
        Duration wait = Duration.ofSeconds(step.path("wait").asLong());
        yield phase(skald.run(Notes.FILING, key, new Notes.Filing(key), wait));
      }
      case "result" ->
          "" + skald.await(Notes.FILING, key, Duration.ofMinutes(1)).result(Notes.Approval.class).stamp();
      case "inspect" -> skald.inspect(Notes.FILING, key).map(Driver::phase).orElse("none");
      case "signal" ->
          phase(skald.signal(Notes.FILING, key, "approval", new Notes.Approval(append(step).number())));
      case "cancel" -> phase(skald.cancel(Notes.FILING, key));
      case "fill" -> {
        skald.send(new Notes.Purse.Fill(append(step).number()), key);
        yield true;
      }
      case "find" ->
          skald.find(Notes.BY_CENTS, List.of(append(step).number()), IndexPage.FIRST, 100).found().entrySet().stream()
              .map(each -> each.getKey() + "=" + each.getValue().cents())
              .toList();
      case "richest" -> {
        long least = append(step).number();
        Index.Range range = Index.Range.ALL.from(least).to(least + 2).reversed();
        yield List.copyOf(skald.find(Notes.RICHEST, List.of(), range, IndexPage.FIRST, 100).found().keySet());
      }
      case "totals" -> {
        Index.Totals totals = skald.totals(Notes.RICHEST, List.of());
        yield List.of(Long.toString(totals.count()), totals.sum().toString());
      }
      case "findSagas" ->
          skald.findSagas(Notes.BY_NOTEBOOK, List.of(key), IndexPage.FIRST, 100).found().entrySet().stream()
              .map(each -> each.getKey() + "=" + phase(each.getValue()))
              .toList();
      case "changes" ->
          skald.feedCursors(Notes.Purse.class, Instant.ofEpochMilli(append(step).number())).stream()
              .flatMap(cursor -> skald.changes(Notes.Purse.class, cursor, 100).entries().stream())
              .map(each -> each.key() + "=" + each.state().orElseThrow().cents())
              .toList();
      case "outcomes" ->
          skald.feedCursors(Notes.FILING, Instant.ofEpochMilli(append(step).number())).stream()
              .flatMap(cursor -> skald.outcomes(Notes.FILING, cursor, 100).entries().stream())
              .map(each -> each.id() + "=" + phase(each.status()))
              .toList();
      case "watch" -> {
        Duration wait = Duration.ofSeconds(step.path("wait").asLong());
        var seen = skald.watch(Notes.Purse.class, key, step.path("after").asString(), wait);
        yield List.of("" + seen.value().cents(), seen.skipped(), seen.version());
      }
      case "watchSaga" -> {
        Duration wait = Duration.ofSeconds(step.path("wait").asLong());
        var seen = skald.watch(Notes.FILING, key, step.path("after").asString(), wait);
        yield List.of(phase(seen.value()), seen.skipped(), seen.version());
      }
      case "watchToken" -> skald.watchToken(Notes.Purse.class, key, Duration.ofMinutes(1));
      case "journal" -> skald.journal(Notes.Notebook.class, key, JournalPage.NEWEST, 100).entries().size();
      default -> throw new AssertionError(step);
    };
  }

  static boolean connect(JsonNode step) throws IOException {
    if (skald != null) {
      skald.close();
    }
    List<URI> nodes = step.path("nodes").valueStream().map(url -> URI.create(url.asString())).toList();
    ClientOptions options =
        ClientOptions.of(nodes, step.path("token").asString())
            .withTimeout(Duration.ofMillis(step.path("timeoutMs").asLong()))
            .withAttemptTimeout(Duration.ofMillis(step.path("attemptTimeoutMs").asLong()));
    if (step.has("authority")) {
      options = options.withAuthority(Path.of(step.path("authority").asString()));
    }
    skald = SkaldClient.connect(Notes.APP, options);
    return true;
  }

  static Object traced(JsonNode step) throws Exception {
    SpanContext span =
        SpanContext.create(
            step.path("trace").asString(),
            step.path("span").asString(),
            TraceFlags.getSampled(),
            TraceState.builder().put("shop", "1").build());
    try (Scope scope = Span.wrap(span).makeCurrent()) {
      return perform(step.path("step"));
    }
  }

  static Notes.Notebook.Append append(JsonNode step) {
    return new Notes.Notebook.Append(Long.parseLong(step.path("number").asString()));
  }

  static Future<String> fillOrLook(JsonNode call) {
    String key = call.path("key").asString();
    return call.has("number")
        ? skald.async().send(new Notes.Purse.Fill(append(call).number()), key).thenApply(done -> "filled")
        : skald.async().call(new Notes.Purse.Look(), key).thenApply(purse -> "" + purse.cents());
  }

  static String phase(SagaStatus status) {
    return status.phase().name().toLowerCase(Locale.ROOT);
  }

  static Notes.Kinds kinds(int size) {
    Map<String, Long> totals = new HashMap<>(Map.of("__proto__", 1L));
    for (int i = 0; i < size; i++) {
      totals.put("k" + i, i % 10 == 0 ? Long.MAX_VALUE - i : i);
    }
    return new Notes.Kinds(
        Long.MIN_VALUE,
        7,
        1e17,
        new BigDecimal("0.12345678901234567890"),
        BigInteger.TEN.pow(30),
        "\"\\ud8001\", 12345678901234567890 \ud800\udc00",
        Notes.Colour.GREEN,
        Instant.parse("2030-01-31T09:00:00Z"),
        totals,
        Optional.empty(),
        new Notes.Tree(1, List.of(new Notes.Tree(Long.MAX_VALUE, List.of()))),
        JSON.readTree("[9007199254740993, 1, null]"));
  }
}
