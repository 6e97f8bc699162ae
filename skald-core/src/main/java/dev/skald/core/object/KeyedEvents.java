package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.usercode.Failure;
import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the answers that format 4 has stored for a webhook's event, under the client's key {@code
 * webhook:ROUTE:HANDLER:ID}, whatever the route and the handler were called then.
 */
public final class KeyedEvents {
  private static final int MOST_EMPTY_PAGES = 16;

  private KeyedEvents() {}

  /** Reads one key for each route and handler that the object has had events from. */
  public static Response recall(TurnContext context, Request.RecallEvent request) throws Failure {
    Key all = ClientCalls.keyOf(request.address(), Offer.CALLER);
    List<String> appliedBy = new ArrayList<>();
    int refused = 0;
    int emptyPages = 0;
    for (Key from = all; from != null; ) {
      KeyPage page = context.rows.page(from, all.endOfPrefix(), 1);
      if (page.keys().isEmpty()) {
        if (++emptyPages > MOST_EMPTY_PAGES) { // The rows remember them, so a repeat gets further.
          throw new Failure(ResultCode.BUSY, "the object's earlier events are still being read");
        }
        from = page.next();
        continue;
      }
      Key key = page.keys().getFirst();
      int at = all.bytes().length;
      String[] parts = new String(key.bytes(), at, key.bytes().length - at, UTF_8).split(":", 3);
      if (parts.length < 3) {
        from = key.next();
        continue;
      }
      String prefix = Offer.CALLER + parts[0] + ":" + parts[1] + ":";
      Response answer =
          ClientCalls.answerToEvent(context, request.address(), prefix + request.eventId());
      if (answer != null && !request.others().contains(parts[0])) {
        if (answer.code().succeeded()) {
          appliedBy.add(parts[0]);
        } else {
          refused++;
        }
      }
      from = ClientCalls.keyOf(request.address(), prefix).endOfPrefix();
    }
    return Response.ok(
        new JsonObject()
            .json("appliedBy", Json.write(appliedBy))
            .number("refused", refused)
            .toBytes());
  }
}
