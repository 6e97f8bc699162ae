package dev.skald.core.openapi;

import static dev.skald.core.openapi.Schemas.reference;
import static java.util.Objects.requireNonNull;

import dev.skald.api.App;
import dev.skald.api.Plan;
import dev.skald.api.Saga;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The OpenAPI 3.1 description of what an application opens to clients. */
public final class OpenApi {
  private final ObjectNode document = common();
  private final Schemas schemas = Schemas.declared(document.withObject("/components/schemas"));
  private final Schemas answered = Schemas.answered(document.withObject("/components/schemas"));
  private final Examples examples = new Examples(document.withObject("/components/schemas"));
  private final ArrayNode batchEntries = JsonNodeFactory.instance.arrayNode();
  private final AnswerTypes types;

  private OpenApi(AnswerTypes types) {
    this.types = types;
  }

  /** The description, as JSON. */
  public static byte[] of(App app) {
    Catalog catalog = new Catalog(app);
    OpenApi api = new OpenApi(catalog.answerTypes());
    api.document.withObjectProperty("info").put("title", app.name());
    catalog.objects().forEach(api::describeObject);
    catalog.sagas().stream().map(SagaModel::saga).forEach(api::describeSaga);
    catalog.indexes().forEach(index -> api.describeIndex(index, catalog.object(index.type())));
    catalog.sagas().stream()
        .map(SagaModel::saga)
        .filter(saga -> catalog.isInFeed(saga.name()))
        .forEach(
            saga ->
                api.feed(saga.name(), "Follow the outcomes", api.withResult("ListedSaga", saga)));
    api.describeBatch();
    app.webhooks().forEach(webhook -> WebhookPaths.describe(api.document, webhook));
    return Json.write(api.document);
  }

  /** A made-up value of that type, which shows its form in JSON. */
  public static JsonNode exampleOf(JavaType type) {
    ObjectNode components = JsonNodeFactory.instance.objectNode();
    return new Examples(components).of(Schemas.declared(components).of(type));
  }

  /** What a node may answer for a type. Generators take their types from its declared form. */
  private ObjectNode answerOf(Type type) {
    JavaType resolved = Json.mapper().constructType(type);
    return answered.of(resolved).set("x-skald-declared", schemas.of(resolved));
  }

  /** A common schema of a saga's status, with the type of its result if that is declared. */
  private ObjectNode withResult(String common, Saga<?, ?> saga) {
    if (saga.resultType() == Object.class) {
      return reference("schemas", common);
    }
    ObjectNode own = Schemas.typed("object");
    fields(own).set("result", answerOf(saga.resultType()));
    return extending(common, own);
  }

  private static ObjectNode extending(String common, ObjectNode own) {
    ObjectNode both = JsonNodeFactory.instance.objectNode();
    both.putArray("allOf").add(reference("schemas", common)).add(own);
    return both;
  }

  private void describeObject(ObjectModel object) {
    String name = object.name();
    String path = "/v1/objects/" + name + "/{key}";
    ObjectNode answer = record("state");
    fields(answer)
        .set("state", answerOf(object.stateType()))
        .set("written", described("boolean", "False if it was never written, or was deleted."))
        .set("typeHash", reference("schemas", "TypeHash"));
    operation("get", path, name, "get", "Read the state")
        .answers(200, "The state, which is the initial one if it was never written.", answer)
        .hashes(types.hashOf(object.stateType()))
        .finish();
    watch(path, name, answer.deepCopy()).finish();
    journal(path, name);
    operation("get", path + "/schedules", name, "schedules", "List the schedules")
        .parameters("cursor", "limit")
        .answers(200, "A page of schedules.", reference("schemas", "SchedulePage"))
        .finish();
    operation("get", path + "/collections", name, "collections", "List the collections' entries")
        .parameters("cursor", "limit")
        .answers(200, "A page of entries.", reference("schemas", "CollectionPage"))
        .finish();
    operation("get", "/v1/objects/" + name, name, "list", "Scan the objects")
        .parameters("prefix", "state", "collections", "partial", "cursor", "limit")
        .answers(200, "A page of objects, in no useful order.", pageOf(object))
        .finish();
    feed(name, "Follow the changes", changeOf(object));
    for (Handler handler : object.handlers()) {
      if (handler.exposed()) {
        describeHandler(path + "/" + handler.name(), handler);
        batchEntries.add(batchEntry(handler));
      }
    }
  }

  /** {@code object} is null for an index of sagas. */
  private void describeIndex(IndexModel index, @Nullable ObjectModel object) {
    ObjectNode page = object == null ? reference("schemas", "SagaPage") : pageOf(object);
    if (object != null) {
      page.putArray("required").add("objects").add("next");
      fields(page).remove("unavailable");
      fields(page.withObject("/properties/objects/items"))
          .set("typeHash", reference("schemas", "TypeHash"));
    }
    String path = "/v1/indexes/" + index.type() + "/" + index.name();
    operation("get", path, index.type(), "find." + index.name(), "Look up " + index.name())
        .values(index.fields())
        .parameters("state", "cursor", "limit")
        .parameters(
            index.isOrdered() ? new String[] {"rankFrom", "rankTo", "reverse"} : new String[0])
        .answers(200, "A page, in the index's order and then in order of key.", page)
        .failsAs("409", "IndexFilling")
        .finish();
    if (index.isCounted()) {
      ObjectNode totals = index.isSummed() ? record("count", "sum") : record("count");
      fields(totals).set("count", schemas.of(long.class));
      if (index.isSummed()) {
        fields(totals).set("sum", Schemas.typed("integer"));
      }
      operation(
              "get",
              path + "/totals",
              index.type(),
              "totals." + index.name(),
              "Count " + index.name())
          .values(index.fields())
          .answers(200, "The totals under those values.", totals)
          .failsAs("409", "IndexFilling")
          .finish();
    }
  }

  private ObjectNode pageOf(ObjectModel object) {
    ObjectNode row = record("key", "number");
    fields(row)
        .set("key", Schemas.typed("string"))
        .set("number", schemas.of(long.class).put("description", "Of its last journal entry."))
        .set("state", answerOf(object.stateType()))
        .set("error", described("string", "Why this build can't read the state."))
        .set("entries", reference("schemas", "CollectionEntries"))
        .set("more", described("string", "The cursor of its collections' other entries."));
    ObjectNode page = record("objects", "unavailable", "next");
    fields(page)
        .set("objects", Schemas.typed("array").set("items", row))
        .set("unavailable", reference("schemas", "UnavailableShards"))
        .set("next", reference("schemas", "NextCursor"));
    return page;
  }

  private ObjectNode changeOf(ObjectModel object) {
    ObjectNode own = record("object");
    fields(own)
        .set("object", Schemas.typed("string"))
        .set("state", answerOf(object.stateType()))
        .set("typeHash", reference("schemas", "TypeHash"))
        .set("erased", described("boolean", "True if a later deletion has erased the state."))
        .set("error", described("string", "Why this build can't read the state."));
    return extending("JournalEntry", own);
  }

  private void feed(String type, String summary, ObjectNode entry) {
    ObjectNode page = record("entries", "next", "caughtUp");
    fields(page)
        .set("entries", Schemas.typed("array").set("items", entry))
        .set(
            "next",
            described("array", "The cursors that replace the one given.")
                .set("items", Schemas.typed("string")))
        .set("caughtUp", Schemas.typed("boolean"))
        .set(
            "afterLoss",
            described("boolean", "True if entries that followed the cursor may have been lost."));
    operation("get", "/v1/changes/" + type, type, "changes", summary)
        .parameters("feedCursor", "feedFrom", "limit")
        .answers(200, "One shard's next entries.", page)
        .failsAs("410", "CursorGone")
        .finish();
  }

  private void describeHandler(String path, Handler handler) {
    String name = handler.name();
    Operation call =
        operation("post", path, handler.owner(), "call." + name, "Call " + name)
            .takes(schemas.of(handler.type()))
            .parameters("after", "traceparent", "tracestate")
            .fails(412, 422);
    JavaType result = handler.resultType();
    if (result == null) {
      call.answers(200, "The effect is durable.", Schemas.typed("object").put("maxProperties", 0));
    } else {
      call.answers(200, "The handler's result.", answerOf(result)).hashes(types.hashOf(result));
      call.node
          .withObject("/responses/200/headers/Skald-Type-Hash")
          .set("schema", reference("schemas", "TypeHash"));
    }
    if (handler.kind() != Handler.Kind.QUERY) {
      call.header("idempotencyKey", "Idempotency-Key: " + name + "-1").fails(409, 410);
    }
    call.finish();
  }

  private ObjectNode batchEntry(Handler handler) {
    ObjectNode entry = record("type", "key", "handler", "body").put("additionalProperties", false);
    fields(entry)
        .set("type", only(handler.owner()))
        .set("handler", only(handler.name()))
        .set("body", schemas.of(handler.type()))
        .set(
            "refuseInvalid",
            described(
                "boolean", "If true, an invalid body gets 422 and uses up the idempotency key."));
    for (String name : List.of("key", "idempotencyKey", "after", "traceparent", "tracestate")) {
      fields(entry).set(name, Schemas.typed("string"));
    }
    return entry;
  }

  private void describeBatch() {
    if (batchEntries.isEmpty()) {
      return;
    }
    ObjectNode calls = Schemas.typed("array").put("maxItems", 1000);
    calls.putObject("items").set("anyOf", batchEntries);
    Operation batch =
        operation("post", "/v1/batch", "batch", "send", "Make calls, each object's in order")
            .takes(calls)
            .parameters("traceparent", "tracestate")
            .answers(200, "An entry for each call.", reference("schemas", "BatchAnswers"));
    batch
        .node
        .withObject("/responses/200/headers/Retry-After")
        .set("schema", described("integer", "Seconds to wait, if an entry has the status 429."));
    batch.finish();
  }

  private void describeSaga(Saga<?, ?> saga) {
    String name = saga.name();
    String path = "/v1/sagas/" + name + "/{id}";
    if (saga.exposed()) {
      String steps = saga.steps().stream().map(Plan.Entry::name).collect(Collectors.joining(", "));
      operation("put", path, name, "start", "Start the saga, once for each id: " + steps)
          .takes(schemas.of(saga.inputType()))
          .header("prefer", "Prefer: wait=10")
          .parameters("traceparent", "tracestate")
          .answers(200, "The saga has ended.", withResult("SagaStatus", saga))
          .answers(202, "The start is durable.", withResult("SagaStatus", saga))
          .fails(409, 410)
          .finish();
    }
    Operation get = aboutSaga("get", path, saga, "get", "Read the saga's status");
    if (saga.resultType() != Object.class) {
      get.hashes(types.hashOf(saga.resultType()));
    }
    get.parameters("prefer").finish();
    watch(path, name, withResult("SagaStatus", saga)).fails(404, 410).finish();
    journal(path, name);
    operation("get", "/v1/sagas/" + name, name, "list", "Scan the sagas")
        .parameters("prefix", "status", "from", "to", "partial", "cursor", "limit")
        .answers(200, "A page of sagas, in no useful order.", reference("schemas", "SagaPage"))
        .finish();
    if (!saga.exposed()) {
      return;
    }
    aboutSaga("post", path + "/cancel", saga, "cancel", "Undo the saga").fails(409).finish();
    for (Plan.Entry<?> step : saga.steps()) {
      if (step.kind().waits()) {
        String signal = step.name();
        aboutSaga("post", path + "/signals/" + signal, saga, "signal." + signal, "Send " + signal)
            .takes(schemas.of(step.signalType()))
            .fails(409, 410)
            .finish();
      }
    }
  }

  private Operation aboutSaga(
      String method, String path, Saga<?, ?> saga, String id, String summary) {
    return operation(method, path, saga.name(), id, summary)
        .answers(200, "The saga's status.", withResult("SagaStatus", saga))
        .fails(404, 410);
  }

  private Operation watch(String path, String type, ObjectNode read) {
    return operation("get", path + "/watch", type, "watch", "Wait for a change")
        .parameters("afterVersion", "prefer")
        .answers(200, "What a read gives, with its version.", extending("Watched", read));
  }

  private void journal(String path, String type) {
    operation("get", path + "/journal", type, "journal", "Page through the journal")
        .parameters("cursor", "limit")
        .answers(200, "Entries, newest first.", reference("schemas", "JournalPage"))
        .finish();
  }

  private Operation operation(String method, String path, String type, String id, String summary) {
    return new Operation(document, examples, method, path, type, id, summary);
  }

  private static ObjectNode record(String... required) {
    ObjectNode schema = Schemas.typed("object");
    Stream.of(required).forEach(schema.putArray("required")::add);
    return schema;
  }

  private static ObjectNode fields(ObjectNode record) {
    return record.withObjectProperty("properties");
  }

  private static ObjectNode only(String value) {
    ObjectNode schema = Schemas.typed("string");
    schema.putArray("enum").add(value);
    return schema;
  }

  private static ObjectNode described(String type, String description) {
    return Schemas.typed(type).put("description", description);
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
