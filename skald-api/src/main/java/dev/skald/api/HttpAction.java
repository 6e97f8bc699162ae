package dev.skald.api;

import java.util.concurrent.CompletionStage;

/**
 * An {@link Action} that is one HTTP request. Skald saves the request along with the intent to make
 * it, so it needs one commit less than the same call through {@link Attempt#http}. To make it a
 * saga's step, implement {@link ExternalStep} too.
 */
public interface HttpAction<P, R> extends Action<P, R> {
  /**
   * Builds the request, and does nothing else: it runs before the intent is durable. The request is
   * keyed and saved as {@link Attempt#http} describes, and later attempts send the saved method,
   * path and body, whatever this builds.
   */
  Http.Request request(P service, Attempt attempt);

  /**
   * Gives the result if the call was applied, or throws a {@link Refusal}. For any other answer,
   * throw {@link Http.Response#retryLater}.
   */
  R read(Http.Response answer) throws Refusal;

  /** Skald calls this one. Override it if the answer must be checked against its request. */
  default R read(P service, Http.Request sent, Http.Response answer) throws Refusal {
    return read(answer);
  }

  /** Skald calls the other methods itself, and refuses to start if this one is overridden. */
  @Override
  default CompletionStage<R> run(P service, Attempt attempt) {
    Http.Request request = request(service, attempt);
    return attempt.http(request, answer -> read(service, request, answer));
  }
}
