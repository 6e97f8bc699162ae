package dev.skald.core.openapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Webhook;
import dev.skald.model.json.Json;
import tools.jackson.databind.node.ObjectNode;

/** Describes webhooks' routes. Their bodies and signatures are for each provider to define. */
final class WebhookPaths {
  private static final String OPERATION =
      """
      {"summary": "Take a provider's signed event",
       "description": "The provider's signature takes the place of a token.",
       "tags": ["webhooks"],
       "security": [],
       "requestBody": {"required": true, "content": {"*/*": {"schema": {}}}},
       "responses": {"200": {
         "description": "The event's effect is durable, or it is ignored. A repeat gets this too.",
         "content": {"application/json": {"schema": {
           "type": "object",
           "required": ["outcome"],
           "properties": {"outcome": {"type": "string", "enum": ["delivered", "ignored"]}}}}}}}}
      """;

  private WebhookPaths() {}

  static void describe(ObjectNode document, Webhook<?> webhook) {
    ObjectNode post = (ObjectNode) Json.tree(OPERATION.getBytes(UTF_8));
    post.put("operationId", "webhooks.receive." + webhook.name());
    fails(post, 400, "The body does not fit the webhook's type.");
    fails(post, 401, "The signature is missing, wrong or stale. Nothing was done.");
    fails(post, 404, "The event's saga has not started.");
    fails(post, 409, "The event came too late, or its id has come with another message.");
    fails(post, 413, "The body is over 1 MiB.");
    fails(post, 422, "The handler refused.");
    fails(post, 429, "Too busy. Nothing was done.");
    fails(post, 500, "The application's code failed.");
    fails(post, 503, "The outcome is unknown. Send the event again.");
    document
        .withObjectProperty("paths")
        .putObject("/v1/webhooks/" + webhook.name())
        .set("post", post);
  }

  private static void fails(ObjectNode operation, int status, String description) {
    operation
        .withObjectProperty("responses")
        .putObject(String.valueOf(status))
        .put("description", description)
        .putObject("content")
        .putObject("application/problem+json")
        .putObject("schema")
        .put("$ref", "#/components/schemas/Problem");
  }
}
