package dev.skald.model.catalog;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Children;
import dev.skald.api.Index;
import dev.skald.api.Keyed;
import dev.skald.api.Message;
import dev.skald.api.ObjectType;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.Parts;
import dev.skald.model.deploy.Schema;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds an application's types, messages and actions, by stored name or by class. */
public final class Catalog {
  private final Map<String, ObjectModel> objects = new LinkedHashMap<>();
  private final Map<Class<?>, Handler> handlers = new HashMap<>();
  private final Map<String, TreeMap<Integer, SagaModel>> sagas = new LinkedHashMap<>();
  private final Map<String, ServiceModel> services = new LinkedHashMap<>();
  private final Map<Class<?>, ActionModel> actions = new HashMap<>();
  private final Map<Class<?>, Codec<Object>> valueCodecs = new ConcurrentHashMap<>();
  private final Map<String, List<IndexModel>> indexesByType = new HashMap<>();
  private final List<IndexModel> indexes;
  private final Set<String> prefixed;
  private final Set<String> inFeed;
  private final Codecs codecs;
  private final Measures measures = new Measures();
  private final AnswerTypes answerTypes;
  private final KeptResults keptResults;
  private final Manifest manifest;
  private final long digest;
  private final long manifestDigest;
  private final long indexStamp;
  private final long code;
  private final ClassPath classPath;

  /** Throws IllegalArgumentException, naming the mistake, if the application is not well formed. */
  public Catalog(App app) {
    this(app, 0, new ClassPath(0, 0));
  }

  /** The same, for a node whose application's files have that {@link #code}. */
  public Catalog(App app, long code, ClassPath classPath) {
    this(app, code, classPath, Format.newest());
  }

  /** The same, for a simulated node whose release knows no later format than that. */
  public Catalog(App app, long code, ClassPath classPath, int format) {
    this.classPath = classPath;
    this.code = code;

    codecs = new Codecs(app);
    answerTypes = new AnswerTypes(codecs::versionOf);
    keptResults = new KeptResults(codecs, answerTypes);
    for (ObjectType<?> type : app.objects()) {
      ObjectModel model = new ObjectModel(type, codecs);
      Declarations.putOnce(objects, type.name(), model, "object type");
      Declarations.entryTypes(model.stateType()).forEach(this::entryCodec);
      model.handlers().forEach(h -> Declarations.putOnce(handlers, h.type(), h, "message"));
    }
    List<Saga<?, ?>> children = app.sagas().stream().flatMap(Catalog::childrenOf).toList();
    for (Saga<?, ?> saga : app.sagas()) {
      boolean childType = children.stream().anyMatch(child -> child.name().equals(saga.name()));
      if (objects.containsKey(saga.name())) {
        throw new IllegalArgumentException(saga.name() + " names both an object type and a saga");
      }
      var versions = sagas.computeIfAbsent(saga.name(), name -> new TreeMap<>());
      Declarations.putOnce(
          versions,
          saga.version(),
          new SagaModel(saga, codecs, childType, measures),
          saga.name() + " version");
    }
    children.forEach(this::requireDeclared);
    for (Service<?> service : app.services()) {
      ServiceModel model = new ServiceModel(service, codecs, measures);
      Declarations.putOnce(services, service.name(), model, "service");
      model.actions().forEach(a -> Declarations.putOnce(actions, a.type(), a, "action"));
    }
    prefixed = declaredTypes(app.placedByPrefix(), "place by prefix");
    inFeed = declaredTypes(app.inFeed(), "add to the feed");
    indexes = app.indexes().stream().map(this::addIndex).toList();
    objects.values().forEach(object -> object.indexBy(indexesOf(object.name())));
    sagas.keySet().forEach(this::indexSagas);
    objects.values().forEach(this::hashAnswers);
    manifest = describe(format);
    digest = manifest.identity();
    manifestDigest = manifest.digest();
    indexStamp = stampOf(classPath.forIndexes());
  }

  private void indexSagas(String type) {
    List<IndexModel> declared = indexesOf(type);
    List<StoredFields> forms =
        declared.stream().anyMatch(IndexModel::readsInput)
            ? plansOf(type).stream().map(plan -> plan.indexBy(declared)).toList()
            : List.of();
    declared.forEach(index -> index.sealWith(index.readsInput() ? forms : List.of()));
  }

  /** Configuration may shape the application, and the initial states that fill in added fields. */
  private long stampOf(long classPath) {
    Output out = new Output(64).i64(classPath).i64(digest);
    indexes.forEach(index -> out.i64(index.seal()));
    for (ObjectModel object : objects.values()) {
      if (object.isIndexed()) {
        object.file(object.version(), Bytes.EMPTY).terms().forEach(term -> term.writeTo(out));
      }
    }
    return Bytes.hash(out.array(), 0, out.size());
  }

  /** Two builds are known to file every stored value alike only if they have the same stamp. */
  public long indexStamp() {
    return indexStamp;
  }

  private static Stream<Saga<?, ?>> childrenOf(Saga<?, ?> parent) {
    return parent.steps().stream()
        .filter(step -> step.work() instanceof Children)
        .map(step -> ((Children<?>) step.work()).saga());
  }

  private Set<String> declaredTypes(List<String> types, String purpose) {
    for (String type : types) {
      if (!objects.containsKey(type) && !sagas.containsKey(type)) {
        throw new IllegalArgumentException(
            "There is no object type or saga " + type + " to " + purpose);
      }
    }
    return Set.copyOf(types);
  }

  private void requireDeclared(Saga<?, ?> child) {
    SagaModel declared = saga(child.name(), child.version());
    if (declared == null
        || declared.terms().shape() != SagaModel.shapeOf(child)
        || !declared.saga().inputType().equals(child.inputType())) {
      throw new IllegalArgumentException(
          "Version %d of saga %s is a step of another, so add that same plan with app.saga"
              .formatted(child.version(), child.name()));
    }
  }

  private IndexModel addIndex(Index<?> index) {
    String type = typeOf(index);
    var versions = sagas.get(type);
    IndexModel model =
        versions == null
            ? IndexModel.ofObjects(index, objectOf(index.stateType()))
            : IndexModel.ofSagas(index, List.copyOf(versions.values()));
    List<IndexModel> ofType = indexesByType.computeIfAbsent(type, unused -> new ArrayList<>());
    if (ofType.stream().anyMatch(other -> other.name().equals(index.name()))) {
      throw new IllegalArgumentException(type + " has two indexes named " + index.name());
    }
    ofType.add(model);
    return model;
  }

  /** Now, since a type that Jackson can't describe must not fail a turn that has been applied. */
  private void hashAnswers(ObjectModel object) {
    answerTypes.hashOf(object.stateType());
    object.handlers().stream()
        .filter(Handler::exposed)
        .forEach(handler -> answerTypes.hashOf(handler.resultCodec().type()));
  }

  private Manifest describe(int format) {
    SortedSet<String> parts = new TreeSet<>();
    for (Handler handler : handlers.values()) {
      parts.add(handler.part());
      if (handler.kind() == Handler.Kind.STEP || handler.kind() == Handler.Kind.STEP_WITH_RESULT) {
        parts.add(Parts.undo(handler.owner(), handler.name()));
      }
    }
    actions.values().forEach(action -> parts.add(Parts.action(action.service(), action.name())));
    sagas.values().forEach(versions -> versions.values().forEach(plan -> parts.add(plan.part())));
    for (IndexModel index : indexes.stream().filter(IndexModel::readsInput).toList()) {
      parts.add(Parts.indexOnInput(index.type()));
      plansOf(index.type())
          .forEach(plan -> parts.add(Parts.indexedInput(index.type(), plan.saga().inputType())));
    }
    prefixed.forEach(type -> parts.add(Parts.prefix(type)));
    Schema schema = Schema.empty();
    codecs.describeIn(schema, this::storedName);
    StoredTypes types = new StoredTypes(schema);
    objects.values().forEach(object -> types.add(object, this::entryCodec));
    actions.values().forEach(types::add);
    sagas.values().forEach(versions -> versions.values().forEach(types::add));
    return new Manifest(format, parts, schema);
  }

  /** Messages and actions of different owners may share a name, so it includes the owner's. */
  private String storedName(Class<?> record) {
    Handler handler = handlers.get(record);
    ActionModel action = actions.get(record);
    String name = Declarations.storedName(record);
    return handler != null
        ? Parts.handler(handler.owner(), name)
        : action != null ? Parts.action(action.service(), name) : name;
  }

  /** The address of an object or a saga. One made in any other way may lack its placement. */
  public Address address(String type, String key) {
    return byPrefix(type) ? Address.byPrefix(type, key) : new Address(type, key);
  }

  public List<IndexModel> indexes() {
    return indexes;
  }

  public List<IndexModel> indexesOf(String type) {
    return indexesByType.getOrDefault(type, List.of());
  }

  /** The object type or the saga that an index finds. Throws IllegalArgumentException if none. */
  public String typeOf(Index<?> index) {
    if (index.saga().isEmpty()) {
      return objectOf(index.stateType()).name();
    } else if (!sagas.containsKey(index.saga())) {
      throw new IllegalArgumentException("There is no saga " + index.saga() + " to index");
    }
    return index.saga();
  }

  public boolean hasPrefixes() {
    return !prefixed.isEmpty();
  }

  public boolean byPrefix(String type) {
    return hasPrefixes() && prefixed.contains(type);
  }

  /** Whether the feed of changes has that object type's states, or that saga's outcomes. */
  public boolean isInFeed(String type) {
    return !inFeed.isEmpty() && inFeed.contains(type);
  }

  public KeptResults keptResults() {
    return keptResults;
  }

  public AnswerTypes answerTypes() {
    return answerTypes;
  }

  /** All that metrics time, in order of position. */
  public List<Measures.Measure> measures() {
    return measures.all();
  }

  public Manifest manifest() {
    return manifest;
  }

  /** A hash of the application's files, which shows changes that no manifest does, or else 0. */
  public long code() {
    return code;
  }

  public ClassPath classPath() {
    return classPath;
  }

  /** That of the {@link #manifest}. */
  public long digest() {
    return digest;
  }

  /** What a node reports to the directory. It may differ between the nodes of one build. */
  public long manifestDigest() {
    return manifestDigest;
  }

  /**
   * The plan to start in place of {@code wanted}: itself or, while some node lacks it, the highest
   * earlier version that every node has. Null if there is none.
   */
  public @Nullable SagaModel startable(SagaModel wanted, Agreement agreement) {
    if (agreement.everyNodeHas(wanted.part())) {
      return wanted;
    }
    var versions = requireNonNull(sagas.get(wanted.saga().name()));
    return versions.headMap(wanted.saga().version(), false).descendingMap().values().stream()
        .filter(plan -> agreement.everyNodeHas(plan.part()))
        .findFirst()
        .orElse(null);
  }

  /** Stores a saga's result for a callback that is not known yet. No bytes if it can't be. */
  public byte[] storeUndeclared(Object result) {
    return codecs.storeUndeclared(result);
  }

  /**
   * The plan to name in a signal that was written for {@code named}: one that takes the same signal
   * and that every node has, so that any of them can check its type. Failing that, {@code named}.
   */
  public SagaModel toSignal(SagaModel named, String signal, Agreement agreement) {
    return agreement.everyNodeHas(named.part())
        ? named
        : requireNonNull(sagas.get(named.saga().name())).descendingMap().values().stream()
            .filter(plan -> agreement.everyNodeHas(plan.part()))
            .filter(plan -> plan.takesSameSignal(signal, named))
            .findFirst()
            .orElse(named);
  }

  public Collection<ObjectModel> objects() {
    return objects.values();
  }

  public @Nullable ObjectModel object(String type) {
    return objects.get(type);
  }

  /** Throws IllegalArgumentException unless exactly one object type has that state. */
  public ObjectModel objectOf(Class<?> stateType) {
    List<ObjectModel> found =
        objects().stream().filter(model -> model.stateType() == stateType).toList();
    if (found.size() != 1) {
      throw new IllegalArgumentException(
          (found.isEmpty() ? "No" : "More than one")
              + " object type has the state "
              + stateType.getName());
    }
    return found.getFirst();
  }

  /** The highest version of each saga. */
  public List<SagaModel> sagas() {
    return sagas.values().stream().map(versions -> versions.lastEntry().getValue()).toList();
  }

  /** The highest version. */
  public @Nullable SagaModel saga(String type) {
    var versions = sagas.get(type);
    return versions == null ? null : versions.lastEntry().getValue();
  }

  public @Nullable SagaModel saga(String type, int version) {
    var versions = sagas.get(type);
    return versions == null ? null : versions.get(version);
  }

  /** Every version of a saga's plan. */
  public List<SagaModel> plansOf(String type) {
    var versions = sagas.get(type);
    return versions == null ? List.of() : List.copyOf(versions.values());
  }

  /** The plan of the children that a step runs. */
  public SagaModel childOf(SagaModel parent, int step) {
    Saga<?, ?> child = ((Children<?>) parent.step(step).work()).saga();
    return requireNonNull(saga(child.name(), child.version()));
  }

  public Collection<ServiceModel> services() {
    return services.values();
  }

  public @Nullable ServiceModel service(String name) {
    return services.get(name);
  }

  public Handler handlerOf(Message<?> message) {
    return declared(handlers, message, "the state of one of the application's object types");
  }

  public ActionModel actionOf(Action<?, ?> action) {
    return declared(actions, action, "the type of one of the application's services");
  }

  /**
   * The codec for the values of a keyed collection.
   *
   * @throws UnreadableException if they can't be stored, so that the work waits for another build
   */
  public Codec<Object> codecOf(Keyed<?> collection) {
    try {
      return entryCodec(collection.valueType());
    } catch (IllegalArgumentException unstorable) {
      throw new UnreadableException(String.valueOf(unstorable.getMessage()));
    }
  }

  private Codec<Object> entryCodec(Class<?> valueType) {
    return valueCodecs.computeIfAbsent(
        valueType, type -> codecs.codec(Json.type(type), Role.ENTRY));
  }

  private static <T> T declared(Map<Class<?>, T> known, Object value, String where) {
    T found = known.get(value.getClass());
    if (found == null) {
      throw new IllegalArgumentException(
          value.getClass().getName() + " must be a record declared inside " + where);
    }
    return found;
  }
}
