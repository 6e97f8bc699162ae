package dev.skald.core.openapi;

import static dev.skald.core.openapi.Schemas.reference;

import dev.skald.model.json.AnswerTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One operation, and the curl command that is put together beside it. */
final class Operation {
  final ObjectNode node;
  private final Examples examples;
  private final List<String> curl = new ArrayList<>();

  Operation(
      ObjectNode document,
      Examples examples,
      String method,
      String path,
      String type,
      String id,
      String summary) {
    this.examples = examples;
    node = document.withObjectProperty("paths").withObjectProperty(path).putObject(method);
    node.put("operationId", type + "." + id).put("summary", summary).putArray("tags").add(type);
    Stream.of("key", "id")
        .filter(name -> path.contains("{" + name + "}"))
        .forEach(this::parameters);
    String example = path.replace("{key}", "a").replace("{id}", "a");
    curl.add("curl -X " + method.toUpperCase(Locale.ROOT) + " \"$SKALD_URL" + example + "\"");
    curl.add("-H \"Authorization: Bearer $SKALD_TOKEN\"");
  }

  Operation parameters(String... names) {
    for (String name : names) {
      node.withArrayProperty("parameters").add(reference("parameters", name));
    }
    return this;
  }

  /** A query parameter that is given once for each of an index's fields. */
  Operation values(List<String> fields) {
    if (!fields.isEmpty()) {
      ObjectNode schema =
          Schemas.typed("array").put("minItems", fields.size()).put("maxItems", fields.size());
      schema.set("items", Schemas.typed("string").put("minLength", 1));
      node.withArrayProperty("parameters")
          .addObject()
          .put("name", "value")
          .put("in", "query")
          .put("required", true)
          .put("description", "One for each of " + fields + ", in that order.")
          .set("schema", schema);
      curl.add("-G" + " -d value=a".repeat(fields.size()));
    }
    return this;
  }

  Operation header(String parameter, String example) {
    curl.add("-H " + quoted(example));
    return parameters(parameter);
  }

  Operation takes(ObjectNode schema) {
    JsonNode example = examples.of(schema);
    content(node.putObject("requestBody").put("required", true), schema).set("example", example);
    curl.add("-H 'Content-Type: application/json' -d " + quoted(example.toString()));
    return fails(413);
  }

  /** States the hash that this build's answers carry, so that a client can tell another's. */
  Operation hashes(long typeHash) {
    node.put("x-skald-type-hash", AnswerTypes.text(typeHash));
    return this;
  }

  Operation answers(int status, String description, ObjectNode schema) {
    ObjectNode responses = node.withObjectProperty("responses");
    content(responses.putObject("" + status).put("description", description), schema);
    return this;
  }

  Operation fails(int... statuses) {
    for (int status : statuses) {
      failsAs("" + status, "E" + status);
    }
    return this;
  }

  Operation failsAs(String status, String response) {
    node.withObjectProperty("responses").set(status, reference("responses", response));
    return this;
  }

  void finish() {
    fails(400, 401, 403, 429, 500, 503).failsAs("default", "Error");
    node.put("description", "```sh\n" + String.join(" \\\n  ", curl) + "\n```");
  }

  private static ObjectNode content(ObjectNode parent, ObjectNode schema) {
    return parent.putObject("content").putObject("application/json").set("schema", schema);
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }
}
