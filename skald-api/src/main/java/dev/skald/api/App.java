package dev.skald.api;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An application: its object types, sagas, services and webhooks. Each method returns a new one.
 */
public record App(
    String name,
    List<ObjectType<?>> objects,
    List<Saga<?, ?>> sagas,
    List<Service<?>> services,
    List<RecordMigration<?>> migrations,
    List<Conversion<?, ?>> conversions,
    List<Webhook<?>> webhooks,
    List<String> placedByPrefix,
    List<Index<?>> indexes,
    List<String> inFeed,
    List<Webhook.Former> formerWebhooks) {
  public App {
    Names.check("application", name);
    objects = List.copyOf(objects);
    sagas = List.copyOf(sagas);
    services = List.copyOf(services);
    migrations = List.copyOf(migrations);
    conversions = List.copyOf(conversions);
    webhooks = List.copyOf(webhooks);
    placedByPrefix = List.copyOf(placedByPrefix);
    indexes = List.copyOf(indexes);
    inFeed = List.copyOf(inFeed);
    formerWebhooks = List.copyOf(formerWebhooks);
    List<String> routes = webhooks.stream().map(Webhook::name).toList();
    for (Webhook.Former former : formerWebhooks) {
      if (former.renamedTo() != null && !routes.contains(former.renamedTo())) {
        throw new IllegalArgumentException(
            "Add the webhook " + former.renamedTo() + " before its former names");
      }
    }
    Stream<String> formerRoutes = formerWebhooks.stream().map(Webhook.Former::name);
    if (Stream.concat(routes.stream(), formerRoutes).distinct().count()
        < routes.size() + formerWebhooks.size()) {
      throw new IllegalArgumentException("Two webhooks have the same name");
    }
  }

  public static App named(String name) {
    return new App(
        name, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
        List.of(), List.of(), List.of());
  }

  /** Adds an object type, whose objects start in the state {@code initial}. */
  public App object(String type, Object initial) {
    return object(ObjectType.of(type, initial));
  }

  public App object(ObjectType<?> type) {
    return new App(
        name,
        with(objects, type),
        sagas,
        services,
        migrations,
        conversions,
        webhooks,
        placedByPrefix,
        indexes,
        inFeed,
        formerWebhooks);
  }

  /** Adds a saga. Of several versions, clients start the highest that every node has. */
  public App saga(Saga<?, ?> saga) {
    return new App(
        name,
        objects,
        with(sagas, saga),
        services,
        migrations,
        conversions,
        webhooks,
        placedByPrefix,
        indexes,
        inFeed,
        formerWebhooks);
  }

  public App service(Service<?> service) {
    return new App(
        name,
        objects,
        sagas,
        with(services, service),
        migrations,
        conversions,
        webhooks,
        placedByPrefix,
        indexes,
        inFeed,
        formerWebhooks);
  }

  /**
   * Adds the next version of a stored record other than an object's state: a message, an action, a
   * signal, a saga's input, a result or a collection's value. Keep every migration, oldest first.
   *
   * @param from a type that reads the version being replaced
   * @param change gives the next version: a {@code type}, or the next migration's {@code from}
   */
  public <T> App migration(Class<? extends Record> type, Class<T> from, Function<T, ?> change) {
    return new App(
        name,
        objects,
        sagas,
        services,
        with(migrations, new RecordMigration<>(type, from, change)),
        conversions,
        webhooks,
        placedByPrefix,
        indexes,
        inFeed,
        formerWebhooks);
  }

  /**
   * Says how to store a class that Skald does not know, wherever a field is declared as exactly
   * that class. Neither function is given null, and {@code from} must undo {@code to}.
   *
   * @param stored any class that can be stored, such as {@code String} or a record
   */
  public <T, S> App storeAs(
      Class<T> type,
      Class<S> stored,
      Function<? super T, ? extends S> to,
      Function<? super S, ? extends T> from) {
    return new App(
        name,
        objects,
        sagas,
        services,
        migrations,
        with(conversions, new Conversion<>(type, stored, to, from)),
        webhooks,
        placedByPrefix,
        indexes,
        inFeed,
        formerWebhooks);
  }

  /**
   * Adds the route {@code POST /v1/webhooks/ROUTE}, which takes a signature in place of a token.
   *
   * @param bodyType reads the JSON, whose other fields are ignored; {@code byte[]} takes any body
   * @param mapping says what an event becomes. It must give the same for a repeat of the event.
   */
  public <E> App webhook(
      String route,
      WebhookVerifier verifier,
      Class<E> bodyType,
      Function<? super E, Delivery> mapping) {
    return withWebhooks(with(webhooks, new Webhook<>(route, verifier, bodyType, mapping, null)));
  }

  /**
   * Says that release 0.4.0 delivered no event of this webhook that is dated after {@code at}. On a
   * cluster that ran it, only events after that time are delivered. Without this, they must be
   * dated over a twentieth of the retention after the upgrade.
   */
  public App drainedWebhook(String route, Instant at) {
    if (webhooks.stream().noneMatch(webhook -> webhook.name().equals(route))) {
      throw new IllegalArgumentException("Add the webhook " + route + " before drainedWebhook");
    }
    return withWebhooks(
        webhooks.stream()
            .<Webhook<?>>map(
                webhook -> webhook.name().equals(route) ? webhook.drained(at) : webhook)
            .toList());
  }

  private App withWebhooks(List<Webhook<?>> changed) {
    return new App(
        name,
        objects,
        sagas,
        services,
        migrations,
        conversions,
        changed,
        placedByPrefix,
        indexes,
        inFeed,
        formerWebhooks);
  }

  /** Says that the webhook {@code route} once had another name, whose events' ids are its own. */
  public App renamedWebhook(String formerRoute, String route) {
    return former(new Webhook.Former(formerRoute, Objects.requireNonNull(route, "route")));
  }

  /** Says that a webhook has gone, and that its events' ids mean nothing to any other. */
  public App retiredWebhook(String route) {
    return former(new Webhook.Former(route, null));
  }

  private App former(Webhook.Former webhook) {
    return new App(
        name,
        objects,
        sagas,
        services,
        migrations,
        conversions,
        webhooks,
        placedByPrefix,
        indexes,
        inFeed,
        with(formerWebhooks, webhook));
  }

  /**
   * Places the keys of an object type, or the ids of a saga, by what comes before their first
   * colon. So {@code c7:1042} lives beside whatever has the key {@code c7}. Once a cluster has run
   * a type, its placement can't change.
   */
  public App placeByPrefix(String type) {
    return new App(
        name,
        objects,
        sagas,
        services,
        migrations,
        conversions,
        webhooks,
        with(placedByPrefix, type),
        indexes,
        inFeed,
        formerWebhooks);
  }

  /** Adds an index. One that is new or has changed is filled in the background. */
  public App index(Index<?> index) {
    return new App(
        name,
        objects,
        sagas,
        services,
        migrations,
        conversions,
        webhooks,
        placedByPrefix,
        with(indexes, index),
        inFeed,
        formerWebhooks);
  }

  /** Has the feed of changes carry each new state of an object type, or each outcome of a saga. */
  public App addToFeed(String type) {
    return new App(
        name,
        objects,
        sagas,
        services,
        migrations,
        conversions,
        webhooks,
        placedByPrefix,
        indexes,
        with(inFeed, type),
        formerWebhooks);
  }

  private static <T> List<T> with(List<T> list, T last) {
    List<T> more = new ArrayList<>(list);
    more.add(last);
    return more;
  }
}
