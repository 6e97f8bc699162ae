package dev.skald.core.saga;

import dev.skald.core.identity.CallKey;
import dev.skald.core.identity.Names;
import dev.skald.core.request.JsonObject;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The calls that any cluster may have made for one saga, as an operator is shown them. A call's key
 * begins those of its undo, its successors and its repeats under new keys.
 */
final class PossibleCalls {
  /** Keeps the pages of the list small. */
  private static final int MOST = 200;

  private final Names names;
  private final Address saga;
  private final Map<String, JsonObject> calls = new LinkedHashMap<>();
  private boolean incomplete;

  PossibleCalls(Names names, Address saga) {
    this.names = names;
    this.saga = saga;
  }

  /** Adds a call that this cluster has seen applied. Those must come first. */
  void addMade(String label, CallKey key, boolean stands) {
    put(saga, label, key.text(), stands);
  }

  void add(Courses.Piece piece) {
    if (piece.mayBeCall()) {
      put(piece.saga(), piece.label(), keyOf(piece), false);
    }
  }

  /** Empty if it is random, or is made from what is not known here. */
  private String keyOf(Courses.Piece piece) {
    if (!piece.saga().equals(saga)) {
      return ""; // A child's shard has a secret of its own.
    } else if (piece.alone()) {
      return names.ofOnlyCall(saga, piece.label()).text();
    }
    return piece.target() instanceof Courses.OnService call && call.callName() != null
        ? names
            .ofCallInStep(saga, piece.label(), call.service(), call.action(), call.callName())
            .text()
        : "";
  }

  private void put(Address owner, String label, String key, boolean stands) {
    String identity = key.isEmpty() ? owner + " " + label : key;
    if (calls.containsKey(identity)) {
      return;
    } else if (calls.size() == MOST) {
      incomplete = true;
      return;
    }
    calls.put(
        identity,
        new JsonObject()
            .text("child", owner.equals(saga) ? "" : owner.toString())
            .text("step", label)
            .text("key", key)
            .json("stands", Json.write(stands)));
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
