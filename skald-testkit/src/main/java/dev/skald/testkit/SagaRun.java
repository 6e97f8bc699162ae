package dev.skald.testkit;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** One saga in a {@link Sim}. Each method asks the cluster afresh. */
public final class SagaRun<O> {
  /** Where a saga stands. The last two are final. */
  public enum Status {
    RUNNING,
    COMPENSATING,
    COMPLETED,
    COMPENSATED
  }

  private final Sim sim;
  private final Caller caller;
  private final String type;
  private final String id;

  SagaRun(Sim sim, Caller caller, String type, String id) {
    this.sim = sim;
    this.caller = caller;
    this.type = type;
    this.id = id;
  }

  public Status status() {
    return Status.valueOf(report().path("status").asString().toUpperCase(Locale.ROOT));
  }

  /** Lets time pass until the saga ends. Fails the test, with the reason, if it stays stalled. */
  public Status await() {
    sim.await(
        () -> status().compareTo(Status.COMPLETED) >= 0, "Saga " + type + "/" + id + " to end");
    return status();
  }

  /** Waits for the end, and gives the result. Fails the test if the saga was undone. */
  public O result(Class<O> resultType) {
    return AnswerJson.value(resultJson(), resultType);
  }

  /** The same as clients see it, even if its type can't be read back from that. */
  public JsonNode resultJson() {
    if (await() != Status.COMPLETED) {
      throw new AssertionError("Saga " + type + "/" + id + " was undone: " + reason());
    }
    return report().path("result");
  }

  /** A result that the plan publishes, if it is known and the saga is running. */
  public <R> Optional<R> published(String name, Class<R> resultType) {
    return report()
        .path("results")
        .optional(name)
        .map(value -> AnswerJson.<R>value(value, resultType));
  }

  /** Why the saga is being undone or was undone; empty otherwise. */
  public String reason() {
    return report().path("reason").asString("");
  }

  /**
   * What its journal still holds, oldest first, such as "charge#2 refused" and "backup applied".
   */
  public List<String> timeline() {
    List<String> lines = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = caller.expectSuccess(Request.journal(type, id, cursor, 100));
      for (JsonNode entry : page.path("entries")) {
        lines.add(
            (entry.path("message").asString("") + " " + entry.path("outcome").asString()).strip());
      }
      cursor = page.path("next").asString("");
    } while (!cursor.isEmpty());
    return lines.reversed();
  }

  /** Why the saga can't go on for now, if it can't. */
  public Optional<String> stalled() {
    return report().optional("stalled").map(JsonNode::asString);
  }

  /**
   * Sends the signal that a step of that name waits for. Returns false if it is too late, because
   * the saga is being undone, has gone on without it or has had another value, or if its wait
   * passes it over.
   */
  public boolean signal(String name, Object value) {
    return wasInTime(Request.signal(type, id, name, Json.validText(Json.writeRequest(value))));
  }

  /**
   * Undoes the saga, as an operator would. Returns false if it is too late, because it will
   * complete.
   */
  public boolean cancel() {
    return wasInTime(new Request.Cancel(new Address(type, id), "", true));
  }

  private boolean wasInTime(Request request) {
    Response response = caller.ask(request);
    if (response.status() >= 300 && response.status() != 409) {
      throw Caller.failure(request, response);
    }
    return response.status() != 409;
  }

  private JsonNode report() {
    return caller.expectSuccess(Request.inspect(type, id));
  }
}
