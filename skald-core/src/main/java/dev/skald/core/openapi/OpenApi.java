package dev.skald.core.openapi;

import static java.util.Objects.requireNonNull;

import dev.skald.api.App;
import dev.skald.api.Plan;
import dev.skald.api.Saga;
import dev.skald.core.json.Json;
import dev.skald.core.model.Catalog;
import dev.skald.core.model.Handler;
import dev.skald.core.model.ObjectModel;
import dev.skald.core.model.SagaModel;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The OpenAPI 3.1 description of what an application opens to clients. */
public final class OpenApi {
  private final ObjectNode document = common();
  private final Schemas schemas = new Schemas(document.withObject("/components/schemas"));
  private final Examples examples = new Examples(document.withObject("/components/schemas"));

  private OpenApi() {}

  /** The description, as JSON. */
  public static byte[] of(App app) {
    Catalog catalog = new Catalog(app);
    OpenApi api = new OpenApi();
    api.document.withObjectProperty("info").put("title", app.name());
    catalog.objects().forEach(api::describeObject);
    catalog.sagas().stream().map(SagaModel::saga).forEach(api::describeSaga);
    return Json.write(api.document);
  }

  /** A made-up value of that type, which shows its form in JSON. */
  public static JsonNode exampleOf(JavaType type) {
    ObjectNode components = JsonNodeFactory.instance.objectNode();
    return new Examples(components).of(new Schemas(components).of(type));
  }

  private void describeObject(ObjectModel object) {
    String path = "/v1/objects/" + object.name() + "/{key}";
    ObjectNode answer = Schemas.typed("object");
    answer.putObject("properties").set("state", schemas.of(object.stateType()));
    answer.withObjectProperty("properties").set("typeHash", reference("schemas", "TypeHash"));
    answer.putArray("required").add("state");
    new Operation("get", path, object.name(), "get", "Read the state")
        .answers(200, "The state, which is the initial one if it was never written.", answer)
        .finish();
    journal(path, object.name());
    for (Handler handler : object.handlers()) {
      if (handler.exposed()) {
        describeHandler(path + "/" + handler.name(), handler);
      }
    }
  }

  private void describeHandler(String path, Handler handler) {
    String name = handler.name();
    Operation call =
        new Operation("post", path, handler.owner(), "call." + name, "Call " + name)
            .takes(handler.type())
            .fails(422);
    JavaType result = handler.resultType();
    if (result == null) {
      call.answers(200, "The effect is durable.", JsonNodeFactory.instance.objectNode());
    } else {
      call.answers(200, "The handler's result.", schemas.of(result));
    }
    if (handler.kind() != Handler.Kind.QUERY) {
      call.header("idempotencyKey", "Idempotency-Key: " + name + "-1").fails(409, 410);
    }
    call.finish();
  }

  private void describeSaga(Saga<?, ?> saga) {
    String name = saga.name();
    String path = "/v1/sagas/" + name + "/{id}";
    if (saga.exposed()) {
      String steps = saga.steps().stream().map(Plan.Entry::name).collect(Collectors.joining(", "));
      new Operation("put", path, name, "start", "Start the saga, once for each id: " + steps)
          .takes(saga.inputType())
          .header("prefer", "Prefer: wait=10")
          .answers(200, "The saga has ended.", reference("schemas", "SagaStatus"))
          .answers(202, "The start is durable.", reference("schemas", "SagaStatus"))
          .fails(409, 410)
          .finish();
    }
    aboutSaga("get", path, name, "get", "Read the saga's status").finish();
    journal(path, name);
    if (!saga.exposed()) {
      return;
    }
    aboutSaga("post", path + "/cancel", name, "cancel", "Undo the saga").fails(409).finish();
    for (Plan.Entry<?> step : saga.steps()) {
      if (step.kind().waits()) {
        String signal = step.name();
        aboutSaga("post", path + "/signals/" + signal, name, "signal." + signal, "Send " + signal)
            .takes(step.signalType())
            .fails(409, 410)
            .finish();
      }
    }
  }

  private Operation aboutSaga(String method, String path, String type, String id, String summary) {
    return new Operation(method, path, type, id, summary)
        .answers(200, "The saga's status.", reference("schemas", "SagaStatus"))
        .fails(404, 410);
  }

  private void journal(String path, String type) {
    new Operation("get", path + "/journal", type, "journal", "Page through the journal")
        .parameter("cursor")
        .parameter("limit")
        .answers(200, "Entries, newest first.", reference("schemas", "JournalPage"))
        .finish();
  }

  /** One operation, and the curl command that is put together beside it. */
  private final class Operation {
    private final ObjectNode node;
    private final List<String> curl = new ArrayList<>();

    Operation(String method, String path, String type, String id, String summary) {
      node = document.withObjectProperty("paths").withObjectProperty(path).putObject(method);
      node.put("operationId", type + "." + id).put("summary", summary).putArray("tags").add(type);
      parameter(path.contains("{key}") ? "key" : "id");
      String example = path.replace("{key}", "a").replace("{id}", "a");
      curl.add("curl -X " + method.toUpperCase(Locale.ROOT) + " \"$SKALD_URL" + example + "\"");
      curl.add("-H \"Authorization: Bearer $SKALD_TOKEN\"");
    }

    Operation parameter(String name) {
      node.withArrayProperty("parameters").add(reference("parameters", name));
      return this;
    }

    Operation header(String parameter, String example) {
      curl.add("-H " + quoted(example));
      return parameter(parameter);
    }

    Operation takes(Class<?> type) {
      ObjectNode schema = schemas.of(type);
      JsonNode example = examples.of(schema);
      content(node.putObject("requestBody").put("required", true), schema).set("example", example);
      curl.add("-H 'Content-Type: application/json' -d " + quoted(example.toString()));
      return this;
    }

    Operation answers(int status, String description, ObjectNode schema) {
      ObjectNode responses = node.withObjectProperty("responses");
      content(responses.putObject("" + status).put("description", description), schema);
      return this;
    }

    Operation fails(int... statuses) {
      for (int status : statuses) {
        node.withObjectProperty("responses").set("" + status, reference("responses", "E" + status));
      }
      return this;
    }

    void finish() {
      fails(400, 401, 403, 429, 500, 503);
      node.put("description", "```sh\n" + String.join(" \\\n  ", curl) + "\n```");
    }
  }

  private static ObjectNode content(ObjectNode parent, ObjectNode schema) {
    return parent.putObject("content").putObject("application/json").set("schema", schema);
  }

  private static ObjectNode reference(String kind, String name) {
    return JsonNodeFactory.instance.objectNode().put("$ref", "#/components/" + kind + "/" + name);
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }

  /** The parts that are the same for every application. */
  private static ObjectNode common() {
    try (InputStream in = requireNonNull(OpenApi.class.getResourceAsStream("common.json"))) {
      return (ObjectNode) Json.tree(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
