package dev.skald.node.api;

import dev.skald.core.request.Request;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Router.Action;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** The ways in which most routes get their answers. */
final class Actions {
  private Actions() {}

  static Action ask(Core core, Request request) {
    return askWithBody(core, body -> request);
  }

  /** Passes one request to the core, once its body has come. */
  static Action askWithBody(Core core, Function<byte[], Request> request) {
    return (body, done) ->
        core.submit(
            List.of(request.apply(body)),
            responses -> done.accept(Answer.of(responses.getFirst())));
  }

  static Action now(Answer answer) {
    return (body, done) -> done.accept(answer);
  }

  static Action later(Executor loop, Supplier<CompletableFuture<Answer>> view) {
    return (body, done) ->
        view.get()
            .exceptionally(failure -> Answer.problem(503, "This node could not tell: " + failure))
            .thenAccept(answer -> loop.execute(() -> done.accept(answer)));
  }
}
