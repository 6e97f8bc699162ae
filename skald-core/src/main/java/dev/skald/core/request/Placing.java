package dev.skald.core.request;

import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Placements;
import java.util.List;

/**
 * Clients name only a type and a key. The node that takes a request marks its address if the type
 * is placed by prefix, and the leader checks that mark. A type that the build lacks keeps the
 * placement that the cluster has agreed.
 */
public final class Placing {
  private Placing() {}

  @SuppressWarnings("unchecked") // A placed request is of the same record.
  public static <R extends Request> List<R> place(
      List<R> requests, Catalog catalog, Placements agreed) {
    return catalog.hasPrefixes() || agreed.byPrefix().containsValue(true)
        ? requests.stream().map(request -> (R) place(request, catalog, agreed)).toList()
        : requests;
  }

  /**
   * False if the node that took it lacks its type or places it otherwise, and so may have sent it
   * to the wrong shard.
   */
  public static boolean isPlaced(Request request, Catalog catalog, Placements agreed) {
    return switch (request) {
      case Request.Addressed r when r.address().byPrefix() ->
          byPrefix(r.address().type(), catalog, agreed);
      case Request.Addressed r -> !catalog.byPrefix(r.address().type());
      case Request.Find r -> r.hash() == place(r, catalog, agreed).hash();
      default -> true;
    };
  }

  private static boolean byPrefix(String type, Catalog catalog, Placements agreed) {
    return catalog.byPrefix(type) || agreed.byPrefix().getOrDefault(type, false);
  }

  private static Request place(Request request, Catalog catalog, Placements agreed) {
    return switch (request) {
      case Request.Addressed r when byPrefix(r.address().type(), catalog, agreed) ->
          readdress(r, Address.byPrefix(r.address().type(), r.address().key()));
      case Request.Find r
          when r.search() instanceof Search.OfObject of && byPrefix(of.type(), catalog, agreed) ->
          new Request.Find(Address.byPrefix(of.type(), of.key()).hash(), of, r.cursor(), r.limit());
      default -> request;
    };
  }

  private static Request readdress(Request.Addressed request, Address to) {
    return switch (request) {
      case Request.Invoke r ->
          new Request.Invoke(
              to,
              r.handler(),
              r.body(),
              r.idempotencyKey(),
              r.after(),
              r.trace(),
              r.caller(),
              r.refuseInvalid(),
              r.offer());
      case Request.Read r -> new Request.Read(to, r.caller());
      case Request.Journal r -> new Request.Journal(to, r.cursor(), r.limit());
      case Request.StalledCalls r -> new Request.StalledCalls(to, r.cursor(), r.limit());
      case Request.Choices r -> new Request.Choices(to, r.callKey());
      case Request.Start r ->
          new Request.Start(
              to, r.body(), r.waitMillis(), r.trace(), r.caller(), r.key(), r.refuseInvalid());
      case Request.Inspect r -> new Request.Inspect(to, r.waitMillis(), r.caller());
      case Request.Watch r ->
          new Request.Watch(to, r.saga(), r.after(), r.waitMillis(), r.caller());
      case Request.Signal r ->
          new Request.Signal(
              to,
              r.name(),
              r.body(),
              r.caller(),
              r.mayBeEarly(),
              r.planVersion(),
              r.offer(),
              r.fallback());
      case Request.Cancel r -> new Request.Cancel(to, r.caller(), r.operator());
      case Request.Purge r -> new Request.Purge(to, r.caller());
      case Request.CancelAt r -> new Request.CancelAt(to, r.caller(), r.step());
      case Request.Retry r -> new Request.Retry(to, r.idempotencyKey());
      case Request.Lift unused -> new Request.Lift(to);
      case Request.Dismiss r -> new Request.Dismiss(to, r.id());
      case Request.Resolve r -> new Request.Resolve(to, r.callKey(), r.body(), r.idempotencyKey());
    };
  }
}
