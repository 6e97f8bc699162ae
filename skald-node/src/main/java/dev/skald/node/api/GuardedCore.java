package dev.skald.node.api;

import dev.skald.core.request.AnswerGuard;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The core as routes see it. Their code runs on a loop, where an exception would halt the node. So
 * a route that fails to make an answer of its responses is given failures instead, which every
 * route must be able to pass on.
 */
record GuardedCore(Core core) implements Core {
  @Override
  public void submit(
      List<Request> requests, BooleanSupplier hurried, Consumer<List<Response>> done) {
    core.submit(
        requests,
        hurried,
        responses -> {
          try {
            done.accept(responses);
          } catch (RuntimeException | StackOverflowError bug) {
            done.accept(Collections.nCopies(responses.size(), AnswerGuard.failed(bug)));
          }
        });
  }

  @Override
  public boolean refusesBatch(List<Request.Invoke> first) {
    return core.refusesBatch(first);
  }
}
