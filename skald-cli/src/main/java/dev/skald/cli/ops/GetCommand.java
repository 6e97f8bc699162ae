package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "get", description = "Print an object's state.")
final class GetCommand extends ClusterCommand {
  @Mixin private Subject object = new Subject();

  @Override
  protected JsonNode ask(Transport cluster) {
    return cluster.send(object.object("GET")).join();
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    screen.indented(answer.path("state"));
    if (!answer.path("written").asBoolean(true)) {
      err().line("skald: \"" + object + "\" has never been written, or was deleted");
    }
  }
}
