package dev.skald.api;

import java.util.concurrent.CompletionStage;

/**
 * A step that a worker in another language runs and undoes. Declare it as a record with no methods,
 * inside a {@link RemoteService}. Its fields are its input, and its name is the record's, with a
 * small first letter, or its {@link Named}.
 *
 * @param <R> the class of its result, with no type arguments, or {@code Void}
 */
public interface RemoteStep<R>
    extends HttpAction<RemoteService, R>, ExternalStep<RemoteService, R> {
  @Override
  default Http.Request request(RemoteService workers, Attempt attempt) {
    return RemoteProtocol.run(this, workers, attempt);
  }

  @Override
  default R read(Http.Response answer) throws Refusal {
    return RemoteProtocol.result(this, answer);
  }

  @Override
  default R read(RemoteService workers, Http.Request sent, Http.Response answer) throws Refusal {
    return read(RemoteProtocol.authentic(workers, sent, answer));
  }

  @Override
  default CompletionStage<?> undo(RemoteService workers, R result, Attempt attempt) {
    Http.Request undo = RemoteProtocol.undo(this, workers, attempt);
    return attempt.http(
        undo, answer -> RemoteProtocol.applied(RemoteProtocol.authentic(workers, undo, answer)));
  }
}
