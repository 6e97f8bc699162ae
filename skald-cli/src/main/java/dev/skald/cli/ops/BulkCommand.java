package dev.skald.cli.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.SkaldException;
import dev.skald.client.Transport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@CommandLine.Command(
    name = "bulk",
    sortOptions = false,
    description = {
      "Retry, cancel, dismiss or resolve many things at once.",
      "Without --yes, it only shows what it would act on."
    })
final class BulkCommand extends ClusterCommand {
  private static final int MAX_TARGETS = 100_000;
  private static final int IN_FLIGHT = 32;
  private static final int PREVIEW = 20;

  private enum Verb {
    RETRY,
    CANCEL,
    DISMISS,
    RESOLVE
  }

  /**
   * One request's worth of work.
   *
   * @param item a refused message's id, a call's key, the step at which to cancel, or empty
   * @param outcome a resolution's body, or empty
   */
  record Target(String type, String key, String item, String outcome) {
    ObjectNode describe() {
      ObjectNode row = JsonNodeFactory.instance.objectNode().put("type", type).put("key", key);
      return item.isEmpty() ? row : row.put("item", item);
    }
  }

  @Parameters(index = "0", paramLabel = "VERB", description = "retry, cancel, dismiss or resolve.")
  private String verbName = "";

  @Option(names = "--type", paramLabel = "TYPE", description = "Only this object type or saga.")
  private @Nullable String type;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Only work that is stalled for a reason that contains this.")
  private @Nullable String reason;

  @Option(names = "--step", paramLabel = "STEP", description = "Only sagas at this step (cancel).")
  private @Nullable String step;

  @Option(
      names = "--older-than",
      paramLabel = "SECONDS",
      description = "Only work that stalled, or sagas that started, this long ago.")
  private long olderThanSeconds;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description =
          "For resolve: lines of {\"type\", \"key\", \"call\", \"applied\", \"result\"?, \"repeat\"?, \"afterAttempt\"?}.")
  private @Nullable Path file;

  @Option(names = "--yes", description = "Do it.")
  private boolean confirmed;

  @Override
  protected JsonNode ask(Transport cluster) {
    Verb verb = checkedVerb();
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    List<Target> targets =
        file != null ? ResolutionsFile.read(file) : select(cluster, verb, answer);
    answer.put("selected", targets.size());
    if (confirmed) {
      List<ObjectNode> failed = run(cluster, verb, targets);
      answer.put("done", targets.size() - failed.size()).putArray("failed").addAll(failed);
    } else {
      ArrayNode rows = answer.putArray("targets");
      targets.forEach(target -> rows.add(target.describe()));
    }
    return answer;
  }

  private Verb checkedVerb() {
    require(
        Set.of("retry", "cancel", "dismiss", "resolve").contains(verbName),
        "Say retry, cancel, dismiss or resolve, not " + verbName);
    Verb verb = Verb.valueOf(verbName.toUpperCase(Locale.ROOT));
    boolean filtered = type != null || reason != null || step != null || olderThanSeconds != 0;
    require(
        verb == Verb.RESOLVE ? file != null && !filtered : file == null,
        "Each call has its own outcome, so resolve takes --file and no filter; the others take filters");
    require(verb != Verb.CANCEL || type != null, "cancel needs --type");
    require(verb == Verb.CANCEL || step == null, "Only cancel takes --step");
    require(olderThanSeconds >= 0, "--older-than can't be negative");
    return verb;
  }

  /** Notes in {@code answer} if some that match may have been left out. */
  private List<Target> select(Transport cluster, Verb verb, ObjectNode answer) {
    boolean sagas = verb == Verb.CANCEL;
    HttpCall list =
        HttpCall.of("GET", "v1", "admin", sagas ? "running" : "stalled").query("partial", "true");
    String field = sagas ? "sagas" : "stalled";
    Set<Target> targets = new LinkedHashSet<>();
    String cursor = "";
    do {
      JsonNode page = cluster.send(list.page(cursor, 1000)).join();
      for (JsonNode row : page.path(field)) {
        if (matches(verb, row)) {
          String key = row.path(sagas ? "id" : "key").asString();
          targets.add(new Target(row.path("type").asString(), key, itemOf(verb, row), ""));
        }
      }
      cursor = page.path("next").isString() ? page.path("next").asString() : "";
      if (!page.path("unavailable").isEmpty()) {
        answer.put("incomplete", "some shards did not answer");
      }
    } while (!cursor.isEmpty() && targets.size() < MAX_TARGETS);
    if (!cursor.isEmpty()) {
      answer.put("incomplete", "there are more than one run takes");
    }
    return List.copyOf(targets);
  }

  /** A saga that was chosen for where it is, or why it is stalled, may move on before its turn. */
  private String itemOf(Verb verb, JsonNode row) {
    return switch (verb) {
      case DISMISS -> row.path("refused").asString();
      case CANCEL -> step != null || reason != null ? row.path("step").asString("") : "";
      case RETRY, RESOLVE -> "";
    };
  }

  private boolean matches(Verb verb, JsonNode row) {
    boolean saga = verb == Verb.CANCEL;
    long ageSeconds =
        (System.currentTimeMillis() - row.path(saga ? "startedAt" : "since").asLong(0)) / 1000;
    return (type == null || type.equals(row.path("type").asString("")))
        && (reason == null || row.path(saga ? "stalled" : "reason").asString("").contains(reason))
        && (step == null || step.equals(row.path("step").asString("")))
        && (olderThanSeconds == 0 || ageSeconds >= olderThanSeconds)
        && (!saga || row.path("status").asString("").equals("running"))
        && (verb != Verb.DISMISS || row.has("refused"));
  }

  /** Returns those that failed, each with why. One failure does not stop the rest. */
  private static List<ObjectNode> run(Transport cluster, Verb verb, List<Target> targets) {
    Semaphore window = new Semaphore(IN_FLIGHT);
    List<CompletableFuture<JsonNode>> answers = new ArrayList<>();
    for (Target target : targets) {
      window.acquireUninterruptibly();
      answers.add(send(cluster, verb, target).whenComplete((body, failure) -> window.release()));
    }
    List<ObjectNode> failed = new ArrayList<>();
    for (int i = 0; i < targets.size(); i++) {
      try {
        JsonNode answer = answers.get(i).join();
        if (!answer.path("notSent").isEmpty()) {
          failed.add(describeNotSent(targets.get(i), answer));
        }
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof SkaldException failure)) {
          throw e;
        }
        ObjectNode row = targets.get(i).describe().put("status", failure.status());
        failed.add(
            row.put("detail", failure.getMessage())
                .put("outcomeUnknown", failure.outcomeUnknown()));
      }
    }
    return failed;
  }

  private static ObjectNode describeNotSent(Target target, JsonNode answer) {
    JsonNode notSent = answer.path("notSent");
    int others = notSent.size() - 1 + answer.path("moreNotSent").asInt(0);
    String detail =
        "The call %s is NOT sent again, because %s%s"
            .formatted(
                notSent.get(0).path("call").asString(),
                notSent.get(0).path("reason").asString(),
                others == 0 ? "" : ". Nor are " + others + " more");
    ObjectNode row = target.describe().put("detail", detail).put("outcomeUnknown", false);
    return row.set("notSent", notSent);
  }

  private static CompletableFuture<JsonNode> send(Transport cluster, Verb verb, Target on) {
    return switch (verb) {
      case RETRY -> RetryCommand.send(cluster, on.type, on.key);
      case CANCEL ->
          cluster.send(
              on.item.isEmpty()
                  ? HttpCall.saga("POST", on.type, on.key, "cancel")
                  : HttpCall.of("POST", "v1", "admin", "cancel", on.type, on.key, on.item));
      case DISMISS ->
          cluster.send(HttpCall.of("POST", "v1", "admin", "dismiss", on.type, on.key, on.item));
      case RESOLVE ->
          cluster.send(
              ResolveCommand.request(on.type, on.key, on.item, on.outcome.getBytes(UTF_8)));
    };
  }

  @Override
  protected int exitCode(JsonNode answer) {
    if (answer
        .path("failed")
        .valueStream()
        .anyMatch(row -> row.path("outcomeUnknown").asBoolean())) {
      return UNKNOWN;
    }
    return answer.path("failed").isEmpty() && !answer.has("incomplete") ? OK : FAILED;
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    Column owner =
        new Column("OWNER", row -> Text.of(row.path("type")) + "/" + Text.of(row.path("key")));
    int selected = answer.path("selected").asInt();
    if (!answer.path("targets").isEmpty()) {
      List<JsonNode> first = answer.path("targets").valueStream().limit(PREVIEW).toList();
      screen.table(first, owner, Column.field("ITEM", "item"));
    } else if (!answer.path("failed").isEmpty()) {
      List<JsonNode> failed = answer.path("failed").valueStream().toList();
      screen.table(failed, owner, Column.field("ITEM", "item"), Column.field("FAILED", "detail"));
    }
    if (confirmed) {
      screen.line("Done: " + answer.path("done").asInt() + " of " + selected + ".");
    } else {
      screen.line("This would " + verbName + " " + selected + " in all. To go ahead, add --yes.");
    }
    if (answer.has("incomplete")) {
      screen.line("Incomplete: " + Text.of(answer.path("incomplete")) + ". Run it again.");
    }
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
