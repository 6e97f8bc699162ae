package dev.skald.api;

import java.math.BigInteger;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds objects or sagas by the values of their fields. Add it with {@link App#index}. Each method
 * returns a new one.
 *
 * <p>A field is named by its record component, with dots for those of nested records, as in {@code
 * "shipment.customer"}. A saga has the fields {@code "input"}, {@code "status"}, {@code "step"},
 * {@code "stalled"}, {@code "awaiting"} and {@code "startedAt"}. A field is absent if it is null,
 * an empty {@code Optional} or empty text.
 *
 * @param <T> the state of the objects that it finds, or {@code Void} for sagas
 * @param saga the name of the sagas that it finds, or empty for objects
 * @param fields those whose values a look-up gives. Whatever has one absent is left out.
 * @param order the field that orders it, or empty for the order of keys
 * @param counted whether it keeps {@link Totals}
 * @param summed the field that those add up, or empty
 */
public record Index<T>(
    Class<T> stateType,
    String saga,
    String name,
    List<String> fields,
    List<Condition> conditions,
    String order,
    boolean counted,
    String summed) {
  /**
   * A part of an ordered index, and the direction in which to read it. Each bound is the text of a
   * number or a time, or is empty. Each method returns a new one.
   */
  public record Range(String from, String to, boolean reverse) {
    public static final Range ALL = new Range("", "", false);

    /** Keeps those at or above that number or time. */
    public Range from(Object least) {
      return new Range(textOf(least), to, reverse);
    }

    /** Keeps those below that number or time. */
    public Range to(Object bound) {
      return new Range(from, textOf(bound), reverse);
    }

    /** Gives the greatest first. */
    public Range reversed() {
      return new Range(from, to, true);
    }

    private static String textOf(Object bound) {
      return (bound instanceof Date date ? date.toInstant() : bound).toString();
    }
  }

  /** How many an index has under some values, and the sum of their field, or 0 if it sums none. */
  public record Totals(long count, BigInteger sum) {}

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
    return new Index<>(stateType, "", name, List.of(), List.of(), "", false, "");
  }

  /** An index of all the sagas of that name, whatever their version. */
  public static Index<Void> of(Saga<?, ?> saga, String name) {
    return new Index<>(Void.class, saga.name(), name, List.of(), List.of(), "", false, "");
  }

  /** Adds fields. A look-up gives one value for each, in this order. */
  public Index<T> by(String... more) {
    List<String> all = Stream.concat(fields.stream(), Stream.of(more)).toList();
    return new Index<>(stateType, saga, name, all, conditions, order, counted, summed);
  }

  /** Orders each value's rows by a number or a time, and leaves out those in which it is absent. */
  public Index<T> orderBy(String field) {
    return new Index<>(stateType, saga, name, fields, conditions, named(field), counted, summed);
  }

  /** Keeps a count for each value. */
  public Index<T> counting() {
    return new Index<>(stateType, saga, name, fields, conditions, order, true, summed);
  }

  /** Keeps a count for each value, and the sum of a whole number, which is 0 where it is absent. */
  public Index<T> summing(String field) {
    return new Index<>(stateType, saga, name, fields, conditions, order, true, named(field));
  }

  private static String named(String field) {
    if (field.isEmpty()) {
      throw new IllegalArgumentException("The name of an index's field can't be empty");
    }
    return field;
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
        stateType,
        saga,
        name,
        fields,
        Stream.concat(conditions.stream(), added).toList(),
        order,
        counted,
        summed);
  }

  private static List<Object> listOf(Object first, Object[] others) {
    return Stream.concat(Stream.of(first), Stream.of(others)).toList();
  }
}
