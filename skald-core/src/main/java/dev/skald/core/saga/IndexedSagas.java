package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.core.index.Owners;
import dev.skald.core.index.Postings;
import dev.skald.core.request.JsonObject;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.Term;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Works out sagas' terms, and posts them as the sagas go on. */
final class IndexedSagas implements Owners {
  private static final int MOST_REMEMBERED = 1024;

  /** All that an index sees of a saga and that can change. */
  private record Phase(String status, List<String> signals) {}

  /**
   * The phases in which some running sagas were last posted. Reading a large input again at each of
   * thousands of children's reports would be quadratic.
   */
  private final SequencedMap<Address, Phase> posted = new LinkedHashMap<>();

  private final TurnContext context;
  private final SagaStore store;
  private final Planner planner;
  private final SagaRepeats repeats;
  private final Postings postings;
  private final Function<SagaRow, JsonObject> describe;

  IndexedSagas(
      TurnContext context,
      SagaStore store,
      Planner planner,
      SagaRepeats repeats,
      Postings postings,
      Function<SagaRow, JsonObject> describe) {
    this.context = context;
    this.store = store;
    this.planner = planner;
    this.repeats = repeats;
    this.postings = postings;
    this.describe = describe;
  }

  /** Hears of a saga that may have changed, or that has ended but still has its input. */
  void changed(SagaRow saga) {
    if (!isIndexed(saga.address)) {
      return;
    }
    try {
      Phase before = posted.remove(saga.address);
      Phase phase = new Phase(saga.status.label, awaited(saga, planOf(saga)));
      if (!phase.equals(before)) {
        postings.set(saga.address, termsOf(saga), saga.ended() ? context.expiry() : NEVER);
      }
      if (!saga.ended()) {
        posted.put(saga.address, phase);
      }
      if (posted.size() > MOST_REMEMBERED) {
        posted.pollFirstEntry();
      }
    } catch (Failure unreadable) {
      postings.fail(saga.address, List.of(), unreadable);
    }
  }

  void purged(Address saga) {
    postings.set(saga, List.of(), NEVER);
  }

  @Override
  public Owners.Reading readTerms(Address owner) throws Failure {
    posted.remove(owner);
    SagaRow saga = isIndexed(owner) ? store.load(owner) : null;
    if (saga == null || saga.purged) {
      return Owners.Reading.NOTHING;
    } else if (!saga.ended()) {
      return new Owners.Reading(termsOf(saga), NEVER);
    }
    SagaModel plan = context.catalog.saga(owner.type(), saga.endedVersion);
    byte[] input = plan == null ? null : repeats.inputOf(saga);
    return new Owners.Reading(
        plan == null || input == null || input.length == 0 ? null : termsOf(saga, plan, input),
        saga.expiresAt);
  }

  @Override
  public @Nullable JsonObject rowOf(Address owner, boolean withState) {
    SagaRow saga = store.load(owner);
    return saga == null ? null : describe.apply(saga);
  }

  private boolean isIndexed(Address saga) {
    return !context.catalog.indexesOf(saga.type()).isEmpty();
  }

  private SagaModel planOf(SagaRow saga) throws Failure {
    SagaModel plan = planner.planOf(saga);
    if (plan == null) {
      throw Failure.wrongBuild(Planner.lacking(saga));
    }
    return plan;
  }

  private List<Term> termsOf(SagaRow saga) throws Failure {
    return termsOf(saga, planOf(saga), store.origin(saga).input());
  }

  /** A saga that waits for several signals at once has the terms of each. */
  private List<Term> termsOf(SagaRow saga, SagaModel plan, byte[] stored) throws Failure {
    List<IndexModel> indexes = context.catalog.indexesOf(saga.address.type());
    List<String> signals = awaited(saga, plan);
    Object parsed = saga.input;
    String status = saga.status.label;
    return context.user.runFirmly(
        saga.address,
        () -> {
          Object input = parsed != null ? parsed : plan.input().fromStore(stored);
          Set<Term> terms = new LinkedHashSet<>();
          for (String signal : signals) {
            terms.addAll(
                IndexModel.termsOf(indexes, new IndexModel.SagaFields<>(input, status, signal)));
          }
          return List.copyOf(terms);
        });
  }

  /** The signals that it waits for, or else one empty name. */
  private static List<String> awaited(SagaRow saga, SagaModel plan) {
    List<String> signals = new ArrayList<>();
    for (Branch branch : saga.branches) {
      if (branch.isWait() && branch.state == Branch.State.PENDING) {
        signals.add(plan.step(branch.step).name());
      }
    }
    return signals.isEmpty() ? List.of("") : signals;
  }
}
