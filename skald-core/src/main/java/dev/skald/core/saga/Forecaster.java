package dev.skald.core.saga;

import dev.skald.api.Action;
import dev.skald.api.Children;
import dev.skald.api.FinalWork;
import dev.skald.api.Plan;
import dev.skald.api.Progress;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.core.context.TurnContext;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.SagaModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs a plan ahead of time, to tell {@link SagaAdmission} what a new saga will need. */
final class Forecaster {
  /** Where a step is likely to go, if that is known. */
  interface Guess {
    @Nullable Branch of(SagaModel model, int step);
  }

  /**
   * A piece of work to come, and the least of the time limits that it will be under.
   *
   * @param action null unless the work is known to be a call to that action
   */
  record Need(Branch work, @Nullable String action, long limitMillis) {}

  private final TurnContext context;
  private final Catalog catalog;

  Forecaster(TurnContext context) {
    this.context = context;
    catalog = context.catalog;
  }

  /**
   * Looks ahead at the objects and services that a new saga will need, up to its first wait for a
   * signal. {@code unknown} gives a guess, or null, for a step that needs an earlier one's result.
   * Nothing that goes wrong here counts: it will go wrong again when its step's time comes.
   */
  List<Need> forecast(RunningSaga saga, SagaModel model, Object input, Guess unknown) {
    List<Need> needs = new ArrayList<>();
    long deadline = model.terms().deadlineMillis();
    UserCode.Code<List<Need>> lookAhead =
        () -> {
          addNeeds(model, input, saga.address.key(), deadline, unknown, needs);
          return needs;
        };
    try {
      return context.user.runFirmly(saga.address, Planner.stageOf(saga), lookAhead);
    } catch (Failure endsHere) {
      return needs;
    }
  }

  /** A step's first child stands for the rest. */
  private void addNeeds(
      SagaModel model, Object input, String id, long outerLimit, Guess unknown, List<Need> needs)
      throws Refusal {
    Progress nothingYet = new NothingDone(id);
    for (int step = 0; step < model.saga().steps().size(); step++) {
      Plan.Entry<Object> entry = model.step(step);
      if (entry.kind().waits()) {
        break;
      }
      if (entry.options().byDefault().isPresent()) {
        continue; // The saga can do without that service.
      }
      long own = entry.options().limit().toMillis();
      long limit = own == 0 ? outerLimit : Math.min(own, outerLimit);
      try {
        for (Object work : entry.work().apply(model.input().copy(input), nothingYet)) {
          if (work instanceof Children.Item first) {
            String childId = model.saga().childId(id, entry.name(), first.name());
            addNeeds(catalog.childOf(model, step), first.input(), childId, limit, unknown, needs);
            break;
          }
          needs.add(needFor(step, entry.stage(), work, limit));
        }
      } catch (RuntimeException notYetKnown) {
        Optional.ofNullable(unknown.of(model, step))
            .filter(usual -> usual.kind != Branch.Kind.CHILDREN)
            .ifPresent(usual -> needs.add(new Need(usual, null, limit)));
      }
    }
  }

  private Need needFor(int step, int stage, Object work, long limit) {
    FinalWork.OnObject<?> addressed = Planner.addressed(work);
    if (addressed != null) {
      String type = catalog.handlerOf(addressed.message()).owner();
      Address target = catalog.address(type, addressed.key());
      return new Need(new Branch(step, stage, Branch.Kind.OBJECT, target), null, limit);
    }
    ActionModel action = catalog.actionOf((Action<?, ?>) work);
    Address service = new Address(action.service(), "");
    return new Need(new Branch(step, stage, Branch.Kind.CALL, service), action.name(), limit);
  }

  /** The progress of a saga that has not begun. */
  private record NothingDone(String id) implements Progress {
    @Override
    public <R> R get(Result<R> result) {
      throw new NoResultYet();
    }
  }

  /** It has no stack trace, since it is thrown for each start while the cluster is overloaded. */
  private static final class NoResultYet extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoResultYet() {
      super("the saga has not started", null, false, false);
    }
  }
}
