package dev.skald.core.saga;

import dev.skald.api.Children;
import dev.skald.api.Plan;
import dev.skald.api.StepOptions;
import dev.skald.core.backup.Restores;
import dev.skald.core.call.Call;
import dev.skald.core.context.TurnContext;
import dev.skald.core.identity.CallKey;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a saga that {@link Restores} doubts against every course that the lost cluster could have
 * taken with it. It goes by what is stored and what plans declare, and runs none of their
 * functions. See journal/work-in-doubt.md.
 *
 * <ul>
 *   <li>If it has dealt with the outside, it waits before it decides to complete: the lost cluster
 *       may have undone it, and given the money back.
 *   <li>If it may have had another version of its plan, all its calls wait for an operator.
 *   <li>If a step is applied before its last try, the saga waits: a later try may stand too.
 *   <li>Any saga may have ended otherwise, which nothing here can show. So each that ends is listed
 *       with the keys of every course.
 * </ul>
 */
final class SagasInDoubt {
  /** A saga that waits is woken by the dismissal, so it need seldom look for itself. */
  static final long RECHECK_MILLIS = 300_000;

  private static final String COMPARE =
      ": once it has ended, see that just the calls which stand here are in effect at their services, and dismiss this";

  private static final String MAY_BE_UNDONE =
      "it is ready to complete, but may have been undone in what was lost: if its calls and its children's are still in effect at their services, dismiss this, and otherwise cancel it";

  private final TurnContext context;
  private final SagaStore store;
  private final Planner planner;
  private final TornSagas torn;

  /**
   * The saga whose decision an operator is allowing in this turn. That is not stored, so a saga
   * that can't decide at once is listed again.
   */
  private @Nullable Address allowed;

  SagasInDoubt(TurnContext context, SagaStore store, Planner planner, TornSagas torn) {
    this.context = context;
    this.store = store;
    this.planner = planner;
    this.torn = torn;
  }

  /** Call it before a saga's first step. A child's plan is its parent's choice. */
  void begin(RunningSaga saga, SagaModel plan) throws Failure {
    torn.requireNamed();
    if (!applies(saga)
        || !context.restores.keepsNames(saga.epoch)
        || saga.parent != null
        || context.catalog.plansOf(plan.saga().name()).size() == 1) {
      return;
    }
    saga.epoch = Restores.RENAMED;
    saga.recordedStatus = null; // Only a whole record has the epoch.
  }

  private boolean applies(RunningSaga saga) {
    return context.restores.doubts(saga.epoch) && !context.catalog.services().isEmpty();
  }

  /** Call it when a branch has been applied. */
  void applied(RunningSaga saga, Branch branch) {
    if (!hasLaterTries(branch) || saga.status == SagaRow.Status.COMPENSATING || !applies(saga)) {
      return;
    }
    SagaModel plan = planner.planOf(saga);
    PossibleCalls later = new PossibleCalls(context.names, saga.address, true);
    if (plan != null) {
      List<StepOptions.Try<Object>> tries = plan.step(branch.step).options().laterTries();
      int number = branch.tryNumber();
      String name = number == 0 ? plan.step(branch.step).name() : tries.get(number - 1).name();
      for (StepOptions.Try<Object> next : tries.subList(number, tries.size())) {
        if (branch.kind == Branch.Kind.CALL || !next.name().equals(name)) {
          later.addTry(next.label());
        }
      }
    }
    if (plan == null || !later.isEmpty()) {
      String reason =
          planner.tryName(saga, branch)
              + " was applied, but a later try may have been made before the restore:"
              + " reverse any that is in effect at its service, and dismiss this to let the saga go on";
      Reconciliation.ofTries(branch.step)
          .list(context.stalledWork, saga.address, reason, later.toJson());
    }
  }

  private static boolean hasLaterTries(Branch branch) {
    return branch.attempt != null && !branch.attempt.last();
  }

  /**
   * Call it before a saga goes on to its next stage. Only a root decides, so it waits for its whole
   * tree. A signal counts too, since it may have brought a payment that an undo gave back.
   */
  void holdAnyDecision(RunningSaga saga, SagaModel plan) {
    if (context.restores.holdsDecision(saga.epoch, saga.startedAt)
        && !context.catalog.services().isEmpty()
        && saga.parent == null
        && saga.status == SagaRow.Status.RUNNING
        && (saga.stages == plan.saga().firstFinalStage() || saga.stages == plan.stages())
        && saga.branches.stream()
            .anyMatch(branch -> branch.kind != Branch.Kind.OBJECT && !branch.onlyReads)
        && !saga.address.equals(allowed)
        && decisionOf(saga) == null) {
      PossibleCalls calls = madeBy(saga, true);
      if (saga.hasChildren) {
        calls.leaveIncomplete();
      }
      Reconciliation.DECISION.list(
          context.stalledWork, saga.address, MAY_BE_UNDONE, calls.toJson());
    }
  }

  /** Wakes a saga that had waited, once an operator has dismissed its entry with that id. */
  void afterDismissal(RunningSaga saga, String id, Runnable wake) {
    allowed = id.equals(Reconciliation.DECISION.id()) ? saga.address : null;
    try {
      wake.run();
    } finally {
      allowed = null;
    }
  }

  /** Call it when a saga decides to undo itself. */
  void turnedBack(RunningSaga saga) {
    if (predatesLoss(saga)) {
      Reconciliation.DECISION.clear(context.stalledWork, saga.address);
    }
  }

  private StalledWork.@Nullable Item decisionOf(RunningSaga saga) {
    return predatesLoss(saga)
        ? Reconciliation.DECISION.find(context.stalledWork, saga.address)
        : null;
  }

  /** This stays true once the loss is forgotten, when the saga may still be listed. */
  private boolean predatesLoss(RunningSaga saga) {
    return saga.epoch < context.restores.latest();
  }

  /** Whether a saga waits for an operator, or for a client's repeat, and so must not time out. */
  boolean stopsTime(RunningSaga saga) {
    Restores restores = context.restores;
    if (!restores.doubts(saga.epoch)) {
      return predatesLoss(saga) && (decisionOf(saga) != null || hasHeldCall(saga));
    }
    return (restores.recovering() && restores.holds(saga.epoch))
        || saga.waitsForListedCall()
        || !whyWaiting(saga).isEmpty();
  }

  private boolean hasHeldCall(RunningSaga saga) {
    if (!saga.waitsForListedCall()) {
      return false;
    }
    return context
        .rows
        .keys(StalledWork.prefix(saga.address, StalledWork.Kind.CALL), Planner.MAX_CALLS)
        .stream()
        .anyMatch(key -> Call.awaitsRelease(context.rows.require(key, StalledWork.Item::read)));
  }

  /** Call it when an operator has resolved one of a saga's calls. */
  void resolved(RunningSaga saga) {
    if (saga.status == SagaRow.Status.RUNNING && stopsTime(saga)) {
      giveTimeToCatchUp(saga, context.now());
      store.save(saga);
    }
  }

  /** A wait may end just before the time to which the saga's deadline was last put off. */
  static void giveTimeToCatchUp(RunningSaga saga, long now) {
    saga.postponeTo(now + Restores.GRACE_MILLIS);
  }

  /** Why a saga may go no further until an operator says so, or empty. */
  String whyWaiting(RunningSaga saga) {
    StalledWork.Item hold = holdOn(saga);
    return hold == null ? "" : hold.reason();
  }

  /** The entry that an operator must dismiss before the saga may go on, if any. */
  StalledWork.@Nullable Item holdOn(RunningSaga saga) {
    if (!context.restores.ever() || saga.status == SagaRow.Status.COMPENSATING) {
      return null;
    } else if (saga.stages == 0) {
      return torn.holdOn(saga);
    }
    for (Branch branch : saga.branches) {
      StalledWork.Item item =
          hasLaterTries(branch) && branch.state() == Branch.State.APPLIED
              ? Reconciliation.ofTries(branch.step).find(context.stalledWork, saga.address)
              : null;
      if (item != null) {
        return item;
      }
    }
    return decisionOf(saga);
  }

  /** Call it when a saga has ended, while it still has its input and its branches. */
  void ended(RunningSaga saga) {
    if (!context.restores.ever()) {
      return;
    }
    StalledWork.Item late = Reconciliation.LATE_REPEAT.find(context.stalledWork, saga.address);
    byte[] calls = late != null || applies(saga) ? callsOf(saga).toJson() : Bytes.EMPTY;
    if (late != null) {
      Reconciliation.LATE_REPEAT.list(context.stalledWork, saga.address, late.reason(), calls);
    }
    if (applies(saga) && calls.length > 0) {
      String reason = "it may have taken another course before the restore" + COMPARE;
      Reconciliation.ENDED_SAGA.list(context.stalledWork, saga.address, reason, calls);
    }
  }

  /** The saga is past taking {@code what}, which may be a repeat of one that came in time. */
  void cameTooLate(SagaRow saga, String what) {
    if (!context.restores.recovering()) {
      return;
    }
    StalledWork.Item end = Reconciliation.ENDED_SAGA.find(context.stalledWork, saga.address);
    byte[] calls =
        end != null
            ? end.work()
            : saga instanceof RunningSaga running && applies(running)
                ? callsOf(running).toJson()
                : Bytes.EMPTY;
    if (calls.length > 0) {
      String reason = what + " came too late, but may have been taken before the restore" + COMPARE;
      Reconciliation.LATE_REPEAT.list(context.stalledWork, saga.address, reason, calls);
    }
  }

  /** As JSON, the calls of every plan, if the saga's own may have had other keys. Or no bytes. */
  byte[] otherKeys(RunningSaga saga) {
    return context.restores.keepsNames(saga.epoch) ? Bytes.EMPTY : callsOf(saga).toJson();
  }

  private PossibleCalls madeBy(RunningSaga saga, boolean settled) {
    PossibleCalls calls = new PossibleCalls(context.names, saga.address, settled);
    for (int i = 0; i < saga.branches.size() && !calls.isFull(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.kind == Branch.Kind.CALL && branch.hasDetail) {
        addMade(saga, branch, store.detail(saga, i), calls);
      }
    }
    FinalPages.applied(saga, page -> FinalPages.stored(context.rows, saga, page))
        .filter(done -> done.branch().kind == Branch.Kind.CALL)
        .takeWhile(unused -> !calls.isFull())
        .forEach(done -> addMade(saga, done.branch(), done.detail(context.rows, saga), calls));
    return calls;
  }

  private PossibleCalls callsOf(RunningSaga saga) {
    PossibleCalls calls = madeBy(saga, saga.ended());
    SagaModel own = planner.planOf(saga);
    if (own == null) {
      calls.leaveIncomplete();
    }
    for (SagaModel plan : context.catalog.plansOf(saga.address.type())) {
      for (Plan.Entry<?> step : plan.saga().steps()) {
        if (!(step.work() instanceof Children) || saga.status == SagaRow.Status.COMPENSATED) {
          calls.addStep(plan.saga(), step);
        } else if (step.kind() == Plan.Kind.CHILDREN || !plan.equals(own)) {
          // The children that it has here list themselves, but it may have had others.
          calls.leaveIncomplete();
        }
      }
    }
    return calls;
  }

  private void addMade(
      RunningSaga saga, Branch branch, SagaStore.@Nullable Detail detail, PossibleCalls calls) {
    if (detail != null
        && detail.callKey() != null
        && detail.callKey().status() != CallKey.Status.ONLY_READS) {
      calls.addMade(
          planner.tryName(saga, branch), detail.callKey(), branch.state() == Branch.State.APPLIED);
    }
  }
}
