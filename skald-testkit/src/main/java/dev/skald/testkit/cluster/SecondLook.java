package dev.skald.testkit.cluster;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import java.util.function.Function;
import tools.jackson.databind.node.ObjectNode;

/** An operator who is told to look a call up again, and finds the same. */
public final class SecondLook {
  private static final String OPTION = " --after-attempt ";

  private SecondLook() {}

  /** Sends a finding, and confirms it if the answer asks for that. */
  public static Response resolve(Function<Request, Response> ask, Request finding) {
    Response answer = ask.apply(finding);
    return detail(answer).contains(OPTION) ? ask.apply(confirming(finding, answer)) : answer;
  }

  /** The finding with the attempt that the answer to it has named. */
  public static Request confirming(Request finding, Response answer) {
    Request.Resolve first = (Request.Resolve) finding;
    int attempt = Integer.parseInt(detail(answer).split(OPTION, 2)[1]);
    byte[] body = Json.write(((ObjectNode) Json.tree(first.body())).put("afterAttempt", attempt));
    return new Request.Resolve(first.address(), first.callKey(), body, first.idempotencyKey());
  }

  private static String detail(Response answer) {
    return Json.tree(answer.body()).path("detail").asString("");
  }
}
