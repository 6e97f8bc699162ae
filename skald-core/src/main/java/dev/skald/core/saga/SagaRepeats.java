package dev.skald.core.saga;

import dev.skald.core.context.Failure;
import dev.skald.core.context.RequestBody;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Journal;
import dev.skald.core.model.SagaModel;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a start or a signal repeats the one that a saga has taken. A running saga has those
 * bodies in its rows, and an ended one only in its journal.
 */
record SagaRepeats(SagaStore store, Journal journal) {
  boolean ofStart(RequestBody body, SagaRow saga, @Nullable SagaModel plan) throws Failure {
    return body.repeats(
        saga.fingerprint,
        saga.meaning,
        plan == null ? null : plan.input(),
        () ->
            saga.ended()
                ? inJournal(saga, "", entry -> entry.outcome() == Entry.Verdict.STARTED)
                : store.origin(saga).input());
  }

  boolean ofSignal(RequestBody body, SagaRow saga, SagaRow.Signal taken, @Nullable SagaModel plan)
      throws Failure {
    int step = plan == null ? -1 : plan.signalStep(taken.name());
    return body.repeats(
        taken.fingerprint(),
        taken.meaning(),
        plan == null || step < 0 ? null : plan.signalCodec(step),
        () ->
            saga.ended()
                // A step's entry has the same name, but also a key.
                ? inJournal(
                    saga,
                    taken.name(),
                    entry -> entry.message().equals(taken.name()) && entry.key().isEmpty())
                : store.signal(saga, taken.step()));
  }

  /** {@code signal} is empty for the start. */
  private byte @Nullable [] inJournal(SagaRow saga, String signal, Predicate<Entry> wanted)
      throws Failure {
    return journal.bodyOf(saga.address, saga.journal, List.of(signal, saga.journal), wanted);
  }
}
