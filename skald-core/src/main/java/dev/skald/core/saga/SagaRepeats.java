package dev.skald.core.saga;

import dev.skald.core.digest.RequestBody;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Journal;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.SagaModel;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a start or a signal repeats the one that a saga has taken. A running saga has those
 * bodies in its rows, and an ended one only in its journal, unless it has a {@link KeptInput}.
 */
record SagaRepeats(SagaStore store, Journal journal) {
  boolean ofStart(RequestBody body, SagaRow saga, List<SagaModel> plans) throws Failure {
    return body.repeats(
        saga.digest, plans.stream().map(SagaModel::input).toList(), () -> inputOf(saga));
  }

  /** Null once the saga has ended, and neither it nor its journal has the input. */
  byte @Nullable [] inputOf(SagaRow saga) throws Failure {
    return switch (saga) {
      case RunningSaga running -> store.origin(running).input();
      case EndedSaga ended ->
          ended.keptInput != null
              ? ended.keptInput.stored()
              : inJournal(
                  saga,
                  "",
                  entry -> entry.outcome() == Entry.Verdict.STARTED && entry.key().isEmpty());
    };
  }

  /** {@code canAskAgain} says whether the sender may be told to, while a long search goes on. */
  boolean ofSignal(
      RequestBody body,
      SagaRow saga,
      SagaRow.Signal taken,
      List<SagaModel> plans,
      boolean canAskAgain)
      throws Failure {
    return body.repeats(
        taken.digest(),
        plans.stream()
            .filter(plan -> plan.signalStep(taken.name()) >= 0)
            .map(plan -> plan.signalCodec(plan.signalStep(taken.name())))
            .toList(),
        () ->
            saga instanceof RunningSaga running
                ? store.signal(running, taken.step())
                : signalInJournal(saga, taken.name(), canAskAgain));
  }

  private byte @Nullable [] signalInJournal(SagaRow saga, String name, boolean canAskAgain)
      throws Failure {
    try {
      // A step's entry has the same name, but also a key.
      return inJournal(
          saga,
          name,
          entry ->
              entry.message().equals(name)
                  && entry.key().isEmpty()
                  && entry.outcome() == Entry.Verdict.APPLIED);
    } catch (Failure unfinished) {
      if (canAskAgain) {
        throw unfinished;
      }
      return null; // A handler is answered in order, so the first signal's hash must do.
    }
  }

  /** {@code signal} is empty for the start. */
  private byte @Nullable [] inJournal(SagaRow saga, String signal, Predicate<Entry> wanted)
      throws Failure {
    return journal.bodyOf(saga.address, saga.journal, List.of(signal, saga.journal), wanted);
  }
}
