package dev.skald.core.saga;

import dev.skald.api.Plan;
import dev.skald.core.call.Call;
import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.identity.CallKey;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import java.util.List;

/**
 * Starts the work that a saga's plan has given, each piece as a branch, and frees its steps' keys.
 */
record Launcher(
    TurnContext context,
    SagaStore store,
    Planner planner,
    SagaJournal journal,
    SagaAdmission admission,
    Family family,
    Outbox outbox,
    CallIntake calls) {
  void launch(RunningSaga saga, SagaModel model, List<Planner.Piece> pieces, int tryNumber) {
    long since = tryNumber > 0 ? context.now() : readySince(saga);
    saga.lateMillis = tryNumber > 0 ? 0 : lateMillis(saga);
    saga.phaseAt = context.now();
    int first = saga.branches.size();
    for (Planner.Piece piece : pieces) {
      Branch branch = piece.branch();
      store.addBranch(saga, branch);
      timeWait(model, branch); // Before any child beside it is told how much time is left.
    }
    for (int index = first; index < saga.branches.size(); index++) {
      launch(saga, model, index, pieces.get(index - first), tryNumber, since);
    }
  }

  private void launch(
      RunningSaga saga,
      SagaModel model,
      int index,
      Planner.Piece piece,
      int tryNumber,
      long since) {
    boolean finishing = saga.status == SagaRow.Status.FINISHING;
    Branch branch = piece.branch();
    branch.attempt = Try.of(model.step(branch.step).options(), tryNumber, saga.phaseAt);
    admission.launched(model, branch);
    saga.messageBytes += finishing ? 0 : Planner.size(saga, piece);
    switch (branch.kind) {
      case OBJECT -> {
        send(
            saga,
            new Envelope.Step(
                saga.address,
                branch.target,
                saga.keyOf(index),
                piece.name(),
                piece.body(),
                !finishing,
                saga.epoch));
        if (finishing) {
          store.putDetail(
              saga, index, new SagaStore.Detail(piece.name(), piece.body(), Bytes.EMPTY));
        } else if (model.saga().firstFinalStage() < model.stages()) {
          // Its object forgets the step at the decision, after which only this names the handler.
          store.putDetail(
              saga, index, new SagaStore.Detail(piece.name(), Bytes.EMPTY, Bytes.EMPTY));
        }
      }
      case CALL -> {
        Call.Purpose purpose = finishing ? finalPurpose(branch) : Call.Purpose.STEP;
        CallKey key = keyOf(saga, model, piece);
        if (piece.byDefault().length > 0) {
          store.putDetail(
              saga, index, new SagaStore.Detail(piece.name(), Bytes.EMPTY, piece.byDefault(), key));
        }
        Call call =
            Call.of(
                    saga.address,
                    saga.keyOf(index),
                    purpose,
                    piece.name(),
                    piece.body(),
                    Bytes.EMPTY,
                    null,
                    key,
                    saga.epoch)
                .traced(saga.trace);
        if (branch.onlyReads) {
          calls.noteRead(branch.target.type(), call, piece.byDefault().length > 0);
        }
        branch.time =
            calls.addLate(
                branch.target.type(),
                call,
                since,
                mayBeHeld(saga, model, branch) ? saga.lateMillis : 0);
      }
      case CHILDREN -> family.launch(saga, index, piece.body());
      case SIGNAL, OPTIONAL_SIGNAL -> {
        if (saga.signal(model.step(branch.step).name()) != null) {
          journal.waited(saga, branch);
          saga.endWait(branch, context.now());
        }
      }
    }
  }

  void launchInPlace(
      RunningSaga saga, SagaModel model, int index, Planner.Piece piece, int tryNumber) {
    store.replaceBranch(saga, index, piece.branch());
    timeWait(model, piece.branch());
    saga.lateMillis = 0;
    saga.phaseAt = context.now();
    launch(saga, model, index, piece, tryNumber, saga.phaseAt);
  }

  /**
   * When the saga last waited for its tree or for something outside the cluster, or else when it
   * started. A call that is queued long after that has been delayed by a fault, and is paced.
   */
  private long readySince(RunningSaga saga) {
    if ((!saga.branches.isEmpty() && saga.branches.getLast().kind != Branch.Kind.OBJECT)
        || saga.hasPagesLeft()
        || (saga.isInTree() && saga.status == SagaRow.Status.FINISHING)) {
      return context.now();
    }
    for (Branch branch : saga.branches) {
      if (branch.kind != Branch.Kind.OBJECT || branch.tryNumber() > 0) {
        return saga.phaseAt;
      }
    }
    return saga.startedAt;
  }

  /**
   * Time limits run while a call is held, which can be for many times its lateness. So a call goes
   * at once if its plan has asked for more haste than usual.
   */
  private static boolean mayBeHeld(RunningSaga saga, SagaModel model, Branch branch) {
    return saga.lateMillis > 0
        && model.step(branch.step).options().limit().isZero()
        && saga.terms.deadlineMillis() >= Plan.DEFAULT_DEADLINE.toMillis();
  }

  /** What the stage that has just ended makes of {@link RunningSaga#lateMillis}. */
  private int lateMillis(RunningSaga saga) {
    int stage = saga.branches.isEmpty() ? 0 : saga.branches.getLast().stage;
    for (int i = saga.branches.size() - 1; i >= 0 && saga.branches.get(i).stage == stage; i--) {
      Branch last = saga.branches.get(i);
      if (last.kind == Branch.Kind.CALL && !saga.hasPagesLeft()) {
        long late = calls.lateMillis(last.target.type(), context.now() - saga.phaseAt);
        // A stage that had no work leaves the same branches last, and has taken no time.
        return stage < saga.stages - 2 ? saga.lateMillis : (int) Math.min(late, Integer.MAX_VALUE);
      } else if (last.kind != Branch.Kind.OBJECT) {
        return 0;
      }
    }
    return saga.lateMillis;
  }

  private void timeWait(SagaModel model, Branch branch) {
    if (branch.isWait()) {
      branch.time = context.now() + model.step(branch.step).timeout().toMillis();
    }
  }

  private static Call.Purpose finalPurpose(Branch branch) {
    return branch.attempt == null || branch.attempt.last()
        ? Call.Purpose.FINAL_STEP
        : Call.Purpose.FINAL_TRY;
  }

  /** It goes by the kind of step, since the number of its calls may differ after a restore. */
  private CallKey keyOf(RunningSaga saga, SagaModel model, Planner.Piece call) {
    Plan.Entry<Object> step = model.step(call.branch().step);
    String name = call.callName();
    boolean only = step.kind() != Plan.Kind.EACH;
    boolean mayRead = call.branch().onlyReads || saga.status == SagaRow.Status.FINISHING;
    CallKey key = mayRead ? context.keyIfRead(call.branch().target.type(), call.name()) : null;
    if (key != null) {
      return key;
    } else if (only) {
      key = context.names.ofOnlyCall(saga.address, planner.tryName(saga, call.branch()));
    } else if (name != null) {
      key =
          context.names.ofCallInStep(
              saga.address, step.name(), call.branch().target.type(), call.name(), name);
    } else {
      key = context.names.ofUnnamedCall();
    }
    return context.restores.judge(key, only || name != null, saga.epoch);
  }

  /** Gives the bytes of the message that it has sent. */
  int resend(RunningSaga saga, int index) {
    if (saga.status == SagaRow.Status.COMPENSATING) {
      return 0; // It is about to be fenced, as any step that has not been applied.
    }
    Branch branch = saga.branches.get(index);
    boolean undoable = saga.status == SagaRow.Status.RUNNING;
    if (!undoable) {
      // The refusal is recorded under the step's key, so that is freed first, on the same lane.
      freeForReuse(saga, index);
    }
    SagaStore.Detail step = store.detail(saga, index);
    send(
        saga,
        new Envelope.Step(
            saga.address,
            branch.target,
            saga.keyOf(index),
            step.name(),
            step.body(),
            undoable,
            saga.epoch));
    branch.become(Branch.State.PENDING);
    return step.body().length;
  }

  /** A key that is to be used again must be freed on its steps' lane, and not the callback's. */
  void freeForReuse(RunningSaga saga, int index) {
    Branch branch = saga.branches.get(index);
    if (branch.kind == Branch.Kind.OBJECT) {
      send(saga, new Envelope.FreeKey(branch.target.hash(), saga.keyOf(index)));
    }
  }

  /** Frees the keys of the steps that have been sent, from that stage on. */
  void freeKeys(RunningSaga saga, int firstStage) {
    for (int i = 0; i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.kind == Branch.Kind.OBJECT && branch.stage >= firstStage) {
        // A callback may delete an object only once its key is free, so the two share a lane.
        Lane lane =
            saga.hasCallback && branch.state() == Branch.State.APPLIED ? Lane.EVENTS : saga.lane();
        outbox.post(new Envelope.FreeKey(branch.target.hash(), saga.keyOf(i)), lane, false);
      }
    }
  }

  private void send(RunningSaga saga, Envelope message) {
    outbox.post(message, saga.lane(), false);
  }
}
