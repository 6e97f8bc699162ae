package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.node.http.Answer;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope;
import dev.skald.node.security.Scope.Verb;
import java.util.List;
import java.util.Map;

/**
 * Keeps values in their stored form from a caller who lacks the scope journal, since that form has
 * the fields that annotations hide. Those are a row's {@code body}, and the {@code value} of a
 * collection's entry that is marked as {@code stored}.
 *
 * @param type that of the rows which name none
 */
record StoredForms(Caller caller, String type) {
  /** One shard's page, whose rows are in {@code field}. */
  Answer page(Response response, String field) {
    if (response.status() != 200 || caller.may(Verb.JOURNAL, type)) {
      return Answer.of(response);
    }
    ShardPage page = ShardPage.read(response.body(), field);
    JsonObject shown =
        new JsonObject()
            .array(field, rows(page))
            .json("next", Json.write(page.next().isEmpty() ? null : page.next()));
    return Answer.of(Response.ok(shown.toBytes()));
  }

  List<JsonObject> rows(ShardPage page) {
    return page.rows().stream().map(this::row).toList();
  }

  private JsonObject row(Map<String, String> row) {
    String named = row.get("type");
    String owner = named == null ? type : Json.tree(named.getBytes(UTF_8)).asString();
    boolean open = caller.may(Verb.JOURNAL, owner);
    JsonObject shown = new JsonObject();
    row.forEach(
        (name, json) -> {
          if (open) {
            shown.json(name, json.getBytes(UTF_8));
          } else if (name.equals("entries")) {
            byte[] nested = ("{\"entries\":" + json + "}").getBytes(UTF_8);
            shown.array(name, rows(ShardPage.read(nested, name)));
          } else if (name.equals("value") && row.containsKey("stored")) {
            shown.text("error", Access.lacking(caller, new Scope(Verb.JOURNAL, owner, "")));
          } else if (!name.equals("body")) {
            shown.json(name, json.getBytes(UTF_8));
          }
        });
    return shown;
  }
}
