package dev.skald.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A kind of durable object. A field added to its state takes its value from {@code initial}; any
 * other change of the state needs a migration.
 *
 * @param initial the state of an object never written. Its record declares the messages.
 * @param journalRetention how long journal entries are kept; the cluster's setting if empty
 * @param migrations each turns the state of one version into that of the next
 */
public record ObjectType<S>(
    String name, S initial, Optional<Duration> journalRetention, List<Migration<?>> migrations) {
  /** Reads stored state as {@code initial}'s type, and returns it in the next version's form. */
  public record Migration<T extends Record>(T initial, Function<T, ?> change) {}

  public ObjectType {
    Names.check("object type", name);
    journalRetention.ifPresent(retention -> Names.checkPositive("Retention", retention));
    migrations = List.copyOf(migrations);
  }

  public static <S> ObjectType<S> of(String name, S initial) {
    return new ObjectType<>(name, initial, Optional.empty(), List.of());
  }

  public ObjectType<S> withJournalRetention(Duration retention) {
    return new ObjectType<>(name, initial, Optional.of(retention), migrations);
  }

  /**
   * Adds the next version of the state. Keep every migration, oldest first.
   *
   * @param oldInitial the initial state of the version being replaced. It supplies any field that
   *     was added after an object was last written.
   */
  public <T extends Record> ObjectType<S> withMigration(T oldInitial, Function<T, ?> change) {
    List<Migration<?>> more = new ArrayList<>(migrations);
    more.add(new Migration<>(oldInitial, change));
    return new ObjectType<>(name, initial, journalRetention, more);
  }
}
