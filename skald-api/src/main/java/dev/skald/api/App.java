package dev.skald.api;

import java.util.ArrayList;
import java.util.List;

/** An application: its object types, sagas and services. Each method returns a new one. */
public record App(
    String name, List<ObjectType<?>> objects, List<Saga<?, ?>> sagas, List<Service<?>> services) {
  public App {
    Names.check("application", name);
    objects = List.copyOf(objects);
    sagas = List.copyOf(sagas);
    services = List.copyOf(services);
  }

  public static App named(String name) {
    return new App(name, List.of(), List.of(), List.of());
  }

  /** Adds an object type, whose objects start in the state {@code initial}. */
  public App object(String type, Object initial) {
    return object(ObjectType.of(type, initial));
  }

  public App object(ObjectType<?> type) {
    return new App(name, with(objects, type), sagas, services);
  }

  /** Adds a saga. Of several versions, clients start the highest. */
  public App saga(Saga<?, ?> saga) {
    return new App(name, objects, with(sagas, saga), services);
  }

  public App service(Service<?> service) {
    return new App(name, objects, sagas, with(services, service));
  }

  private static <T> List<T> with(List<T> list, T last) {
    List<T> more = new ArrayList<>(list);
    more.add(last);
    return more;
  }
}
