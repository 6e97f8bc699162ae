package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.core.index.Owners;
import dev.skald.core.index.Postings;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.Filing;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.IndexModel.SagaFields;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.deploy.Parts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Works out sagas' terms, and posts them as the sagas go on. */
final class IndexedSagas implements Owners {
  private static final int MOST_REMEMBERED = 1024;
  private static final List<String> NO_SIGNAL = List.of("");

  /**
   * The fields with which some running sagas were last posted. Reading a large input again at each
   * of thousands of children's reports would be quadratic.
   */
  private final SequencedMap<Address, List<SagaFields<String>>> posted = new LinkedHashMap<>();

  private final TurnContext context;
  private final SagaStore store;
  private final Planner planner;
  private final SagaRepeats repeats;
  private final Postings postings;
  private final SagaViews views;
  private final InputClasses inputClasses;

  IndexedSagas(
      TurnContext context,
      SagaStore store,
      Planner planner,
      SagaRepeats repeats,
      Postings postings,
      SagaViews views) {
    this.context = context;
    this.store = store;
    this.planner = planner;
    this.repeats = repeats;
    this.postings = postings;
    this.views = views;
    inputClasses = new InputClasses(context);
  }

  void tick() {
    inputClasses.save();
  }

  /** Hears of a saga that may have changed, or that has ended but still has its input. */
  void changed(RunningSaga saga) {
    if (!isIndexed(saga.address)) {
      return;
    }
    try {
      List<SagaFields<String>> before = posted.remove(saga.address);
      List<SagaFields<String>> phase = fieldsOf(saga.current(), awaited(saga.current()));
      if (!phase.equals(before)) {
        post(saga);
      }
      if (!saga.ended()) {
        posted.put(saga.address, phase);
      }
      if (posted.size() > MOST_REMEMBERED) {
        posted.pollFirstEntry();
      }
    } catch (Failure unreadable) {
      postings.lose(saga.address, unreadable);
    }
  }

  private void post(RunningSaga saga) throws Failure {
    if (saga.current() instanceof EndedSaga ended && readsInput(saga.address)) {
      keepInput(ended, planOf(saga), store.origin(saga).input());
    }
    postings.set(saga.address, file(saga), saga.ended() ? context.expiry() : NEVER);
  }

  /** Gives whether the ended saga's row has changed. */
  private boolean keepInput(EndedSaga saga, SagaModel plan, byte[] input) {
    if (saga.keptInput != null && saga.keptInput.isTakenBy(plan)) {
      return false;
    }
    saga.keptInput = KeptInput.of(plan, input);
    return true;
  }

  /** It leaves the indexes that read its input, and stays in the others. */
  void purged(EndedSaga saga) {
    postings.set(saga.address, fileWithoutInput(saga, NO_SIGNAL), saga.expiresAt);
  }

  @Override
  public Owners.Reading readTerms(Address owner) throws Failure {
    posted.remove(owner);
    return switch (isIndexed(owner) ? store.load(owner) : null) {
      case null -> Owners.Reading.NOTHING;
      case RunningSaga running -> readTerms(running);
      case EndedSaga ended -> readTerms(ended);
    };
  }

  private Owners.Reading readTerms(RunningSaga saga) throws Failure {
    return planner.planOf(saga) != null
        ? new Owners.Reading(file(saga), NEVER)
        : new Owners.Reading(fileWithoutInput(saga, awaited(saga)), NEVER, onInput(saga.address));
  }

  private Owners.Reading readTerms(EndedSaga saga) throws Failure {
    List<IndexModel> needInput = saga.purged ? List.of() : onInput(saga.address);
    Filing filing = needInput.isEmpty() ? null : fileByInput(saga);
    if (filing != null) {
      return new Owners.Reading(filing, saga.expiresAt);
    }
    return new Owners.Reading(fileWithoutInput(saga, NO_SIGNAL), saga.expiresAt, needInput);
  }

  private List<IndexModel> onInput(Address saga) {
    return context.catalog.indexesOf(saga.type()).stream().filter(IndexModel::readsInput).toList();
  }

  private boolean readsInput(Address saga) {
    return context.catalog.indexesOf(saga.type()).stream().anyMatch(IndexModel::readsInput);
  }

  /** Its terms in the indexes that don't read its input. */
  private Filing fileWithoutInput(SagaRow saga, List<String> signals) {
    List<IndexModel> indexes =
        context.catalog.indexesOf(saga.address.type()).stream()
            .filter(index -> !index.readsInput())
            .toList();
    return new Filing(
        fieldsOf(saga, signals).stream()
            .flatMap(fields -> IndexModel.termsOf(indexes, fields).stream())
            .distinct()
            .toList(),
        List.of());
  }

  /** An ended saga's terms, or null if its input has gone or this build can't read it. */
  private @Nullable Filing fileByInput(EndedSaga saga) throws Failure {
    SagaModel plan = readerOf(saga);
    byte[] input = plan == null ? null : repeats.inputOf(saga);
    if (plan == null || input == null || input.length == 0) {
      return null;
    }
    if (keepInput(saga, plan, input)) {
      store.saveEither(saga);
    }
    try {
      return file(saga, plan, input);
    } catch (Failure failure) {
      if (!failure.needsAnotherBuild() || failure.code() == ResultCode.BUSY) {
        throw failure;
      }
      return null;
    }
  }

  /** An ended saga's own plan or, if that has been retired, one that takes its input's class. */
  private @Nullable SagaModel readerOf(EndedSaga saga) {
    SagaModel own = context.catalog.saga(saga.address.type(), saga.version);
    KeptInput kept = saga.keptInput;
    return own != null || kept == null
        ? own
        : context.catalog.plansOf(saga.address.type()).stream()
            .filter(plan -> kept.isTakenBy(plan) || inputClasses.isTakenBy(saga.version, plan))
            .findFirst()
            .orElse(null);
  }

  @Override
  public boolean mayLoseReader() {
    return context.catalog.sagas().stream()
        .flatMap(newest -> context.catalog.plansOf(newest.saga().name()).stream())
        .anyMatch(plan -> losesReader(plan, plan.saga().version()));
  }

  @Override
  public void readerNeeded(Address owner, Consumer<String> needed) {
    EndedSaga saga =
        isIndexed(owner) && store.load(owner) instanceof EndedSaga ended ? ended : null;
    SagaModel plan = saga == null || saga.keptInput == null ? null : readerOf(saga);
    if (saga != null && plan != null && losesReader(plan, saga.version)) {
      needed.accept(Parts.indexedInput(owner.type(), plan.saga().inputType()));
    }
  }

  /** A saga can be undone without its plan, but only that can read its input for an index. */
  void planNeeded(RunningSaga saga, Consumer<String> needed) {
    Set<String> staying = context.agreement().staying();
    String type = saga.address.type();
    if (saga.status == SagaRow.Status.COMPENSATING
        && staying != null
        && staying.contains(Parts.indexOnInput(type))) {
      needed.accept(Parts.plan(type, saga.terms.version(), saga.terms.shape()));
    }
  }

  /** Whether the announced build indexes the input, with neither that version nor its class. */
  private boolean losesReader(SagaModel plan, int version) {
    Set<String> staying = context.agreement().staying();
    String type = plan.saga().name();
    return staying != null
        && staying.contains(Parts.indexOnInput(type))
        && !staying.contains(Parts.indexedInput(type, plan.saga().inputType()))
        && !Parts.hasPlan(staying, type, version);
  }

  @Override
  public @Nullable JsonObject rowOf(Address owner, boolean withState) {
    SagaRow saga = store.load(owner);
    return saga == null ? null : views.rowOf(saga);
  }

  private boolean isIndexed(Address saga) {
    return !context.catalog.indexesOf(saga.type()).isEmpty();
  }

  private SagaModel planOf(RunningSaga saga) throws Failure {
    SagaModel plan = planner.planOf(saga);
    if (plan == null) {
      throw Failure.wrongBuild(Planner.lacking(saga));
    }
    return plan;
  }

  private Filing file(RunningSaga saga) throws Failure {
    return readsInput(saga.address)
        ? file(saga.current(), planOf(saga), store.origin(saga).input())
        : fileWithoutInput(saga.current(), awaited(saga.current()));
  }

  /** A saga that waits for several signals at once has the terms of each. */
  private Filing file(SagaRow saga, SagaModel plan, byte[] stored) throws Failure {
    List<IndexModel> indexes = context.catalog.indexesOf(saga.address.type());
    List<SagaFields<String>> fields = fieldsOf(saga, awaited(saga));
    return context.user.read(
        saga.address,
        new CodeName(saga.address.type(), "input"),
        () -> plan.file(indexes, stored, fields));
  }

  /** All that indexes see of it but its input. A step that none reads is no change. */
  private List<SagaFields<String>> fieldsOf(SagaRow saga, List<String> signals) {
    boolean readsStep =
        context.catalog.indexesOf(saga.address.type()).stream().anyMatch(IndexModel::readsStep);
    String step = readsStep ? views.stepOf(saga) : "";
    boolean stalled = saga instanceof RunningSaga running && !views.stalled(running).isEmpty();
    Optional<Instant> startedAt =
        saga.startedAt == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(saga.startedAt));
    return signals.stream()
        .map(signal -> new SagaFields<>("", saga.status.label, signal, step, stalled, startedAt))
        .toList();
  }

  /** The signals that it waits for, or else one empty name. */
  private List<String> awaited(SagaRow saga) throws Failure {
    List<String> signals = new ArrayList<>();
    if (saga instanceof RunningSaga running) {
      for (Branch branch : running.branches) {
        if (branch.isWait() && branch.state() == Branch.State.PENDING) {
          signals.add(planOf(running).step(branch.step).name());
        }
      }
    }
    return signals.isEmpty() ? NO_SIGNAL : signals;
  }
}
