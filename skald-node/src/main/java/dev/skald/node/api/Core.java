package dev.skald.node.api;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.node.http.Answer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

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

  /** Makes one answer of several. */
  default void gather(
      List<Request> requests, Function<List<Response>, Answer> join, Consumer<Answer> done) {
    submit(requests, responses -> done.accept(join.apply(responses)));
  }
}
