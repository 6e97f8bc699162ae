package dev.skald.model.catalog;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Index;
import dev.skald.api.Plan;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.lang.invoke.MethodType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** One index: which {@link Term} an object or a saga has in it, if any. */
public final class IndexModel {
  /** The seal of an index that reads a field through a conversion. */
  public static final long NO_SEAL = 0;

  /** A saga's statuses, as clients see them. */
  public static final List<String> STATUSES =
      List.of("running", "compensating", "completed", "compensated");

  /**
   * What an index sees of a saga.
   *
   * @param awaiting a signal that it waits for, or empty
   * @param step as its status shows it
   */
  public record SagaFields<I>(
      I input,
      String status,
      String awaiting,
      String step,
      boolean stalled,
      Optional<Instant> startedAt) {}

  private record Filter(FieldPath field, Index.Comparison comparison, List<String> operands) {
    boolean passes(@Nullable Object value) {
      return switch (comparison) {
        case ONE_OF -> value != null && operands.contains(FieldPath.filedAs(value));
        case NONE_OF -> value == null || !operands.contains(FieldPath.filedAs(value));
        case BELOW -> value instanceof Number number && number.longValue() < bound();
        case ABOVE -> value instanceof Number number && number.longValue() > bound();
        case PRESENT -> value != null;
        case ABSENT -> value == null;
      };
    }

    private long bound() {
      return Long.parseLong(operands.getFirst());
    }
  }

  private final String type;
  private final Index<?> declared;

  /** For the fields of a saga that are text but have few values, those values. */
  private final Map<String, List<String>> choices;

  private final List<FieldPath> fields;
  private final List<Filter> filters;
  private final @Nullable FieldPath order;
  private final @Nullable FieldPath summed;
  private final boolean readsStep;
  private final long id;

  /** Set once all the indexes of its type are known. */
  private long seal;

  static IndexModel ofObjects(Index<?> index, ObjectModel object) {
    return new IndexModel(index, object.name(), Json.type(object.stateType()), Map.of());
  }

  /** {@code plans} are in order of version. */
  static IndexModel ofSagas(Index<?> index, List<SagaModel> plans) {
    SagaModel latest = plans.getLast();
    JavaType root =
        Json.mapper()
            .getTypeFactory()
            .constructParametricType(
                SagaFields.class,
                MethodType.methodType(latest.saga().inputType()).wrap().returnType());
    List<String> signals =
        plans.stream()
            .flatMap(plan -> plan.saga().steps().stream())
            .filter(step -> step.kind().waits())
            .map(Plan.Entry::name)
            .distinct()
            .toList();
    Map<String, List<String>> choices = Map.of("status", STATUSES, "awaiting", signals);
    return new IndexModel(index, index.saga(), root, choices);
  }

  private IndexModel(
      Index<?> declared, String type, JavaType root, Map<String, List<String>> choices) {
    this.declared = declared;
    this.type = type;
    this.choices = choices;
    try {
      fields =
          declared.fields().stream()
              .map(name -> new FieldPath(root, name).requireComparable())
              .toList();
      filters = declared.conditions().stream().map(condition -> filterOf(root, condition)).toList();
      order = declared.order().isEmpty() ? null : new FieldPath(root, declared.order());
      summed = declared.summed().isEmpty() ? null : new FieldPath(root, declared.summed());
      if (order != null && !Ranks.canRank(order.type)) {
        throw new IllegalArgumentException(order.name + " must be a number or a time");
      } else if (summed != null && !summed.isWholeNumber()) {
        throw new IllegalArgumentException(summed.name + " must be a whole number");
      }
    } catch (IllegalArgumentException mistake) {
      throw new IllegalArgumentException("In " + this + ", " + mistake.getMessage(), mistake);
    }
    readsStep = findsSagas() && paths().anyMatch(path -> path.startsWith("step"));
    id = hashOfDefinition();
  }

  private Filter filterOf(JavaType root, Index.Condition condition) {
    FieldPath field = new FieldPath(root, condition.field());
    Index.Comparison comparison = condition.comparison();
    if ((comparison == Index.Comparison.BELOW || comparison == Index.Comparison.ABOVE)
        && !field.isWholeNumber()) {
      throw new IllegalArgumentException(field.name + " must be a whole number");
    }
    return new Filter(
        field,
        comparison,
        condition.operands().stream()
            .map(value -> canonical(field.requireComparable(), textOf(value)))
            .sorted()
            .toList());
  }

  /** The constants keep the ids, and so the entries, that earlier releases gave to ended sagas. */
  private long hashOfDefinition() {
    Output out = new Output(128).string(type).string(name()).varint(0).varint(fields.size());
    for (FieldPath field : fields) {
      out.string(field.name).string("");
    }
    for (Filter filter : filters) {
      out.string(filter.field.name).string(filter.comparison.name());
      out.bool(false).list(filter.operands, out::string);
    }
    if (!isPlain()) {
      out.string(declared.order()).bool(isCounted()).string(declared.summed());
    }
    return Bytes.getLong(Sha256.of(out.toBytes()), 0);
  }

  /** {@code forms} are those of the state, or of each plan's input. */
  void sealWith(List<StoredFields> forms) {
    Set<Long> distinct = new TreeSet<>();
    for (StoredFields form : forms) {
      Output out = new Output(128);
      storedPaths().forEach(path -> form.writeForm(path, out));
      distinct.add(Bytes.getLong(Sha256.of(out.toBytes()), 0));
    }
    Output all = new Output(64).i64(id);
    distinct.forEach(all::i64);
    if (order != null && (order.type == Double.class || order.type == Float.class)) {
      all.u8(1); // Release 0.6.0 left out NaN and the infinities, so its work must be checked.
    }
    boolean byCode = forms.stream().anyMatch(form -> storedPaths().anyMatch(form::needsCode));
    seal = byCode ? NO_SEAL : Bytes.getLong(Sha256.of(all.toBytes()), 0);
  }

  /**
   * A hash of its definition and of how its fields are stored, or {@link #NO_SEAL}. Builds that
   * have the same seal file alike whatever they can read without the application's code.
   */
  public long seal() {
    return seal;
  }

  /** The paths that lead into a state or an input. */
  Stream<FieldPath> storedPaths() {
    return paths().filter(path -> !findsSagas() || path.startsWith("input"));
  }

  /** Whether it finds sagas, and looks at their inputs. */
  public boolean readsInput() {
    return findsSagas() && paths().anyMatch(path -> path.startsWith("input"));
  }

  private Stream<FieldPath> paths() {
    return Stream.of(
            fields.stream(),
            filters.stream().map(Filter::field),
            Stream.ofNullable(order),
            Stream.ofNullable(summed))
        .flatMap(paths -> paths);
  }

  public boolean readsStep() {
    return readsStep;
  }

  public boolean isOrdered() {
    return order != null;
  }

  public boolean isCounted() {
    return declared.counted();
  }

  public boolean isSummed() {
    return summed != null;
  }

  /** Whether it only finds, and neither orders nor counts. */
  public boolean isPlain() {
    return !isOrdered() && !isCounted();
  }

  /** The rank of a look-up's bound. Throws IllegalArgumentException if there can be none. */
  public String rankOf(String name, String bound) {
    return Ranks.ofBound(name, bound, requireNonNull(order).type);
  }

  /** A value as a look-up gives it. */
  public static String textOf(Object value) {
    return value instanceof Enum<?> constant ? constant.name() : value.toString();
  }

  /** A hash of its definition, so that a changed index is another one. It is stored. */
  public long id() {
    return id;
  }

  public String type() {
    return type;
  }

  public String name() {
    return declared.name();
  }

  public boolean findsSagas() {
    return !declared.saga().isEmpty();
  }

  public List<String> fields() {
    return declared.fields();
  }

  /**
   * A saga has the terms of each of its {@code sagaFields}. An object gives any one value there.
   */
  static Filing file(
      List<IndexModel> indexes, StoredFields.@Nullable Reader stored, List<?> sagaFields) {
    Set<Term> terms = new LinkedHashSet<>();
    List<IndexModel> byCode = new ArrayList<>();
    for (IndexModel index : indexes) {
      int before = stored == null ? 0 : stored.readsByCode;
      for (Object saga : sagaFields) {
        Term term =
            index.termOf(
                path ->
                    index.findsSagas() && !path.startsWith("input")
                        ? FieldPath.valueIn(saga, path.steps)
                        : requireNonNull(stored).valueOf(path));
        if (term != null) {
          terms.add(term);
        }
      }
      if (stored != null && stored.readsByCode > before) {
        byCode.add(index);
      }
    }
    return new Filing(List.copyOf(terms), byCode);
  }

  /** The terms of a saga in indexes that do not read its input. */
  public static List<Term> termsOf(List<IndexModel> indexes, SagaFields<?> saga) {
    return file(indexes, null, List.of(saga)).terms();
  }

  private @Nullable Term termOf(Function<FieldPath, @Nullable Object> valueOf) {
    for (Filter filter : filters) {
      if (!filter.passes(valueOf.apply(filter.field))) {
        return null;
      }
    }
    List<String> values = new ArrayList<>(fields.size());
    for (FieldPath field : fields) {
      Object value = valueOf.apply(field);
      if (value == null) {
        return null;
      }
      values.add(FieldPath.filedAs(value));
    }
    Object ranked = order == null ? null : valueOf.apply(order);
    String rank = order == null ? "" : ranked == null ? null : Ranks.of(ranked);
    long amount = summed != null && valueOf.apply(summed) instanceof Number n ? n.longValue() : 0;
    return rank == null ? null : Term.of(id, values).with(rank, isCounted() ? amount : null);
  }

  /** The term that a look-up asks for. Throws IllegalArgumentException if there can be none. */
  public Term termFor(List<String> values) {
    if (values.size() != fields.size()) {
      throw new IllegalArgumentException(
          this
              + (fields.isEmpty()
                  ? " takes no value"
                  : " takes one value for each of " + fields()));
    }
    return Term.of(
        id,
        IntStream.range(0, values.size())
            .mapToObj(i -> canonical(fields.get(i), values.get(i)))
            .toList());
  }

  private String canonical(FieldPath field, String value) {
    List<String> allowed = choices.get(field.name);
    if (allowed != null && !allowed.contains(value)) {
      throw new IllegalArgumentException(
          "the value of " + field.name + " must be one of " + allowed);
    }
    return field.canonical(value);
  }

  @Override
  public String toString() {
    return "the index " + name() + " of " + type;
  }
}
