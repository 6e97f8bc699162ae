package dev.skald.cli.ops;

import dev.skald.cli.remote.ListingCommand;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "schedules", description = "List an object's pending schedules.")
final class SchedulesCommand extends ListingCommand {
  @Mixin private Subject object = new Subject();

  SchedulesCommand() {
    super(
        "schedules",
        "Nothing is scheduled.",
        Column.field("NAME", "name"),
        new Column("DUE", schedule -> Text.time(schedule.path("dueAt"))),
        new Column("REPEATS", SchedulesCommand::repeats),
        Column.field("MESSAGE", "message"),
        new Column("BODY", schedule -> Text.brief(schedule.path("body"))),
        Column.field("FAILURES", "failures"),
        Column.field("ERROR", "error"));
  }

  @Override
  protected HttpCall request() {
    return object.object("GET", "schedules");
  }

  private static String repeats(JsonNode schedule) {
    return schedule.has("everyMillis")
        ? "every " + Text.duration(schedule.path("everyMillis").asLong())
        : (Text.of(schedule.path("cron")) + " " + Text.of(schedule.path("zone"))).strip();
  }
}
