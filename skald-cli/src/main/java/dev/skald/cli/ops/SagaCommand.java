package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Paging;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.SkaldException;
import dev.skald.client.Transport;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@CommandLine.Command(
    name = "saga",
    description = "Show a saga's status, and its timeline of steps and undos.")
final class SagaCommand extends ClusterCommand {
  private static final int MAX_ENTRIES = 100_000;

  @Mixin private Subject saga = new Subject();

  @Override
  protected JsonNode ask(Transport cluster) {
    ObjectNode answer = (ObjectNode) cluster.send(saga.saga("GET")).join();
    try {
      JsonNode journal =
          Paging.read(cluster, saga.saga("GET", "journal"), "entries", "", MAX_ENTRIES);
      answer.putArray("timeline").addAll(journal.path("entries").valueStream().toList().reversed());
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof SkaldException failure && failure.status() == 403)) {
        throw e;
      }
      err().line("skald: the timeline is left out. " + failure.getMessage());
    }
    return answer;
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    showStatus(saga, answer, screen);
    List<JsonNode> timeline = answer.path("timeline").valueStream().toList();
    if (timeline.isEmpty()) {
      return;
    }
    JsonNode start = timeline.getFirst().path("time");
    // The start's entry is gone after a purge, or once the journal has begun to expire.
    boolean whole = Text.of(timeline.getFirst().path("outcome")).equals("started");
    if (whole) {
      screen.line("  started: " + Text.time(start));
    }
    screen.line("");
    screen.table(
        timeline,
        whole
            ? new Column("AFTER", entry -> entry.path("time").asLong() - start.asLong() + " ms")
            : new Column("TIME", entry -> Text.time(entry.path("time"))),
        Column.field("WHAT", "message"),
        Column.field("WHERE", "sender"),
        Column.field("OUTCOME", "outcome"),
        new Column("DETAIL", SagaCommand::detail));
  }

  private static String detail(JsonNode entry) {
    return Stream.of(
            Text.of(entry.path("reason")),
            Text.brief(entry.path("result")),
            Text.brief(entry.path("body")))
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }

  static void showStatus(Subject saga, JsonNode status, Screen screen) {
    screen.line(saga + " is " + Text.of(status.path("status")));
    if (status.path("purged").asBoolean(false)) {
      screen.line("  It has been purged, so its input, results and steps are gone.");
    }
    for (String field :
        List.of("parent", "step", "childrenLeft", "reason", "refusal", "stalled", "result")) {
      String value = Text.of(status.path(field));
      if (!value.isEmpty()) {
        screen.line("  %-8s %s".formatted(field + ":", value));
      }
    }
    if (status.has("nextRoundAt")) {
      screen.line("  next round: " + Text.time(status.path("nextRoundAt")));
    }
  }
}
