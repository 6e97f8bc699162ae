package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.json.BodyDigest;
import dev.skald.core.json.Migrations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers a step's calls of one action, for their idempotency keys. A repeat after a restore may
 * have its input's sets in another order, so calls that come from the input alone are numbered in
 * the order of their bodies. An earlier result may differ in a repeat, so calls that may hold one
 * are numbered as they were planned.
 */
final class CallPlaces {
  private record Group(int step, String service, String action) {}

  private record Sortable(Planner.Piece call, byte[] form) {}

  private final IdentityHashMap<Planner.Piece, Integer> places = new IdentityHashMap<>(2);

  CallPlaces(List<Planner.Piece> stage) {
    Map<Group, List<Planner.Piece>> groups = new HashMap<>(2);
    for (Planner.Piece piece : stage) {
      Branch branch = piece.branch();
      if (branch.kind == Branch.Kind.CALL) {
        Group group = new Group(branch.step, branch.target.type(), piece.name());
        groups.computeIfAbsent(group, unused -> new ArrayList<>(1)).add(piece);
      }
    }
    for (List<Planner.Piece> calls : groups.values()) {
      int place = 0;
      for (Planner.Piece call : inOrder(calls)) {
        places.put(call, place++);
      }
    }
  }

  private static List<Planner.Piece> inOrder(List<Planner.Piece> calls) {
    if (calls.size() == 1 || !calls.getFirst().fromInput()) {
      return calls;
    }
    return calls.stream()
        .map(call -> new Sortable(call, BodyDigest.looseForm(Migrations.untagged(call.body()))))
        .sorted(Comparator.comparing(Sortable::form, Arrays::compare))
        .map(Sortable::call)
        .toList();
  }

  int of(Planner.Piece call) {
    return requireNonNull(places.get(call));
  }
}
