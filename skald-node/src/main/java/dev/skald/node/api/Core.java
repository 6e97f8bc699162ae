package dev.skald.node.api;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.node.http.Answer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** One loop's way into the core, as {@code Worker.submit} describes it. */
public interface Core {
  void submit(List<Request> requests, BooleanSupplier hurried, Consumer<List<Response>> done);

  /** For requests that wait for no saga. */
  default void submit(List<Request> requests, Consumer<List<Response>> done) {
    submit(requests, () -> false, done);
  }

  /** Whether to refuse a batch that begins with these calls, and not read the rest. */
  default boolean refusesBatch(List<Request.Invoke> first) {
    return false;
  }

  /** Makes one answer of several. If that fails, it fails only this request. */
  default void gather(
      List<Request> requests, Function<List<Response>, Answer> join, Consumer<Answer> done) {
    submit(requests, responses -> done.accept(joined(responses, join)));
  }

  private static Answer joined(List<Response> responses, Function<List<Response>, Answer> join) {
    try {
      return join.apply(responses);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(Core.class)
          .error("An answer met a bug in Skald; please report it", e);
      // Its requests have run, and any other error would say that they had no effect.
      return Answer.problem(503, "The node could not make the answer; see its log");
    }
  }
}
