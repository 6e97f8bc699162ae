package dev.skald.api;

import java.util.List;
import java.util.stream.Stream;

/**
 * Finds objects or sagas by the values of their fields. Add it with {@link App#index}. Each method
 * returns a new one.
 *
 * <p>A field is named by its record component, with dots for those of nested records, as in {@code
 * "shipment.customer"}. A saga has the fields {@code "input"}, {@code "status"} and {@code
 * "awaiting"}. A field is absent if it is null, an empty {@code Optional} or empty text.
 *
 * @param <T> the state of the objects that it finds, or {@code Void} for sagas
 * @param saga the name of the sagas that it finds, or empty for objects
 * @param fields those whose values a look-up gives. Whatever has one absent is left out.
 */
public record Index<T>(
    Class<T> stateType, String saga, String name, List<String> fields, List<Condition> conditions) {
  /** How a condition compares a field with its operands. */
  public enum Comparison {
    ONE_OF,
    NONE_OF,
    BELOW,
    ABOVE,
    PRESENT,
    ABSENT
  }

  /** What must hold for an object or a saga to be in the index. */
  public record Condition(String field, Comparison comparison, List<Object> operands) {
    public Condition {
      operands = List.copyOf(operands);
    }
  }

  public Index {
    Names.check("index", name);
    fields = List.copyOf(fields);
    conditions = List.copyOf(conditions);
  }

  /** An index of all the objects with that state. */
  public static <S extends Record> Index<S> of(Class<S> stateType, String name) {
    return new Index<>(stateType, "", name, List.of(), List.of());
  }

  /** An index of all the sagas of that name, whatever their version. */
  public static Index<Void> of(Saga<?, ?> saga, String name) {
    return new Index<>(Void.class, saga.name(), name, List.of(), List.of());
  }

  /** Adds fields. A look-up gives one value for each, in this order. */
  public Index<T> by(String... more) {
    List<String> all = Stream.concat(fields.stream(), Stream.of(more)).toList();
    return new Index<>(stateType, saga, name, all, conditions);
  }

  /** Keeps only those whose field has one of these values. */
  public Index<T> where(String field, Object value, Object... others) {
    return with(field, Comparison.ONE_OF, listOf(value, others));
  }

  /** Keeps only those whose field has none of these values, or is absent. */
  public Index<T> whereNot(String field, Object value, Object... others) {
    return with(field, Comparison.NONE_OF, listOf(value, others));
  }

  /** Keeps only those whose field is a whole number less than {@code bound}. */
  public Index<T> whereBelow(String field, long bound) {
    return with(field, Comparison.BELOW, List.of(bound));
  }

  /** Keeps only those whose field is a whole number greater than {@code bound}. */
  public Index<T> whereAbove(String field, long bound) {
    return with(field, Comparison.ABOVE, List.of(bound));
  }

  public Index<T> wherePresent(String field) {
    return with(field, Comparison.PRESENT, List.of());
  }

  public Index<T> whereAbsent(String field) {
    return with(field, Comparison.ABSENT, List.of());
  }

  private Index<T> with(String field, Comparison comparison, List<Object> operands) {
    Stream<Condition> added = Stream.of(new Condition(field, comparison, operands));
    return new Index<>(
        stateType, saga, name, fields, Stream.concat(conditions.stream(), added).toList());
  }

  private static List<Object> listOf(Object first, Object[] others) {
    return Stream.concat(Stream.of(first), Stream.of(others)).toList();
  }
}
