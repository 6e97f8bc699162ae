package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.value.Immutability;
import java.util.stream.Stream;

/** Reads what is stored of a saga, from inside the application's code. */
record SagaReader(TurnContext context, SagaStore store, ChildPlanner children) {
  /** Caches the parsed input for later steps, but only if it is immutable. */
  static void keepInput(RunningSaga saga, Object input, int bytes) {
    if (Immutability.holds(input)) {
      saga.input = input;
      saga.inputBytes = bytes;
    }
  }

  Object inputOf(RunningSaga saga, SagaModel model) {
    Object input = saga.input;
    if (input == null) {
      byte[] json = originOf(saga).input();
      input = model.readInput(json);
      keepInput(saga, input, json.length);
    }
    return input;
  }

  /** Entering the shard from the application's code costs microseconds, which this mostly saves. */
  SagaStore.Detail detailOf(RunningSaga saga, int index) {
    SagaStore.Detail kept = saga.branches.get(index).detail;
    return kept != null ? kept : context.user.useShard(() -> store.detail(saga, index));
  }

  /** The shard is entered for one row at a time, since nothing limits what is allocated there. */
  Stream<FinalPages.Applied> pagedOut(RunningSaga saga) {
    return FinalPages.applied(
        saga, page -> context.user.useShard(() -> FinalPages.stored(context.rows, saga, page)));
  }

  SagaStore.Origin originOf(RunningSaga saga) {
    SagaStore.Origin kept = saga.origin;
    return kept != null ? kept : context.user.useShard(() -> store.origin(saga));
  }

  byte[] signalOf(RunningSaga saga, int step) {
    return context.user.useShard(() -> store.signal(saga, step));
  }
}
