package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Measures;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;

/** Records what {@link SagaMachine} does: in the saga's journal, its trace and the metrics. */
final class SagaJournal {
  private final TurnContext context;
  private final SagaStore store;
  private final Planner planner;

  SagaJournal(TurnContext context, SagaStore store, Planner planner) {
    this.context = context;
    this.store = store;
    this.planner = planner;
  }

  void started(RunningSaga saga, String sender, byte[] input) {
    store.record(saga, new Entry(sender, "start", "", input, Entry.Verdict.STARTED, Bytes.EMPTY));
  }

  void signalled(RunningSaga saga, String sender, String name, byte[] value) {
    store.record(saga, new Entry(sender, name, "", value, Entry.Verdict.APPLIED, Bytes.EMPTY));
  }

  void passedOver(RunningSaga saga, String sender, String name, byte[] value, String why) {
    store.record(
        saga, new Entry(sender, name, "", value, Entry.Verdict.DROPPED, why.getBytes(UTF_8)));
  }

  /** Records what became of a branch, which also ends a span of the saga's trace. */
  void branch(RunningSaga saga, int index, Entry.Verdict verdict, byte[] detail) {
    Branch branch = saga.branches.get(index);
    String name = planner.tryName(saga, branch);
    store.record(
        saga, new Entry(branch.target, name, Entry.keyOf(index), Bytes.EMPTY, verdict, detail));
    measure(saga, branch, branch.target, verdict);
  }

  /** A wait has had its signal, whose own entry tells of that. */
  void waited(RunningSaga saga, Branch wait) {
    measure(saga, wait, wait.target, Entry.Verdict.APPLIED);
  }

  private void measure(RunningSaga saga, Branch branch, Address target, Entry.Verdict verdict) {
    SagaModel plan = planner.planOf(saga);
    if (plan != null) {
      Measures.Outcome outcome =
          switch (verdict) {
            case APPLIED -> Measures.Outcome.APPLIED;
            case REFUSED -> Measures.Outcome.REFUSED;
            case UNDONE -> Measures.Outcome.UNDONE;
            case DROPPED -> Measures.Outcome.DROPPED;
            default -> Measures.Outcome.FAILED;
          };
      context.measure(plan.measureOfStep(branch.step, outcome), context.now() - saga.phaseAt);
    }
    if (!saga.trace.isEmpty()) {
      context.span(
          saga.trace, planner.stepName(saga, branch.step), target, verdict.label(), saga.phaseAt);
    }
  }

  /** The same for one of a branch's children. */
  void child(RunningSaga saga, int index, Address child, Entry.Verdict verdict, byte[] detail) {
    String name = planner.stepName(saga, saga.branches.get(index).step);
    store.record(saga, new Entry(child, name, Entry.keyOf(index), Bytes.EMPTY, verdict, detail));
    if (verdict != Entry.Verdict.STARTED) {
      measure(saga, saga.branches.get(index), child, verdict);
    }
  }

  void resolved(RunningSaga saga, int index, String callKey, String finding) {
    String step = planner.tryName(saga, saga.branches.get(index));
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

  void decidedToFinish(RunningSaga saga) {
    own(saga, "", Entry.Verdict.DECIDED, Bytes.EMPTY);
  }

  void decidedToUndo(RunningSaga saga) {
    own(saga, saga.failedStep, Entry.Verdict.COMPENSATING, saga.reason.getBytes(UTF_8));
  }

  void ended(RunningSaga saga, SagaResult result) {
    boolean completed = saga.status == SagaRow.Status.COMPLETED;
    own(saga, "", completed ? Entry.Verdict.COMPLETED : Entry.Verdict.COMPENSATED, result.stored());
    // It can be undone without its own version of the plan.
    SagaModel plan = saga.plan != null ? saga.plan : context.catalog.saga(saga.address.type());
    if (plan != null) {
      context.measure(plan.measureOfEnd(completed), context.now() - saga.startedAt);
    }
  }

  private void own(RunningSaga saga, String step, Entry.Verdict verdict, byte[] detail) {
    store.record(saga, new Entry("saga", step, "", Bytes.EMPTY, verdict, detail));
  }
}
