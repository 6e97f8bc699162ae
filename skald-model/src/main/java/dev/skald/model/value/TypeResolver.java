package dev.skald.model.value;

import dev.skald.api.Added;
import dev.skald.api.Conversion;
import dev.skald.api.Unknown;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Constants;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Raw;
import dev.skald.model.value.StoredType.Scalar;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.ResolvedRecursiveType;
import tools.jackson.databind.type.TypeFactory;

/** Turns a declared type into a {@link StoredType}, or refuses it. */
public final class TypeResolver {
  private static final TypeFactory TYPES = Names.JACKSON.getTypeFactory();

  /** A generic record can nest its own type argument without end. */
  private static final int MAX_DEPTH = 200;

  private static final Set<Class<?>> RAW =
      Set.of(Object.class, Number.class, JsonNode.class, ObjectNode.class, ArrayNode.class);

  private static final Map<Class<?>, Class<?>> PRIMITIVE_OPTIONALS =
      Map.of(
          OptionalInt.class, int.class,
          OptionalLong.class, long.class,
          OptionalDouble.class, double.class);

  private final Map<Class<?>, Conversion<?, ?>> conversions;
  private final Map<JavaType, StoredType> begun = new HashMap<>();
  private int depth;

  private TypeResolver(Map<Class<?>, Conversion<?, ?>> conversions) {
    this.conversions = conversions;
  }

  /**
   * Gives the stored form of {@code type}.
   *
   * @throws IllegalArgumentException naming the field and the remedy, if it has none
   */
  public static StoredType resolve(JavaType type, Map<Class<?>, Conversion<?, ?>> conversions) {
    return new TypeResolver(conversions).of(type, type.getRawClass().getSimpleName());
  }

  private StoredType of(JavaType declared, String place) {
    JavaType type =
        declared instanceof ResolvedRecursiveType self ? self.getSelfReferencedType() : declared;
    StoredType known = begun.get(type);
    if (known != null) {
      return known;
    } else if (++depth > MAX_DEPTH) {
      throw refusal(place, "its type has no end");
    }
    StoredType resolved = unseen(type, place);
    depth--;
    return resolved;
  }

  private StoredType unseen(JavaType type, String place) {
    Class<?> raw = type.getRawClass();
    Scalar.Kind scalar = Scalars.kindOf(raw);
    if (conversions.containsKey(raw)) {
      return converted(conversions.get(raw), place);
    } else if (scalar != null) {
      return new Scalar(raw, scalar);
    } else if (RAW.contains(raw)) {
      return new Raw(raw);
    } else if (raw == Optional.class) {
      return new Maybe(raw, of(type.containedTypeOrUnknown(0), place));
    } else if (PRIMITIVE_OPTIONALS.containsKey(raw)) {
      return new Maybe(raw, of(TYPES.constructType(PRIMITIVE_OPTIONALS.get(raw)), place));
    } else if (raw.isArray()) {
      return new Sequence(raw, of(type.getContentType(), place));
    } else if (Containers.isCollection(raw)) {
      return new Sequence(raw, member(raw, type.containedTypeOrUnknown(0), place));
    } else if (Containers.isMap(raw)) {
      JavaType key = type.getKeyType();
      JavaType keys = key.isJavaLangObject() ? TYPES.constructType(String.class) : key;
      return new Mapping(raw, member(raw, keys, place), of(type.getContentType(), place));
    } else if (raw.isEnum()) {
      return constants(raw, place);
    } else if (raw == Unknown.class) {
      throw refusal(place, "an Unknown must be a component of a record, which may have only one");
    } else if (raw.isRecord()) {
      return struct(type);
    } else if (isChoice(raw)) {
      return choice(type, place);
    }
    throw refusal(
        place,
        "%s is not a record, an enum, a sealed interface or one of the JDK's usual types. Make it one, or declare how to store it, as in app.storeAs(%2$s.class, String.class, %2$s::toString, %2$s::parse)"
            .formatted(raw.getName(), raw.getSimpleName()));
  }

  /** A container that sorts is read back in the natural order, so its members must have one. */
  private StoredType member(Class<?> container, JavaType declared, String place) {
    StoredType member = of(declared, place);
    if (Containers.sorts(container)
        && !(member instanceof Raw)
        && !Comparable.class.isAssignableFrom(Scalars.boxed(member.type()))) {
      throw refusal(
          place,
          "a comparator can't be stored, so %s must be Comparable to be in a %s"
              .formatted(member.type().getSimpleName(), container.getSimpleName()));
    }
    return member;
  }

  @SuppressWarnings("unchecked") // Each is given only values of its declared class.
  private StoredType converted(Conversion<?, ?> conversion, String place) {
    return new Converted(
        conversion.type(),
        of(TYPES.constructType(conversion.stored()), place),
        (Function<Object, Object>) conversion.to(),
        (Function<Object, Object>) conversion.from());
  }

  private static Constants constants(Class<?> type, String place) {
    List<String> names =
        Stream.of(type.getEnumConstants()).map(each -> Names.of((Enum<?>) each)).toList();
    if (Set.copyOf(names).size() < names.size()) {
      throw refusal(place, "two constants of " + type.getSimpleName() + " have the same name");
    }
    return new Constants(type, names);
  }

  private Struct struct(JavaType type) {
    Struct struct = new Struct(type.getRawClass());
    begun.put(type, struct);
    Names names = new Names(struct.type());
    Set<String> taken = new HashSet<>();
    RecordComponent[] components = struct.type().getRecordComponents();
    for (int i = 0; i < components.length; i++) {
      RecordComponent component = components[i];
      String place = struct.type().getSimpleName() + "." + component.getName();
      if (component.getType() == Unknown.class && struct.unknown == null) {
        struct.unknown = field("", i, new Raw(Unknown.class), component, place);
      } else if (names.isIgnored(component)) {
        throw new IgnoredComponentException(place);
      } else {
        JavaType declared = TYPES.resolveMemberType(component.getGenericType(), type.getBindings());
        Field field = field(names.of(component), i, of(declared, place), component, place);
        if (!taken.add(field.name())) {
          throw refusal(place, "another field is also called " + field.name());
        }
        if (names.narrowsType(component) && isOpen(field.type())) {
          throw refusal(
              place,
              "storage goes by its declared type, and not by the class that its annotation gives. Declare that class in place of Object");
        }
        struct.fields.add(field);
      }
    }
    return struct;
  }

  /** Whether it is an {@code Object}, or a container of them. */
  private static boolean isOpen(StoredType type) {
    return switch (type) {
      case Maybe maybe -> isOpen(maybe.content());
      case Sequence items -> isOpen(items.item());
      case Mapping map -> isOpen(map.value());
      default -> type.type() == Object.class;
    };
  }

  private static Field field(
      String name, int index, StoredType type, RecordComponent component, String place) {
    return new Field(
        name,
        index,
        type,
        Nullability.isNullable(component),
        addedOf(component),
        getter(component, place));
  }

  /** The JSON in its {@code @Added}, which Kotlin puts on the field alone. */
  public static @Nullable String addedOf(RecordComponent component) {
    Added added = component.getAnnotation(Added.class);
    try {
      var field = component.getDeclaringRecord().getDeclaredField(component.getName());
      added = added == null ? field.getAnnotation(Added.class) : added;
    } catch (NoSuchFieldException impossible) {
      throw new IllegalStateException(impossible);
    }
    return added == null ? null : added.value();
  }

  /** Reads the field, since an accessor of the record's own may return something else. */
  static MethodHandle getter(RecordComponent component, String place) {
    try {
      var field = component.getDeclaringRecord().getDeclaredField(component.getName());
      field.trySetAccessible();
      return MethodHandles.lookup()
          .unreflectGetter(field)
          .asType(MethodType.methodType(component.getType(), Object.class));
    } catch (ReflectiveOperationException closed) {
      throw refusal(place, "its module does not open its package to Skald");
    }
  }

  private boolean isChoice(Class<?> type) {
    return Modifier.isAbstract(type.getModifiers())
        && !type.isEnum()
        && !conversions.containsKey(type)
        && type.getClassLoader() != null
        && !new Names(type).subtypes().isEmpty();
  }

  private Choice choice(JavaType type, String place) {
    Choice choice = new Choice(type.getRawClass());
    begun.put(type, choice);
    addMembers(choice, type, place);
    return choice;
  }

  private void addMembers(Choice choice, JavaType parent, String place) {
    for (Class<?> subtype : new Names(parent.getRawClass()).subtypes()) {
      JavaType type =
          subtype.getTypeParameters().length == 0
              ? TYPES.constructType(subtype)
              : TYPES.constructSpecializedType(parent, subtype);
      if (isChoice(subtype)) {
        addMembers(choice, type, place);
        continue;
      }
      String tag = new Names(subtype).tag();
      StoredType other = choice.members.put(tag, of(type, place));
      if (other != null && other.type() != subtype) {
        throw refusal(
            place,
            "two kinds of %s are called %s, so rename one with @JsonTypeName"
                .formatted(choice.type().getSimpleName(), tag));
      }
    }
  }

  static IllegalArgumentException refusal(String place, String why) {
    return new IllegalArgumentException(place + " can't be stored: " + why);
  }
}
