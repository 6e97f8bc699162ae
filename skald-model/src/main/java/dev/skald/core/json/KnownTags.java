package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonTypeId;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.PolymorphicTypeValidator;
import tools.jackson.databind.jsontype.TypeIdResolver;
import tools.jackson.databind.jsontype.TypeResolverBuilder;
import tools.jackson.databind.jsontype.TypeResolverProvider;
import tools.jackson.databind.jsontype.impl.StdTypeResolverBuilder;

/**
 * Keeps a {@code defaultImpl} from taking the place of a newer build's subtype, which the next
 * write would erase. It still reads its own tag, and values from before their type had one.
 */
final class KnownTags extends TypeResolverProvider {
  private static final long serialVersionUID = 1;

  /** Only a subclass of the builder may set a provider. */
  private static final class Builder extends JsonMapper.Builder {
    Builder(JsonFactory factory) {
      super(factory);
      typeResolverProvider(new KnownTags());
    }
  }

  static JsonMapper.Builder builder(JsonFactory factory) {
    return new Builder(factory);
  }

  @Override
  protected TypeResolverBuilder<?> _constructStdTypeResolverBuilder(
      MapperConfig<?> config, JsonTypeInfo.Value tag, JavaType base, JavaType annotated) {
    return new Resolvers(tag, annotated);
  }

  /** Jackson 3.1, which Spring Boot supplies, has only this one. */
  @Override
  @SuppressWarnings("deprecation")
  protected TypeResolverBuilder<?> _constructStdTypeResolverBuilder(
      MapperConfig<?> config, JsonTypeInfo.Value tag, JavaType base) {
    return new Resolvers(tag);
  }

  private static final class Resolvers extends StdTypeResolverBuilder {
    private final JsonTypeInfo.Value tag;

    Resolvers(JsonTypeInfo.Value tag, JavaType annotated) {
      super(tag, annotated);
      this.tag = tag;
    }

    @SuppressWarnings("deprecation")
    Resolvers(JsonTypeInfo.Value tag) {
      super(tag);
      this.tag = tag;
    }

    @Override
    protected TypeIdResolver idResolver(
        DatabindContext context,
        JavaType type,
        PolymorphicTypeValidator validator,
        Collection<NamedType> subtypes,
        boolean writing,
        boolean reading) {
      TypeIdResolver ids = super.idResolver(context, type, validator, subtypes, writing, reading);
      Class<?> fallback = getDefaultImpl();
      return reading && fallback != null && !choosesItsTag(fallback, tag, subtypes)
          ? new Ids(ids, fallback)
          : ids;
    }
  }

  /** Whether its values may write any tag, such as the unknown one that they were read with. */
  private static boolean choosesItsTag(
      Class<?> fallback, JsonTypeInfo.Value tag, @Nullable Collection<NamedType> subtypes) {
    if (tag.getInclusionType() != JsonTypeInfo.As.EXISTING_PROPERTY) {
      return !Annotations.isJdk(fallback)
          && Annotations.all(fallback).anyMatch(JsonTypeId.class::isInstance);
    }
    List<String> fields = Fields.stored(fallback).stream().map(Field::getName).toList();
    boolean named =
        subtypes != null
            && subtypes.stream()
                .anyMatch(listed -> listed.getType() == fallback && listed.hasName());
    return !named
        || (tag.getIdVisible()
            && Annotations.describe(fallback).findProperties().stream()
                .anyMatch(
                    property ->
                        property.getName().equals(tag.getPropertyName())
                            && fields.contains(property.getInternalName())));
  }

  private record Ids(TypeIdResolver own, Class<?> fallback) implements TypeIdResolver {
    /** Null has Jackson take the fallback, which need not be listed as a subtype. */
    @Override
    public @Nullable JavaType typeFromId(DatabindContext context, String id) {
      JavaType type = own.typeFromId(context, id);
      if (type == null
          && context instanceof DeserializationContext reading
          && !id.equals(own.idFromValueAndType(context, null, fallback))) {
        throw Problems.field(reading.getParser(), "has a type's tag that this build lacks");
      }
      return type;
    }

    @Override
    public void init(JavaType base) {
      own.init(base);
    }

    @Override
    public String idFromValue(DatabindContext context, Object value) {
      return own.idFromValue(context, value);
    }

    @Override
    public String idFromValueAndType(DatabindContext context, Object value, Class<?> type) {
      return own.idFromValueAndType(context, value, type);
    }

    @Override
    public String idFromBaseType(DatabindContext context) {
      return own.idFromBaseType(context);
    }

    @Override
    public String getDescForKnownTypeIds() {
      return own.getDescForKnownTypeIds();
    }

    @Override
    public JsonTypeInfo.Id getMechanism() {
      return own.getMechanism();
    }
  }
}
