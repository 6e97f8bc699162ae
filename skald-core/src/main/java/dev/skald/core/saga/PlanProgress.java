package dev.skald.core.saga;

import dev.skald.api.Action;
import dev.skald.api.FinalWork;
import dev.skald.api.Plan;
import dev.skald.api.Planned;
import dev.skald.api.Progress;
import dev.skald.api.Result;
import dev.skald.core.context.TurnContext;
import dev.skald.core.port.DamagedException;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.json.Codec;
import dev.skald.model.value.NoResult;
import dev.skald.model.value.UnreadableException;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads earlier steps' results from their rows, as a plan's function asks for them. */
final class PlanProgress implements Progress {
  private final SagaReader reader;
  private final RunningSaga saga;
  private final SagaModel model;

  /** How many stages' results may be read. */
  private final int stages;

  /** Leads to those read before it. A race between a function's threads only costs a decoding. */
  private volatile @Nullable StepResults lastRead;

  /** A bit for each step that is known to have no results. A race only costs another look. */
  private BigInteger resultless = BigInteger.ZERO;

  /** Those of them whose functions no longer show whether they should have, and the last's name. */
  private BigInteger doubted = BigInteger.ZERO;

  private volatile @Nullable String doubtedStep;

  /** What such a step's result reads as. */
  private @Nullable Object standIn;

  /** Some of a plan's code. */
  interface Use<T> {
    T of(PlanProgress done) throws Failure;
  }

  PlanProgress(SagaReader reader, RunningSaga saga, SagaModel model) {
    this(reader, saga, model, saga.stages);
  }

  PlanProgress(SagaReader reader, RunningSaga saga, SagaModel model, int stages) {
    this.reader = reader;
    this.stages = stages;
    this.saga = saga;
    this.model = model;
  }

  /**
   * Runs a plan's code. If that was given null for a result that it may now expect, it is run again
   * with an instance of {@code Void}. Code that expects no result comes to the same {@code course}.
   * Other code fails to cast it, or takes another, and then its saga waits.
   */
  <T> T decide(Use<T> code, Function<T, ?> course) throws Failure {
    T outcome;
    try {
      outcome = code.of(this);
    } catch (Failure failure) {
      requireSameCourse(failure.code(), code, course);
      throw failure;
    }
    if (doubtedStep != null) {
      requireSameCourse(course.apply(outcome), code, course);
    }
    return outcome;
  }

  private <T> void requireSameCourse(Object taken, Use<T> code, Function<T, ?> course) {
    String step = doubtedStep;
    if (step == null) {
      return;
    }
    PlanProgress probe = new PlanProgress(reader, saga, model, stages);
    probe.standIn = NoResult.INSTANCE;
    Object other;
    try {
      other = course.apply(code.of(probe));
    } catch (Failure failure) {
      other = failure.code();
    } catch (DamagedException passedOn) {
      throw passedOn;
    } catch (RuntimeException expectsAResult) {
      other = expectsAResult;
    }
    if (!taken.equals(other)) {
      throw gainedResult(step, "its plan now uses one");
    }
  }

  /** The value of a plan's result. Nothing follows from it, so it has only one course. */
  @Nullable Object decide(Result<?> result) throws Failure {
    return decide(done -> Optional.ofNullable(done.value(result)), value -> true).orElse(null);
  }

  @Override
  public String id() {
    return saga.address.key();
  }

  @Override
  @SuppressWarnings({
    "unchecked",
    "NullAway"
  }) // The plan's types say what each result is; Void is null.
  public <R> R get(Result<R> result) {
    return (R) value(result);
  }

  @SuppressWarnings("unchecked")
  @Nullable Object value(Result<?> result) {
    return switch (result) {
      case Result.Mapped<?, ?> mapped ->
          ((Function<@Nullable Object, ?>) mapped.function()).apply(value(mapped.from()));
      case Planned<?, ?> step -> stepValue(step.index());
      case Result.FellBack step -> fellBack(step.index());
    };
  }

  private boolean fellBack(int step) {
    String own = pastStep(step).name();
    for (int i = 0; i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.step == step
          && branch.onlyReads
          && branch.hasDetail
          && reader.detailOf(saga, i).isDefault()) {
        return true;
      }
    }
    return Stream.concat(
            reader.pagedOut(saga).map(FinalPages.Applied::branch), saga.branches.stream())
        .anyMatch(
            branch ->
                branch.step == step
                    && branch.tryNumber() > 0
                    && !model.laterTry(step, branch.tryNumber()).name().equals(own));
  }

  private Plan.Entry<Object> pastStep(int step) {
    Plan.Entry<Object> entry = model.step(step);
    if (entry.stage() >= stages) {
      throw new IllegalStateException(
          "The result of " + entry.name() + " is used before that step has run");
    }
    return entry;
  }

  private @Nullable Object stepValue(int step) {
    Plan.Entry<Object> entry = pastStep(step);
    StepResults earlier = lastRead;
    while (earlier != null && earlier.step != step) {
      earlier = earlier.previous;
    }
    StepResults results = earlier != null ? earlier : findResults(step);
    return switch (entry.kind()) {
      case ONE, SIGNAL, CHILD -> results.decode(0);
      case OPTIONAL, CONDITIONAL_SIGNAL, OPTIONAL_SIGNAL ->
          results.isEmpty() ? Optional.empty() : Optional.ofNullable(results.decode(0));
      case EACH -> results.all();
      case CHILDREN -> entry.signalType() == Void.class ? null : results.all();
    };
  }

  private StepResults findResults(int step) {
    TurnContext context = reader.context();
    StepResults results = new StepResults(context.user, step, lastRead);
    if (saga.pages != null) {
      reader
          .pagedOut(saga)
          .filter(done -> done.branch().step == step)
          .map(
              done -> new PagedResult(context, saga, done, detail -> decode(done.branch(), detail)))
          .forEach(results::add);
    }
    for (int i = 0; i < saga.branches.size(); i++) {
      int index = i;
      Branch branch = saga.branches.get(i);
      if (branch.step == step && branch.kind == Branch.Kind.CHILDREN) {
        reader.children().results(saga, model, i).forEach(results::add);
      } else if (branch.step == step && branch.state() != Branch.State.CLOSED) {
        results.add(() -> decode(branch, branch.hasDetail ? reader.detailOf(saga, index) : null));
      }
    }
    lastRead = results;
    return results;
  }

  private @Nullable Object decode(Branch branch, SagaStore.@Nullable Detail detail) {
    if (branch.isWait()) {
      if (saga.signal(model.step(branch.step).name()) == null) {
        return null; // Its time ran out.
      }
      return model.readSignal(branch.step, reader.signalOf(saga, branch.step));
    }
    if (branch.tryNumber() > 0 && !model.laterTry(branch.step, branch.tryNumber()).givesResult()) {
      return null;
    }
    if (detail == null || detail.result().length == 0) {
      return noResult(branch.step);
    }
    Catalog catalog = reader.context().catalog;
    String owner = branch.target.type();
    ServiceModel service = branch.kind == Branch.Kind.CALL ? catalog.service(owner) : null;
    ObjectModel object = branch.kind == Branch.Kind.CALL ? null : catalog.object(owner);
    ActionModel action = service == null ? null : service.action(detail.name());
    Handler handler = object == null ? null : object.handler(detail.name());
    if (action != null) {
      return action.hasResult() ? action.readKept(detail.result()) : noResult(branch.step);
    } else if (handler != null) {
      Codec<Object> codec = handler.resultCodec();
      return isVoid(codec) ? noResult(branch.step) : codec.fromStore(detail.result());
    }
    throw new UnreadableException(
        "it is the result of " + owner + "." + detail.name() + ", which is gone");
  }

  /**
   * Stands for a result that the step did not give, as what is stored shows.
   *
   * <p>A step that gains a result needs another version of its plan. If a deploy has ignored that,
   * the step's function shows it by giving work that has one. Its giving no work shows nothing,
   * since it may look at the clock. That is left to {@link #decide}.
   */
  private @Nullable Object noResult(int index) {
    Plan.Entry<Object> step = model.step(index);
    if (!resultless.testBit(index)) {
      List<Codec<Object>> results = resultsOfWork(step);
      if (results.isEmpty()) {
        doubtedStep = step.name();
        doubted = doubted.setBit(index);
      } else if (results.stream().noneMatch(PlanProgress::isVoid)) {
        throw gainedResult(step.name(), "its function now gives work that has one");
      }
      resultless = resultless.setBit(index);
    }
    Object none = doubted.testBit(index) ? standIn : null;
    return step.kind() == Plan.Kind.OPTIONAL ? NoResult.INSTANCE : none;
  }

  private static UnreadableException gainedResult(String step, String sign) {
    return new UnreadableException(
        "the step %s gave no result when it ran, and %s. Make such a change only in another version of the plan"
            .formatted(step, sign));
  }

  private List<Codec<Object>> resultsOfWork(Plan.Entry<Object> step) {
    try {
      List<?> all = step.work().apply(reader.inputOf(saga, model), this);
      return all.stream().map(this::resultCodecOf).toList();
    } catch (UnreadableException | DamagedException passedOn) {
      throw passedOn;
    } catch (Exception | AssertionError givesNoWork) {
      return List.of();
    }
  }

  private Codec<Object> resultCodecOf(Object work) {
    Catalog catalog = reader.context().catalog;
    FinalWork.OnObject<?> addressed = Planner.addressed(work);
    return addressed != null
        ? catalog.handlerOf(addressed.message()).resultCodec()
        : catalog.actionOf((Action<?, ?>) work).resultCodec();
  }

  private static boolean isVoid(Codec<Object> codec) {
    return codec.type().hasRawClass(Void.class);
  }
}
