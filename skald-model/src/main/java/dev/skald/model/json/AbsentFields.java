package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.model.json.Inclusion.Omitted;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads the records of an answer, which another build may have written. A field may be absent only
 * if its declaration says what it then is, and not beside an unknown field, which may be the same
 * one renamed. A record that the {@link TypeHash} covers is known to be the same in both builds.
 */
final class AbsentFields extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** The attribute that holds {@link TypeHash#covered}. */
  static final Object COVERED = new Object();

  private AbsentFields() {}

  static JsonMapper.Builder addTo(JsonMapper.Builder mapper) {
    return mapper
        .annotationIntrospector(new SeeingEveryField())
        .addModule(new SimpleModule("absent").setDeserializerModifier(new AbsentFields()))
        .addHandler(new Renames());
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier bean,
      BeanDeserializerBuilder builder) {
    CheckedInstantiator.install(builder, bean.getType(), AbsentFields::fill);
    return builder;
  }

  private static boolean fill(
      JavaType record,
      RecordField field,
      SettableBeanProperty property,
      PropertyValueBuffer given,
      DeserializationContext context) {
    if (given.hasParameter(property)) {
      return false;
    }
    Class<?> raw = record.getRawClass();
    boolean same = context.getAttribute(COVERED) instanceof Set<?> covered && covered.contains(raw);
    Omitted omitted = Inclusion.omitted(raw, field.name());
    String added = field.added();
    if (omitted == Omitted.EMPTY) {
      given.assignParameter(
          property, context.findRootValueDeserializer(field.type()).getEmptyValue(context));
    } else if (!same && added != null) {
      given.assignParameter(
          property, context.readTreeAsValue(Json.tree(added.getBytes(UTF_8)), field.type()));
    } else if (property.isIgnorable() || (omitted == Omitted.NOTHING && !field.optional())) {
      throw Problems.field(context.getParser(), "is absent, and is neither optional nor @Added")
          .prependPath(record, field.name());
    }
    return !same;
  }

  /** Jackson tells of a record's unknown fields just after it has made the record. */
  private static final class Renames extends DeserializationProblemHandler {
    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        ValueDeserializer<?> reader,
        Object owner,
        String name) {
      String absent = CheckedInstantiator.lacking(owner, context);
      if (absent != null) {
        throw Problems.field(
            parser, "lacks \"%s\" and has \"%s\", which may be a rename".formatted(absent, name));
      }
      return false;
    }
  }

  private static final class SeeingEveryField extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    /** What a node only writes is there for its clients to read. */
    @Override
    public JsonProperty.@Nullable Access findPropertyAccess(
        MapperConfig<?> config, Annotated annotated) {
      JsonProperty.Access access = super.findPropertyAccess(config, annotated);
      return access == JsonProperty.Access.READ_ONLY ? JsonProperty.Access.AUTO : access;
    }

    @Override
    public JsonIgnoreProperties.Value findPropertyIgnoralByName(
        MapperConfig<?> config, Annotated annotated) {
      JsonIgnoreProperties.Value ignored =
          super.findPropertyIgnoralByName(config, annotated).withoutIgnoreUnknown();
      return ignored.getAllowGetters() ? ignored.withAllowSetters() : ignored.withoutAllowSetters();
    }
  }
}
