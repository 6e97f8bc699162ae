package dev.skald.core.saga;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Loss;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Head;
import dev.skald.core.request.JsonObject;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists the sagas of which one shard may have lost its side while another has not, and holds the
 * repeats of those that were lost whole.
 */
public final class TornSagas {
  /** An entry names no more objects and sagas than this. */
  public static final int MOST_NAMED = 20;

  private final TurnContext context;
  private final SagaStore store;
  private boolean awaitsSteps;

  TornSagas(TurnContext context, SagaStore store) {
    this.context = context;
    this.store = store;
  }

  /** Says whether any shard has yet to report the steps of the sagas that this one has lost. */
  public void setAwaitsSteps(boolean awaits) {
    awaitsSteps = awaits;
  }

  /** No saga may begin while it could be a repeat of one that has yet to be named. */
  void requireNamed() throws Failure {
    if (awaitsSteps && context.restores.recovering()) {
      throw Failure.notNow(
          "it may repeat a saga that was lost with a node, and waits until every shard has looked for such sagas' steps");
    }
  }

  /** The entry for which a saga that has taken no step must wait, if any. */
  StalledWork.@Nullable Item holdOn(RunningSaga saga) {
    return context.lastLed.era() > 0 && context.restores.any()
        ? Reconciliation.LOST_SAGA.find(context.stalledWork, saga.address)
        : null;
  }

  public void receive(Envelope.StepFound step) {
    SagaRow saga = store.load(step.saga());
    List<Address> object = step.object().equals(step.saga()) ? List.of() : List.of(step.object());
    if (saga == null
        ? !context.names.isUsed(context.names.rowOf(step.saga()))
        : saga instanceof RunningSaga running && running.stages == 0) {
      String reason =
          "it was lost with a node, but other shards have applied its steps or begun its children: reverse those that stand, and dismiss this to let a repeat of it begin";
      list(Reconciliation.LOST_SAGA, step.saga(), reason, object);
      if (saga instanceof RunningSaga held) {
        store.save(held); // Indexes must hear that it is stalled.
      }
    } else if (saga != null && mayHaveForgotten(saga, step.time(), step.loss())) {
      list(step.saga(), step.loss(), object);
    }
  }

  private static boolean mayHaveForgotten(SagaRow saga, long stepAt, Loss loss) {
    return saga.startedAt > loss.until()
        ? stepAt <= loss.until()
        : stepAt >= loss.earliestDate() && (!saga.ended() || saga.phaseAt > loss.since());
  }

  /** That saga's journal, if it ran at any time of the loss. */
  public Head journalDuring(Address address, Loss loss) {
    SagaRow saga = store.load(address);
    return saga != null && ranDuring(saga, loss) ? saga.journal : Head.NONE;
  }

  private static boolean ranDuring(SagaRow saga, Loss loss) {
    long firstLost = loss.holds(saga.address.hash()) ? loss.since() + 1 : loss.earliestDate();
    return saga.startedAt <= loss.until() && (!saga.ended() || saga.phaseAt >= firstLost);
  }

  /**
   * The other shards' objects on which a saga that went back has steps. It may have ended in the
   * lost time, and so have undone those steps, or freed their keys.
   */
  public List<Address> stepsInDoubt(Address address, Loss loss) {
    RunningSaga saga = loss.holds(address.hash()) ? store.loadRunning(address) : null;
    if (saga == null || !ranDuring(saga, loss)) {
      return List.of();
    }
    return saga.branches.stream()
        .filter(branch -> branch.kind == Branch.Kind.OBJECT && !loss.holds(branch.target.hash()))
        .map(branch -> branch.target)
        .toList();
  }

  /**
   * Whether that saga has waited, ever since the loss, for a message that may have gone with it.
   */
  public boolean mayWaitInVain(Address address, Loss loss) {
    RunningSaga saga = store.loadRunning(address);
    if (saga == null || saga.phaseAt > loss.until()) {
      return false;
    }
    boolean wentBack = loss.holds(address.hash());
    return (wentBack && saga.parent != null && !loss.holds(saga.parent.key().parent().hash()))
        || saga.branches.stream().anyMatch(branch -> awaitsAcross(branch, loss, wentBack));
  }

  private static boolean awaitsAcross(Branch branch, Loss loss, boolean wentBack) {
    boolean pending = branch.state() == Branch.State.PENDING;
    boolean ordered =
        branch.state() == Branch.State.UNDOING || branch.state() == Branch.State.FINISHING;
    return switch (branch.kind) {
      case OBJECT -> (pending || ordered) && loss.holds(branch.target.hash()) != wentBack;
      // They may be anywhere. A start that was lost with a child shows in its parent's journal.
      case CHILDREN -> ordered || (pending && wentBack);
      default -> false;
    };
  }

  /** Lists a saga whose dealings with {@code others} only one side may have. */
  public void list(Address saga, Loss loss, Collection<Address> others) {
    String reason =
        "one side of its steps since "
            + Instant.ofEpochMilli(loss.since())
            + " may have been lost with a node: compare its journal with its objects' and relatives', put right what only one has, and dismiss this";
    list(Reconciliation.ofLoss(loss.since()), saga, reason, others);
  }

  private void list(Reconciliation entry, Address saga, String reason, Collection<Address> others) {
    Set<String> with = new TreeSet<>();
    StalledWork.Item earlier = entry.find(context.stalledWork, saga);
    boolean incomplete = false;
    if (earlier != null && earlier.work().length > 0) {
      var body = Json.tree(earlier.work());
      body.path("with").forEach(name -> with.add(name.asString()));
      incomplete = body.has("incomplete");
    }
    others.forEach(other -> with.add(other.toString()));
    JsonObject body =
        new JsonObject()
            .json("with", Json.write(with.stream().limit(MOST_NAMED).toList()))
            .json(
                "incomplete",
                incomplete || with.size() > MOST_NAMED ? Json.write(true) : Bytes.EMPTY);
    entry.list(context.stalledWork, saga, reason, body.toBytes());
  }
}
