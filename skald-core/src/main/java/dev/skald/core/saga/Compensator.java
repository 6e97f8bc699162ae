package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.core.call.Call;
import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import java.util.HashSet;
import java.util.Set;

/** Undoes a saga's branches, or drops those that can have had no effect. */
record Compensator(
    TurnContext context,
    SagaStore store,
    SagaJournal journal,
    Family family,
    UnusedSignals unusedSignals,
    Outbox outbox,
    CallIntake calls) {
  /**
   * Undoes from the last branch back. That order also keeps send order at any one object: a later
   * step still on its way is fenced before an earlier one is undone. Only a step that follows a
   * signal is waited for instead, since its undo may have to give a payment back. Says whether
   * nothing is left to undo.
   */
  boolean goBack(RunningSaga saga) {
    int openStage = -1;
    int awaitedStage = unusedSignals.beforeUndos(saga);
    Set<Address> awaited = awaitedStage < 0 ? Set.of() : new HashSet<>();
    // That stage is judged whole, so its applied steps wait too.
    boolean replyIsDue =
        awaitedStage >= 0
            && saga.branches.stream().anyMatch(b -> b.stage == awaitedStage && b.awaitsReply());
    for (int i = saga.branches.size() - 1; i >= 0; i--) {
      Branch branch = saga.branches.get(i);
      if (branch.stage < openStage && !saga.terms.independentUndos()) {
        break;
      }
      if (replyIsDue
          && branch.stage == awaitedStage
          && branch.kind == Branch.Kind.OBJECT
          && (branch.awaitsReply() || branch.state() == Branch.State.APPLIED)) {
        awaited.add(branch.target);
      } else if (branch.state() == Branch.State.PENDING
          || branch.state() == Branch.State.APPLIED
          || branch.state() == Branch.State.TO_RESEND) {
        if (!awaited.contains(branch.target)) {
          beginUndo(saga, i);
        }
      } else if (branch.state() == Branch.State.RESTING || Tries.canAdvance(branch)) {
        Tries.close(branch);
      }
      if (branch.state() != Branch.State.CLOSED) {
        openStage = Math.max(openStage, branch.stage);
      }
    }
    return openStage < 0;
  }

  private void beginUndo(RunningSaga saga, int index) {
    Branch branch = saga.branches.get(index);
    String service = branch.target.type();
    if (branch.kind == Branch.Kind.OBJECT) {
      sendUndo(saga, index);
    } else if (branch.kind == Branch.Kind.CHILDREN) {
      family.undo(saga, index);
    } else if (branch.isWait() || (branch.onlyReads && branch.state() == Branch.State.APPLIED)) {
      branch.settle(Branch.State.CLOSED);
    } else if (branch.onlyReads) {
      abandon(saga, index, Branch.State.CLOSED, "");
    } else if (branch.state() == Branch.State.APPLIED) {
      SagaStore.Detail detail = store.detail(saga, index);
      calls.add(
          service,
          Call.of(
                  saga.address,
                  saga.keyOf(index),
                  Call.Purpose.UNDO,
                  detail.name(),
                  detail.body(),
                  detail.result(),
                  null,
                  requireNonNull(detail.callKey()),
                  saga.epoch)
              .traced(saga.trace),
          saga.phaseAt);
      branch.become(Branch.State.UNDOING);
    } else if (calls.drop(service, branch.time, saga.keyOf(index))) {
      branch.settle(Branch.State.CLOSED);
      journal.branch(saga, index, Entry.Verdict.DROPPED, Bytes.EMPTY);
    } else {
      branch.become(Branch.State.IN_DOUBT);
    }
  }

  void sendUndo(RunningSaga saga, int index) {
    Branch branch = saga.branches.get(index);
    branch.become(Branch.State.UNDOING);
    outbox.post(new Envelope.Undo(saga.address, branch.target, saga.keyOf(index), saga.epoch));
  }

  /** Goes on without a read. If that is in flight, its end finds that nobody waits for it. */
  void abandon(RunningSaga saga, int index, Branch.State next, String why) {
    Branch read = saga.branches.get(index);
    calls.drop(read.target.type(), read.time, saga.keyOf(index));
    read.settle(next);
    journal.branch(saga, index, Entry.Verdict.DROPPED, why.getBytes(UTF_8));
  }
}
