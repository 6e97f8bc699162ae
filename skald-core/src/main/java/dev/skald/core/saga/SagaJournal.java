package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.model.Address;
import dev.skald.core.wire.Bytes;

/** Writes the entry in a saga's journal for each thing that {@link SagaMachine} does. */
final class SagaJournal {
  private final TurnContext context;
  private final SagaStore store;
  private final Planner planner;

  SagaJournal(TurnContext context, SagaStore store, Planner planner) {
    this.context = context;
    this.store = store;
    this.planner = planner;
  }

  void started(SagaRow saga, String sender, byte[] input) {
    store.record(saga, new Entry(sender, "start", "", input, Entry.Verdict.STARTED, Bytes.EMPTY));
  }

  void signalled(SagaRow saga, String sender, String name, byte[] value) {
    store.record(saga, new Entry(sender, name, "", value, Entry.Verdict.APPLIED, Bytes.EMPTY));
  }

  /** Records what became of a branch, which also ends a span of the saga's trace. */
  void branch(SagaRow saga, int index, Entry.Verdict verdict, byte[] detail) {
    Branch branch = saga.branches.get(index);
    String name = planner.stepName(saga, branch.step);
    store.record(
        saga, new Entry(branch.target, name, Entry.keyOf(index), Bytes.EMPTY, verdict, detail));
    if (!saga.trace.isEmpty()) {
      context.span(saga.trace, name, branch.target, verdict.label(), saga.phaseAt);
    }
  }

  /** The same for one of a branch's children. */
  void child(SagaRow saga, int index, Address child, Entry.Verdict verdict, byte[] detail) {
    String name = planner.stepName(saga, saga.branches.get(index).step);
    store.record(saga, new Entry(child, name, Entry.keyOf(index), Bytes.EMPTY, verdict, detail));
    if (verdict != Entry.Verdict.STARTED) {
      context.span(saga.trace, name, child, verdict.label(), saga.phaseAt);
    }
  }

  void resolved(SagaRow saga, int index, String callKey, String finding) {
    String step = planner.stepName(saga, saga.branches.get(index).step);
    store.record(
        saga,
        new Entry(
            "operator",
            step,
            callKey,
            Bytes.EMPTY,
            Entry.Verdict.RESOLVED,
            finding.getBytes(UTF_8)));
  }

  void decidedToFinish(SagaRow saga) {
    own(saga, "", Entry.Verdict.DECIDED, Bytes.EMPTY);
  }

  void decidedToUndo(SagaRow saga) {
    own(saga, saga.failedStep, Entry.Verdict.COMPENSATING, saga.reason.getBytes(UTF_8));
  }

  void ended(SagaRow saga) {
    boolean completed = saga.status == SagaRow.Status.COMPLETED;
    own(saga, "", completed ? Entry.Verdict.COMPLETED : Entry.Verdict.COMPENSATED, saga.result);
  }

  private void own(SagaRow saga, String step, Entry.Verdict verdict, byte[] detail) {
    store.record(saga, new Entry("saga", step, "", Bytes.EMPTY, verdict, detail));
  }
}
