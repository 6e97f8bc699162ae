package dev.skald.core.saga;

import dev.skald.core.channel.ReplyTo;
import dev.skald.core.object.StoredWork;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Rows;
import dev.skald.model.catalog.Address;
import dev.skald.model.deploy.Parts;
import java.util.function.Consumer;

/** Tells from what is stored of a saga which code it will run. */
public final class SagaNeeds {
  private SagaNeeds() {}

  /** Names the code that the resident sagas need, in a store that no leader runs. */
  public static void ofResident(Rows rows, Consumer<String> needed) {
    rows.replay(Resident.Kind.SAGAS, ResidentSagas::new).forEach(saga -> of(rows, saga, needed));
  }

  /** The same for one spilled saga. */
  public static void ofSpilled(Rows rows, Address address, Consumer<String> needed) {
    of(rows, SagaStore.spilled(rows, address), needed);
  }

  /** Names the code that a running saga needs. An object's key tells of a step that it may undo. */
  static void of(Rows rows, RunningSaga saga, Consumer<String> needed) {
    if (saga.status != SagaRow.Status.COMPENSATING) {
      needed.accept(Parts.plan(saga.address.type(), saga.terms.version(), saga.terms.shape()));
    }
    for (int i = 0; i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.hasDetail && branch.state() != Branch.State.CLOSED) {
        ofBranch(saga, branch, SagaStore.detail(rows, saga, i), needed);
      } else if (saga.status == SagaRow.Status.FINISHING
          && branch.kind == Branch.Kind.OBJECT
          && branch.state() == Branch.State.APPLIED) {
        needed.accept(Parts.unnamedStep(branch.target.type()));
      }
    }
    FinalPages.applied(saga, page -> FinalPages.stored(rows, saga, page))
        .forEach(
            done -> {
              SagaStore.Detail detail = done.detail(rows, saga);
              if (detail != null) {
                ofBranch(saga, done.branch(), detail, needed);
              }
            });
    FinalPages.queued(rows, saga)
        .forEach(piece -> needed.accept(piece.branch().part(piece.name())));
    DeferredMessages.all(rows, saga).forEach(message -> StoredWork.partsNeeded(message, needed));
    UnusedSignals.partsNeeded(rows, saga, needed);
    ReplyTo callback = saga.hasCallback ? SagaStore.origin(rows, saga).replyTo() : null;
    if (callback != null) {
      needed.accept(Parts.handler(callback.object().type(), callback.handler()));
    }
  }

  private static void ofBranch(
      RunningSaga saga, Branch branch, SagaStore.Detail detail, Consumer<String> needed) {
    String part = branch.part(detail.name());
    needed.accept(needs(saga, branch, detail) ? part : Parts.noResult(part));
  }

  /** Whether it may send the branch's work again or undo it, or its plan may read the result. */
  static boolean needs(RunningSaga saga, Branch branch, SagaStore.Detail detail) {
    boolean finished =
        saga.status == SagaRow.Status.FINISHING && branch.state() == Branch.State.APPLIED;
    return !finished || detail.result().length > 0;
  }
}
