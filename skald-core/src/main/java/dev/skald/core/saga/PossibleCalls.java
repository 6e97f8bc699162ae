package dev.skald.core.saga;

import dev.skald.api.Children;
import dev.skald.api.Plan;
import dev.skald.api.Saga;
import dev.skald.core.identity.CallKey;
import dev.skald.core.identity.Names;
import dev.skald.core.request.JsonObject;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The calls that any cluster may have made for one saga, as an operator is shown them. A call's key
 * begins those of its undo, its successors and its repeats under new keys.
 */
final class PossibleCalls {
  /** Keeps the pages of the list small. */
  private static final int MOST = 200;

  /** Stands in an id for the name of any of a step's children. */
  private static final String ANY_ITEM = "*";

  private final Names names;
  private final Address saga;
  private final boolean settled;
  private final Map<String, JsonObject> calls = new LinkedHashMap<>();
  private boolean incomplete;

  /** It says which calls stand only if that is {@code settled}, since an operator acts on it. */
  PossibleCalls(Names names, Address saga, boolean settled) {
    this.names = names;
    this.settled = settled;
    this.saga = saga;
  }

  /** Adds a call that this cluster has seen applied. Those must come first. */
  void addMade(String label, CallKey key, boolean stands) {
    put("", label, key.text(), stands);
  }

  /** Adds the only call that a step, a fallback or a round may have. */
  void addTry(String label) {
    put("", label, names.ofOnlyCall(saga, label).text(), false);
  }

  /** Adds all that a step and its children may call. No plan declares that a step makes no call. */
  void addStep(Saga<?, ?> plan, Plan.Entry<?> step) {
    addStep(plan, saga.key(), step);
  }

  private void addStep(Saga<?, ?> plan, String id, Plan.Entry<?> step) {
    if (step.kind().waits() || isFull()) {
      return;
    }
    if (step.work() instanceof Children<?> children) {
      String childId =
          plan.childId(id, step.name(), step.kind() == Plan.Kind.CHILD ? "" : ANY_ITEM);
      children.saga().steps().forEach(inner -> addStep(children.saga(), childId, inner));
      return;
    }
    // A child's shard has a secret of its own, and the names in a group come from the plan's code.
    String child = id.equals(saga.key()) ? "" : plan.name() + "/" + id;
    Consumer<String> add =
        child.isEmpty() && step.kind() != Plan.Kind.EACH
            ? this::addTry
            : label -> put(child, label, "", false);
    add.accept(step.name());
    step.options().laterTries().forEach(later -> add.accept(later.label()));
  }

  private void put(String child, String label, String key, boolean stands) {
    String identity = key.isEmpty() ? child + " " + label : key;
    if (calls.containsKey(identity)) {
      return;
    } else if (calls.size() == MOST) {
      incomplete = true;
      return;
    }
    calls.put(
        identity,
        new JsonObject()
            .text("child", child)
            .text("step", label)
            .text("key", key)
            .json("others", key.isEmpty() ? Json.write(true) : Bytes.EMPTY)
            .json("stands", settled ? Json.write(stands) : Bytes.EMPTY));
  }

  void leaveIncomplete() {
    incomplete = true;
  }

  /** Whether one has been left out for want of room. */
  boolean isFull() {
    return incomplete && calls.size() == MOST;
  }

  boolean isEmpty() {
    return calls.isEmpty() && !incomplete;
  }

  /** No bytes if it is empty. */
  byte[] toJson() {
    return isEmpty()
        ? Bytes.EMPTY
        : new JsonObject()
            .array("calls", List.copyOf(calls.values()))
            .json("incomplete", incomplete ? Json.write(true) : Bytes.EMPTY)
            .toBytes();
  }
}
