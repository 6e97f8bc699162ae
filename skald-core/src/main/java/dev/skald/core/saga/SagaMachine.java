package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.core.backup.Restores;
import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.metrics.Counters;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes sagas forward or back. Each entry point records one event and then calls {@link #proceed},
 * which does all that has become possible and saves the saga, within the same batch.
 */
final class SagaMachine {
  private static final Logger LOG = LoggerFactory.getLogger(SagaMachine.class);

  private final TurnContext context;
  private final SagaStore store;
  private final SagaJournal journal;
  private final Planner planner;

  private final Outbox outbox;
  private final Launcher launcher;
  private final Compensator compensator;
  private final DeferredMessages deferred;
  private final Tries tries;
  private final WideStages wide;
  final Family family;
  final SagasInDoubt inDoubt;
  final TornSagas torn;
  final UnusedSignals unusedSignals;

  /** Told when a saga ends, or begins to wait for a signal with results to show. */
  private final Consumer<RunningSaga> tellWaiters;

  SagaMachine(
      TurnContext context,
      SagaStore store,
      Planner planner,
      SagaAdmission admission,
      Outbox outbox,
      CallIntake calls,
      Consumer<RunningSaga> tellWaiters) {
    this.context = context;
    this.store = store;
    this.planner = planner;

    this.outbox = outbox;

    this.tellWaiters = tellWaiters;
    deferred = new DeferredMessages(context, outbox);
    journal = new SagaJournal(context, store, planner);
    tries = new Tries(context, planner);
    torn = new TornSagas(context, store);
    inDoubt = new SagasInDoubt(context, store, planner, torn);
    wide = new WideStages(context);
    unusedSignals = new UnusedSignals(context, store, planner, outbox);
    family = new Family(context, outbox, journal, new ChildWindow());
    launcher = new Launcher(context, store, planner, journal, admission, family, outbox, calls);
    compensator = new Compensator(context, store, journal, family, unusedSignals, outbox, calls);
  }

  void start(
      RunningSaga saga, String sender, SagaStore.Origin origin, @Nullable Object parsedInput) {
    store.begin(saga, origin);
    if (parsedInput != null) {
      SagaReader.keepInput(saga, parsedInput, origin.input().length);
    }
    journal.started(saga, sender, origin.input());
    context.count(Counters.Count.SAGAS_STARTED);
    proceed(saga);
  }

  /** A branch's work has been applied. {@code detail} is what must be kept of it, if anything. */
  void applied(RunningSaga saga, int index, SagaStore.@Nullable Detail detail) {
    Branch branch = saga.branches.get(index);
    if (!branch.state().isUnanswered()) {
      return; // Its undo is already on the way.
    }
    boolean wasDue = catchUp(saga);
    if (branch.state() == Branch.State.APPLIED) {
      proceed(saga); // It is a read whose default fell due first.
      return;
    }
    if (detail != null) {
      store.putDetail(saga, index, detail);
    }
    boolean wasStalled = !branch.stall.isEmpty();
    branch.settle(Branch.State.APPLIED);
    inDoubt.applied(saga, branch);
    journal.branch(
        saga, index, Entry.Verdict.APPLIED, detail == null ? Bytes.EMPTY : detail.result());
    if (saga.status == SagaRow.Status.RUNNING && !wasStalled && !wasDue && !allApplied(saga)) {
      // Nothing else has changed, and looking at every branch for each reply would be quadratic.
      store.branchSettled(saga);
    } else {
      proceed(saga);
    }
  }

  /** A branch's handler or service has refused it, which is final for its key. */
  void refused(RunningSaga saga, int index, String reason) {
    Branch branch = saga.branches.get(index);
    if (branch.state() == Branch.State.PENDING) {
      catchUp(saga);
      if (branch.state() == Branch.State.APPLIED) {
        proceed(saga); // It is a read whose default fell due first.
        return;
      }
    }
    if (branch.state() == Branch.State.PENDING
        && saga.status != SagaRow.Status.COMPENSATING
        && Tries.takeRefusal(branch, reason)) {
      journal.branch(saga, index, Entry.Verdict.REFUSED, reason.getBytes(UTF_8));
      tryNext(saga);
      proceed(saga);
    } else {
      notApplied(saga, index, reason);
    }
  }

  /** Follows each refusal with its step's next try, or with the rest before that. */
  private void tryNext(RunningSaga saga) {
    store.redate(
        saga); // A try begins a new phase, which would hide the date of any wait beside it.
    SagaModel model = planner.planOf(saga);
    saga.stall = "";
    if (model == null) {
      stall(saga, Planner.lacking(saga));
      return;
    }
    for (int i = 0; i < saga.branches.size() && saga.status != SagaRow.Status.COMPENSATING; i++) {
      Branch branch = saga.branches.get(i);
      try {
        Tries.Next next = Tries.canAdvance(branch) ? tries.advance(saga, model, branch) : null;
        if (next != null && saga.hasPagesLeft() && i < requireNonNull(saga.pages).first()) {
          // Pages take all the last places, so a try beside them takes that of the refused one.
          launcher.freeForReuse(saga, i);
          launcher.launchInPlace(saga, model, i, next.piece(), next.number());
        } else if (next != null) {
          launcher.launch(saga, model, List.of(next.piece()), next.number());
        }
      } catch (Failure failure) {
        planFailed(saga, planner.workName(saga, branch), failure);
      }
    }
  }

  /** A branch has had no effect, and no other try may take its place. */
  void notApplied(RunningSaga saga, int index, String reason) {
    Branch branch = saga.branches.get(index);
    if (!branch.state().isUnanswered()) {
      return;
    }
    if (saga.status == SagaRow.Status.FINISHING) {
      tryAgainLater(saga, index, Branch.State.TO_RESEND, "", reason);
    } else {
      branch.settle(Branch.State.CLOSED);
      journal.branch(saga, index, Entry.Verdict.REFUSED, reason.getBytes(UTF_8));
      decideToUndo(saga, planner.workName(saga, branch), reason);
    }
    proceed(saga);
  }

  /** A step has come back unhandled, because it needs another build or awaits a held schedule. */
  void deferred(RunningSaga saga, int index, SagaStore.Detail step, String reason) {
    if (saga.branches.get(index).state() == Branch.State.PENDING) {
      store.putDetail(saga, index, step);
      tryAgainLater(saga, index, Branch.State.TO_RESEND, "", reason);
      if (context.restores.holdsSchedulesOfSteps(saga.epoch, context.now())) {
        awaitUpgrade(saga, index, context.now() + Restores.GRACE_MILLIS); // So it outlasts that.
      } else if (context.agreement().isDeploying(saga.branches.get(index).part(step.name()))) {
        awaitUpgrade(saga, index, saga.branches.get(index).time);
      }
      proceed(saga);
    }
  }

  /**
   * A branch waits for a build that is being rolled out, which must undo no saga. So its time
   * limit, and the deadlines of the saga and its ancestors, begin anew at its next attempt.
   */
  void awaitUpgrade(RunningSaga saga, int index, long nextAttempt) {
    if (saga.status != SagaRow.Status.RUNNING) {
      return;
    }
    Branch branch = saga.branches.get(index);
    SagaModel model = planner.planOf(saga);
    if (branch.attempt != null && model != null) {
      long limit = model.step(branch.step).options().limit().toMillis();
      // How long the old limit was is not stored, so one that the build has removed is lifted.
      branch.attempt =
          limit == 0 ? branch.attempt.unlimited() : branch.attempt.postponedTo(nextAttempt + limit);
    }
    restartDeadlines(saga, nextAttempt);
  }

  private void restartDeadlines(RunningSaga saga, long nextAttempt) {
    if (saga.status != SagaRow.Status.RUNNING) {
      return;
    }
    saga.restartDeadline(nextAttempt);
    byte[] time = new Output(Long.BYTES).i64(nextAttempt).toBytes();
    family.report(saga, Envelope.ChildReport.News.AWAITS_UPGRADE, time);
  }

  /** A call that was tried is known not to have been made, so it can be dropped after all. */
  void unsent(RunningSaga saga, int index, long ticket) {
    Branch branch = saga.branches.get(index);
    if (branch.state().isUnanswered()) {
      branch.time = ticket;
      branch.become(Branch.State.PENDING);
      proceed(saga);
    }
  }

  /** A call has been listed for that reason, or is no longer listed if that is empty. */
  void callStalled(RunningSaga saga, int index, String reason) {
    saga.branches.get(index).stall = reason;
    if (FinalPages.canTurn(context.rows, saga)) {
      goForward(saga);
    }
    save(saga);
  }

  void undone(RunningSaga saga, int index) {
    Branch branch = saga.branches.get(index);
    if (!branch.state().awaitsUndo()) {
      return; // An undo that was sent again is answered again.
    }
    boolean wasSound = branch.failures == 0 && branch.stall.isEmpty();
    branch.settle(Branch.State.CLOSED);
    journal.branch(saga, index, Entry.Verdict.UNDONE, Bytes.EMPTY);
    if (branch.kind == Branch.Kind.OBJECT) {
      long millis = Math.max(0, context.now() - saga.phaseAt); // Clocks can step back.
      context.afterEventualCommit(() -> context.observer.undone(branch.target.type(), millis));
    }
    if (wasSound && saga.hasOpenBranchBeside(branch)) {
      store.branchSettled(saga); // As for steps, only the last reply of a stage changes more.
    } else {
      proceed(saga);
    }
  }

  void undoFailed(RunningSaga saga, int index, String reason) {
    if (saga.branches.get(index).state().awaitsUndo()) {
      tryAgainLater(saga, index, Branch.State.TO_UNDO_AGAIN, "undo of ", reason);
      save(saga);
    }
  }

  private void tryAgainLater(
      RunningSaga saga, int index, Branch.State state, String what, String reason) {
    Branch branch = saga.branches.get(index);
    if (branch.failures++ == 0) {
      journal.branch(
          saga,
          index,
          Entry.Verdict.FAILED,
          (what.isEmpty() ? reason : "undo: " + reason).getBytes(UTF_8));
    }
    branch.become(state);
    branch.time = context.time.retryTime(branch.failures);
    // Only one reason is shown, and thousands of branches could not each keep theirs.
    saga.branches.stream()
        .filter(other -> other.kind == Branch.Kind.OBJECT)
        .forEach(other -> other.stall = "");
    branch.stall = what + planner.tryName(saga, branch) + " on " + branch.target + ": " + reason;
  }

  void signal(RunningSaga saga, SagaRow.Signal signal, byte[] value, String sender) {
    store.putSignal(saga, signal, value);
    journal.signalled(saga, sender, signal.name(), value);
    for (Branch branch : saga.branches) {
      if (branch.step == signal.step()) {
        journal.waited(saga, branch);
        saga.endWait(branch, context.now());
      }
    }
    proceed(saga);
  }

  void passOver(RunningSaga saga, String signal, byte[] value, String sender, String why) {
    journal.passedOver(saga, sender, signal, value, why);
    store.saveProgress(saga);
  }

  void cancel(RunningSaga saga, String sender) {
    decideToUndo(saga, "", sender.isEmpty() ? "it was cancelled" : "it was cancelled by " + sender);
    proceed(saga);
  }

  /** Goes on from what {@link FamilyInbox} has recorded of one of a branch's children. */
  void childReported(RunningSaga saga, int index) {
    catchUp(saga);
    boolean doomed =
        saga.status == SagaRow.Status.COMPENSATING
            && saga.branches.get(index).state() == Branch.State.PENDING;
    if (!doomed) {
      family.advance(saga, index);
    }
    proceed(saga);
  }

  void finishWithParent(RunningSaga saga) {
    if (saga.status == SagaRow.Status.PREPARED) {
      decideToFinish(saga);
    }
    proceed(saga);
  }

  void undoWithParent(RunningSaga saga) {
    if (saga.status == SagaRow.Status.RUNNING || saga.status == SagaRow.Status.PREPARED) {
      turnBack(saga, "", "its parent was undone");
    }
    proceed(saga);
  }

  /** Whether it is going forward, and its timer is due. That may be behind many others. */
  boolean isDue(RunningSaga saga) {
    return saga.wakeAt != 0
        && saga.wakeAt <= context.passed()
        && (saga.status == SagaRow.Status.RUNNING || saga.status == SagaRow.Status.FINISHING)
        && !saga.isHeld();
  }

  /** What fell due before an event counts before it. If this gives true, the saga must proceed. */
  private boolean catchUp(RunningSaga saga) {
    boolean due = saga.status == SagaRow.Status.RUNNING && isDue(saga);
    if (due) {
      expire(saga);
      if (saga.status == SagaRow.Status.RUNNING) {
        tryNext(saga);
      }
    }
    return due;
  }

  /** Ends the rests and waits that are due, which begins the deadline anew, before judging that. */
  private void expire(RunningSaga saga) {
    store.redate(saga);
    tries.endDueRests(saga);
    boolean awaitsOperator =
        inDoubt.stopsTime(saga)
            || (context.restores.doubts(saga.epoch) && family.hasHeldUpChild(saga));
    long earliest =
        context.restores.earliestDeadline(
            saga.epoch, saga.startedAt, awaitsOperator, context.now());
    if (earliest != 0) {
      saga.postponeTo(earliest);
    }
    for (int i = 0; i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.limitAt() <= context.passed() && branch.awaitsReadWithDefault()) {
        compensator.abandon(
            saga, i, Branch.State.APPLIED, "its time has passed, so it takes its default");
      } else if (branch.limitAt() <= context.passed()) {
        decideToUndo(
            saga,
            planner.workName(saga, branch),
            "its step " + planner.tryName(saga, branch) + " did not end within its time limit");
      }
    }
    for (int i = saga.branches.size() - 1; i >= 0; i--) {
      Branch branch = saga.branches.get(i);
      boolean due = branch.isWait() && branch.timed() && branch.time <= context.passed();
      if (due && branch.kind == Branch.Kind.OPTIONAL_SIGNAL) {
        stopWaiting(saga, i);
      } else if (due) {
        decideToUndo(saga, planner.workName(saga, branch), "its signal did not come in time");
      }
    }
    if (saga.status == SagaRow.Status.RUNNING && saga.deadline() <= context.passed()) {
      reachDeadline(saga);
    }
  }

  /**
   * A child's deadline is only a forecast of its root's, which may have moved, so the root alone
   * undoes a tree for time. A parent that a restore has left in doubt waits for a child that was
   * held up, whose call may be listed, until that child has had its time and is no longer held up.
   */
  private void reachDeadline(RunningSaga saga) {
    if (saga.parent == null) {
      decideToUndo(
          saga,
          currentStep(saga),
          "it was not decided within " + saga.terms.deadlineMillis() + " ms");
    } else {
      long age = Math.max(0, context.now() - saga.startedAt);
      saga.restartDeadline(context.now() + age); // So that it wakes ever more rarely.
      if (saga.parent.saidHeldUp() && context.restores.doubts(saga.epoch)) {
        family.reportIfResumed(saga);
      }
    }
  }

  /** Acts on whatever is due, or on every retry if an operator has asked for that. */
  void wake(RunningSaga saga, boolean retryNow) {
    if (saga.status == SagaRow.Status.COMPENSATING) {
      saga.stall = ""; // Only a stuck timer stalls such a saga as a whole.
    }
    expire(saga);
    int resentBytes = 0;
    for (int i = saga.branches.size() - 1; i >= 0; i--) {
      Branch branch = saga.branches.get(i);
      boolean due = branch.timed() && branch.time <= context.passed();
      if (branch.state() == Branch.State.TO_UNDO_AGAIN && (due || retryNow)) {
        compensator.sendUndo(saga, i);
      } else if (branch.state() == Branch.State.TO_RESEND && (due || retryNow)) {
        if (resentBytes < Planner.MAX_MESSAGE_BYTES) {
          resentBytes += launcher.resend(saga, i);
        } else {
          branch.time = context.now() + 1; // Many pages' stragglers need many turns.
        }
      }
    }
    if (saga.status != SagaRow.Status.COMPENSATING && !allApplied(saga)) {
      // Even with no refusal, this shows whether it lacks the plan that it will need.
      tryNext(saga);
    }
    proceed(saga);
  }

  /** Lists a saga whose timer has run and not moved, and tries it again later. */
  void putOffStuckTimer(RunningSaga saga) {
    LOG.error(
        "A timer of a saga of {} did not move, which is a bug in Skald; please report it.",
        saga.address.type());
    stall(saga, "its timer has run and is still due, which is a bug in Skald");
    store.saveUntilRetry(saga);
  }

  private void stopWaiting(RunningSaga saga, int index) {
    if (saga.status != SagaRow.Status.COMPENSATING) {
      saga.endWait(saga.branches.get(index), context.now());
      journal.branch(
          saga, index, Entry.Verdict.DROPPED, "its signal did not come in time".getBytes(UTF_8));
    }
  }

  String currentStep(RunningSaga saga) {
    return saga.branches.stream()
        .filter(
            branch ->
                branch.state() != Branch.State.APPLIED && branch.state() != Branch.State.CLOSED)
        .findFirst()
        .map(branch -> planner.workName(saga, branch))
        .orElse("");
  }

  /** The one decision against finishing. It loses to any earlier decision. */
  void decideToUndo(RunningSaga saga, String step, String reason) {
    if (saga.status == SagaRow.Status.RUNNING) {
      turnBack(saga, step, reason);
      family.reportRefusal(saga);
    }
  }

  private void turnBack(RunningSaga saga, String step, String reason) {
    saga.become(SagaRow.Status.COMPENSATING);
    store.putReason(saga, step, reason);
    saga.stall = "";
    saga.phaseAt = context.now();
    journal.decidedToUndo(saga);
    inDoubt.turnedBack(saga);
  }

  private void decideToFinish(RunningSaga saga) {
    saga.become(SagaRow.Status.FINISHING);
    journal.decidedToFinish(saga);
    launcher.freeKeys(saga, 0); // They will never be undone, so their objects may now be deleted.
    family.finishAll(saga);
  }

  private void proceed(RunningSaga saga) {
    if (saga.status != SagaRow.Status.COMPENSATING) {
      goForward(saga);
    }
    if (saga.status == SagaRow.Status.COMPENSATING && compensator.goBack(saga)) {
      launcher.freeKeys(saga, 0);
      end(saga, SagaRow.Status.COMPENSATED, SagaResult.NONE);
    }
    save(saga);
  }

  void save(RunningSaga saga) {
    family.reportIfHeldUp(saga, saga.retryAt != 0 && !inDoubt.whyWaiting(saga).isEmpty());
    store.save(saga);
  }

  private void goForward(RunningSaga saga) {
    SagaModel launched = null;
    while (!saga.ended() && (allApplied(saga) || FinalPages.canTurn(context.rows, saga))) {
      SagaModel model = planner.planOf(saga);
      if (model == null) {
        stall(saga, Planner.lacking(saga));
        return;
      }
      if (saga.status == SagaRow.Status.PREPARED) {
        saga.stall = "";
        return;
      }
      inDoubt.holdAnyDecision(saga, model);
      if (!inDoubt.whyWaiting(saga).isEmpty()) {
        saga.stall = "";
        // Between final stages it has a timer, which must not be due again at once.
        saga.retryAt = context.time.after(SagasInDoubt.RECHECK_MILLIS);
        return;
      }
      try {
        if (saga.stages == 0) {
          inDoubt.begin(saga, model);
        }
        if (mustDecide(saga, model)) {
          decideOrPrepare(saga, model);
        } else if (saga.hasPagesLeft()) {
          turnPage(saga, model);
          launched = model;
          if (saga.branches.stream().anyMatch(Tries::canAdvance)) {
            continue; // The stall is that of a step beside the pages.
          }
        } else if (saga.stages == model.stages()) {
          SagaResult result = resultToKeep(saga, model);
          launcher.freeKeys(
              saga, saga.status == SagaRow.Status.FINISHING ? model.saga().firstFinalStage() : 0);
          saga.stall = "";
          saga.failures = 0;
          end(saga, SagaRow.Status.COMPLETED, result);
        } else if (beginStage(saga, model)) {
          launched = model;
        } else {
          saga.stall = "";
          return;
        }
        saga.stall = "";
        saga.failures = 0;
      } catch (Failure failure) {
        planFailed(saga, Planner.nextStep(saga, model), failure);
        return;
      }
    }
    if (launched != null && !launched.saga().published().isEmpty() && saga.awaitedStep() >= 0) {
      tellWaiters.accept(saga);
    }
  }

  /**
   * A saga that has decided can't be undone for the size of its result, so it ends without it, and
   * its clients and its callback are told that.
   */
  private SagaResult resultToKeep(RunningSaga saga, SagaModel model) throws Failure {
    try {
      return planner.result(saga, model);
    } catch (Failure failure) {
      if (failure.code() != ResultCode.TOO_LARGE || saga.status != SagaRow.Status.FINISHING) {
        throw failure;
      }
      store.putReason(saga, "", failure.reason());
      return SagaResult.NONE;
    }
  }

  private void turnPage(RunningSaga saga, SagaModel model) {
    int first = requireNonNull(saga.pages).first();
    for (int i = first; i < saga.branches.size(); i++) {
      if (saga.branches.get(i).isSettled()) {
        launcher.freeForReuse(saga, i);
      }
    }
    List<Planner.Piece> page = FinalPages.turn(context.rows, saga);
    int placed = 0;
    for (int i = first; i < saga.branches.size() && placed < page.size(); i++) {
      if (saga.branches.get(i).isSettled()) {
        launcher.launchInPlace(saga, model, i, page.get(placed++), 0);
      }
    }
    launcher.launch(saga, model, page.subList(placed, page.size()), 0);
  }

  /** Gives false if the stage needs more turns to be stored. */
  private boolean beginStage(RunningSaga saga, SagaModel model) throws Failure {
    WideStages.Draft draft = wide.resume(saga);
    if (draft == null) {
      List<Planner.Piece> pieces = planner.nextStage(saga, model);
      if (!WideStages.isWide(saga, pieces)) {
        saga.stages++;
        launcher.launch(saga, model, pieces, 0);
        return true;
      }
      draft = wide.draft(saga, model, pieces);
    }
    if (!wide.store(saga, draft)) {
      return false;
    }
    saga.stages++;
    launcher.launch(saga, model, draft.beside, 0);
    launcher.launch(saga, model, FinalPages.begin(context.rows, saga, draft.pages), 0);
    return true;
  }

  private void planFailed(RunningSaga saga, String step, Failure failure) {
    if (failure.code() == ResultCode.REFUSED && saga.status == SagaRow.Status.FINISHING) {
      stall(
          saga, "its plan refused " + step + " after its point of no return: " + failure.reason());
    } else if (failure.code() == ResultCode.REFUSED) {
      decideToUndo(saga, step, failure.reason());
    } else if (failure.needsAnotherBuild()) {
      stall(saga, failure.reason());
      if (context.agreement().isDeploying()) {
        restartDeadlines(saga, saga.retryAt);
      }
    } else {
      stall(saga, "its plan failed: " + failure.reason());
      decideToUndo(saga, "", saga.stall);
    }
  }

  /** A saga on its own that has no final steps just ends. */
  private static boolean mustDecide(RunningSaga saga, SagaModel model) {
    return saga.status == SagaRow.Status.RUNNING
        && (saga.stages == model.saga().firstFinalStage()
            || (saga.isInTree() && saga.stages == model.stages()));
  }

  /**
   * Fails if the saga could not finish. Only a root decides, and a child leaves it to its parent.
   */
  private void decideOrPrepare(RunningSaga saga, SagaModel model) throws Failure {
    if (saga.stages == model.saga().firstFinalStage()) {
      String obstacle = planner.whyNotFinish(saga, model);
      if (obstacle != null) {
        throw new Failure(ResultCode.TOO_LARGE, obstacle);
      }
    } else {
      planner.result(saga, model);
    }
    if (saga.parent == null) {
      decideToFinish(saga);
    } else {
      byte[] result = planner.resultFor(saga.parent, saga, model);
      saga.become(SagaRow.Status.PREPARED);
      family.report(saga, Envelope.ChildReport.News.PREPARED, result);
    }
  }

  private void stall(RunningSaga saga, String reason) {
    saga.stall = reason;
    saga.retryAt = context.time.retryTime(++saga.failures);
  }

  private void end(RunningSaga saga, SagaRow.Status status, SagaResult result) {
    boolean completed = status == SagaRow.Status.COMPLETED;
    saga.become(status);
    journal.ended(saga, result);
    inDoubt.ended(saga);
    unusedSignals.ended(saga);
    new LateEvents(context).ended(saga);
    ReplyTo replyTo = saga.hasCallback ? store.origin(saga).replyTo() : null;
    if (replyTo != null) {
      outbox.post(callbackOf(saga, result, replyTo));
    }
    deferred.sendAgain(saga);
    family.ended(saga);
    store.retire(saga, result);
    context.count(completed ? Counters.Count.SAGAS_COMPLETED : Counters.Count.SAGAS_COMPENSATED);
    context.span(saga.trace, saga.address.type(), saga.address, status.label, saga.startedAt);
    tellWaiters.accept(saga);
  }

  private static Envelope.Event callbackOf(RunningSaga saga, SagaResult result, ReplyTo replyTo) {
    if (saga.status == SagaRow.Status.COMPENSATED) {
      return replyTo.refused(saga.address, saga.reason);
    }
    return saga.reason.isEmpty()
        ? replyTo.done(saga.address, result.isEmpty() ? Stored.ofNull() : result.stored())
        : replyTo.withoutResult(saga.address, saga.reason);
  }

  private static boolean allApplied(RunningSaga saga) {
    return saga.allAppliedFrom(0);
  }
}
