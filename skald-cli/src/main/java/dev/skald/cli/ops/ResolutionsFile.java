package dev.skald.cli.ops;

import static dev.skald.cli.ops.BulkCommand.require;

import dev.skald.cli.ops.BulkCommand.Target;
import dev.skald.model.json.BadJsonException;
import dev.skald.node.config.TextFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the file of {@code skald bulk resolve}, which has a line of JSON for each call. */
final class ResolutionsFile {
  /** The fields of a resolution, and those of the stalled list's row that it may be made from. */
  private static final Set<String> FIELDS =
      Set.of(
          "type",
          "key",
          "call",
          "applied",
          "result",
          "repeat",
          "newKey",
          "undone",
          "afterAttempt",
          "what",
          "step",
          "body",
          "otherKeys",
          "reason",
          "since",
          "failures",
          "status",
          "decided");

  private ResolutionsFile() {}

  /** Checks every line before anything is sent. */
  static List<Target> read(Path file) {
    List<Target> targets = new ArrayList<>();
    Set<String> calls = new LinkedHashSet<>();
    List<String> lines = TextFiles.read(file).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).isBlank()) {
        continue;
      }
      try {
        JsonNode line = ResolveCommand.exactTree(lines.get(i));
        for (String name : List.of("type", "key", "call")) {
          require(!line.path(name).stringValue("").isEmpty(), "\"" + name + "\" must be a string");
        }
        checkOutcome(line);
        require(calls.add(line.get("call").asString()), "an earlier line has the same call");
        targets.add(
            new Target(
                line.get("type").asString(),
                line.get("key").asString(),
                line.get("call").asString(),
                ((ObjectNode) line)
                    .deepCopy()
                    .retain("applied", "result", "repeat", "newKey", "undone", "afterAttempt")
                    .toString()));
      } catch (BadJsonException | IllegalArgumentException e) {
        throw new IllegalArgumentException(file + ", line " + (i + 1) + ": " + e.getMessage(), e);
      }
    }
    return targets;
  }

  /** A misspelt field would leave another outcome, which could not be taken back. */
  private static void checkOutcome(JsonNode line) {
    for (String name : line.propertyNames()) {
      require(FIELDS.contains(name), "the field \"" + name + "\" is unknown");
    }
    require(line.path("applied").isBoolean(), "\"applied\" must be true or false");
    boolean applied = line.get("applied").asBoolean();
    for (String flag : List.of("repeat", "newKey", "undone")) {
      require(
          !line.hasNonNull(flag) || line.get(flag).isBoolean(),
          "\"" + flag + "\" must be true or false");
      require(
          !applied || !line.path(flag).asBoolean(false),
          "\"" + flag + "\" is only for a call that was not applied");
    }
    require(
        !line.hasNonNull("afterAttempt") || line.get("afterAttempt").isInt(),
        "\"afterAttempt\" must be a whole number");
    require(
        applied || !line.hasNonNull("result"), "\"result\" is only for a call that was applied");
  }
}
