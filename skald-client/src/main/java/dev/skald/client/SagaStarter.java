package dev.skald.client;

import dev.skald.api.App;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.AnswerTypes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Starts sagas on a transport's streams, for a program that lacks the application's classes. */
public final class SagaStarter {
  private final AnswerTypes noTypes = new Catalog(App.named("untyped")).answerTypes();
  private final Transport transport;
  private final Budget budget;
  private final Requests requests;

  public SagaStarter(Transport transport, ClientOptions options) {
    this.transport = transport;
    budget = new Budget(options);
    requests = new Requests(transport, budget);
  }

  /**
   * Has nodes of any other history refuse this transport's starts with 503. Call it before the
   * first, since a stream names its history as it opens.
   */
  public void tieTo(String history) {
    transport.history = history;
  }

  /** As {@link AsyncClient#start}, with the input as JSON. */
  public CompletableFuture<SagaStatus> start(String type, String id, byte[] input, StartKey key) {
    return new SagaRun(
            transport, requests, budget, noTypes, new Address(type, id), input, Duration.ZERO)
        .begin(key);
  }
}
