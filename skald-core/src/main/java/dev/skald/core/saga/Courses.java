package dev.skald.core.saga;

import dev.skald.api.Action;
import dev.skald.api.Children;
import dev.skald.api.FinalWork;
import dev.skald.api.Plan;
import dev.skald.api.Progress;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.api.StepOptions;
import dev.skald.core.context.TurnContext;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.SagaModel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out all that a saga and its children could do under a plan, whatever objects and services
 * answer. A step's work is known only if its function needs nothing but the input and the id.
 */
record Courses(TurnContext context, SagaStore store) {
  /**
   * A piece of work that some course has.
   *
   * @param label the name of its step, fallback or round
   * @param alone whether it is its step's only piece, so that the label names its call
   * @param target null if it depends on what was answered, and so may be any call
   */
  record Piece(Address saga, String label, boolean alone, @Nullable Target target) {
    boolean mayBeCall() {
      return !(target instanceof OnObject);
    }
  }

  sealed interface Target {}

  record OnObject(String type, String key, String handler) implements Target {}

  record OnService(String service, String action, @Nullable String callName) implements Target {}

  /**
   * Fails if the plan can't read the saga's input, or this node can't run it just now.
   *
   * @param most it looks into no further child once it has this many pieces
   */
  List<Piece> of(SagaRow saga, SagaModel plan, int most) throws Failure {
    byte[] input = store.origin(saga).input();
    return context.user.runFirmly(
        saga.address,
        Planner.stageOf(saga),
        () -> {
          List<Piece> pieces = new ArrayList<>();
          add(saga.address, plan, plan.input().fromStore(input), most, pieces);
          return pieces;
        });
  }

  private void add(Address saga, SagaModel plan, Object input, int most, List<Piece> pieces) {
    for (int index = 0; index < plan.saga().steps().size(); index++) {
      Plan.Entry<Object> step = plan.step(index);
      if (step.kind().waits()) {
        continue;
      }
      boolean alone = step.kind() != Plan.Kind.EACH && !(step.work() instanceof Children);
      List<?> known = workOf(step, plan.input().copy(input), saga.key());
      if (known == null) {
        addTries(new Piece(saga, step.name(), alone, null), step, pieces);
        continue;
      }
      for (Object work : known) {
        if (!(work instanceof Children.Item item)) {
          addTries(new Piece(saga, step.name(), alone, targetOf(work, alone)), step, pieces);
        } else if (pieces.size() < most) {
          SagaModel child = context.catalog.childOf(plan, index);
          String id = plan.saga().childId(saga.key(), step.name(), item.name());
          add(context.catalog.address(child.saga().name(), id), child, item.input(), most, pieces);
        }
      }
    }
  }

  /** A round repeats its step's work. A fallback's depends on why the try before was refused. */
  private static void addTries(Piece first, Plan.Entry<Object> step, List<Piece> pieces) {
    pieces.add(first);
    for (StepOptions.Try<Object> later : step.options().laterTries()) {
      boolean round = later.name().equals(step.name());
      pieces.add(new Piece(first.saga, later.label(), true, round ? first.target : null));
    }
  }

  private static @Nullable List<?> workOf(Plan.Entry<Object> step, Object input, String id) {
    NoResults progress = new NoResults(id);
    try {
      List<?> work = step.work().apply(input, progress);
      return progress.asked ? null : work;
    } catch (Refusal | RuntimeException unknown) {
      return null;
    }
  }

  private Target targetOf(Object work, boolean alone) {
    FinalWork.OnObject<?> addressed = Planner.addressed(work);
    if (addressed != null) {
      Handler handler = context.catalog.handlerOf(addressed.message());
      return new OnObject(handler.owner(), addressed.key(), handler.name());
    }
    Action<?, ?> action = (Action<?, ?>) work;
    ActionModel model = context.catalog.actionOf(action);
    return new OnService(model.service(), model.name(), alone ? null : action.callName());
  }

  /** It remembers being asked, since a function may catch what it throws. */
  private static final class NoResults implements Progress {
    private final String id;
    volatile boolean asked;

    NoResults(String id) {
      this.id = id;
    }

    @Override
    public String id() {
      return id;
    }

    @Override
    public <R> R get(Result<R> result) {
      asked = true;
      throw new Forecaster.NoResultYet();
    }
  }
}
