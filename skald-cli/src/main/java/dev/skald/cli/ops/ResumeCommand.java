package dev.skald.cli.ops;

import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "resume", description = "Run a paused handler again.")
final class ResumeCommand extends PauseCommand {
  @Override
  protected JsonNode ask(Transport cluster) {
    if (type.isEmpty()) {
      throw new IllegalArgumentException("Name what to resume, as skald pause lists it");
    }
    HttpCall resume =
        handler.isEmpty()
            ? HttpCall.of("POST", "v1", "admin", "resume", type)
            : HttpCall.of("POST", "v1", "admin", "resume", type, handler);
    JsonNode answer = cluster.send(resume).join();
    for (JsonNode paused : answer.path("paused")) {
      if (handler.isEmpty() && Text.of(paused.path("type")).equals(type)) {
        String name = Text.of(paused.path("handler"));
        throw new IllegalArgumentException(
            "Its handler %s is still paused. Run: skald resume %s %s".formatted(name, type, name));
      }
    }
    return answer;
  }
}
