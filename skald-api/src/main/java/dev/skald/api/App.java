package dev.skald.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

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
    List<String> inFeed) {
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
    if (webhooks.stream().map(Webhook::name).distinct().count() < webhooks.size()) {
      throw new IllegalArgumentException("Two webhooks have the same name");
    }
  }

  public static App named(String name) {
    return new App(
        name, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
        List.of(), List.of());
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
        inFeed);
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
        inFeed);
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
        inFeed);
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
        inFeed);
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
        inFeed);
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
    Webhook<E> added = new Webhook<>(route, verifier, bodyType, mapping);
    return new App(
        name,
        objects,
        sagas,
        services,
        migrations,
        conversions,
        with(webhooks, added),
        placedByPrefix,
        indexes,
        inFeed);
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
        inFeed);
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
        inFeed);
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
        with(inFeed, type));
  }

  private static <T> List<T> with(List<T> list, T last) {
    List<T> more = new ArrayList<>(list);
    more.add(last);
    return more;
  }
}
