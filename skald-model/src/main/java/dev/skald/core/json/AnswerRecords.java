package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.Converter;

/**
 * All that a client adds to Jackson's reading of a record, which another build may have written. An
 * absent field gets the value that it was omitted for, or that of an added field. A field that this
 * build would have written, absent beside one that it would not, is a rename and fails.
 */
final class AnswerRecords extends ValueInstantiator.Delegating {
  private static final long serialVersionUID = 1;

  private final JavaType type;

  /** The components that this build writes under their own names. */
  private final transient Map<String, RecordField> fields = new HashMap<>();

  private final transient Set<String> written = new HashSet<>();

  /** Its own serializer or converter may add and omit any field. */
  private final boolean writesItself;

  private AnswerRecords(ValueInstantiator standard, JavaType type) {
    super(standard);
    this.type = type;
    JsonSerialize write = Annotations.ofClass(type.getRawClass(), JsonSerialize.class);
    BeanDescription bean = Annotations.describe(type.getRawClass());
    writesItself =
        bean.findJsonValueAccessor() != null
            || (write != null
                && (write.using() != ValueSerializer.None.class
                    || write.converter() != Converter.None.class));
    for (BeanPropertyDefinition property : bean.findProperties()) {
      if (property.couldSerialize() && !property.getAccessor().hasAnnotation(JsonUnwrapped.class)) {
        written.add(property.getName());
      }
    }
    RecordField.of(type).stream()
        .filter(field -> written.contains(field.name()))
        .forEach(field -> fields.put(field.name(), field));
  }

  static JsonMapper.Builder addTo(JsonMapper.Builder mapper) {
    return mapper
        .addModule(new SimpleModule("answers").setDeserializerModifier(new Installer()))
        .addHandler(new Renames());
  }

  @Override
  public ValueInstantiator createContextual(
      DeserializationContext context, BeanDescription.Supplier bean) {
    return new AnswerRecords(delegate().createContextual(context, bean), type);
  }

  @Override
  public Object createFromObjectWith(
      DeserializationContext context,
      SettableBeanProperty[] properties,
      PropertyValueBuffer given) {
    String missing = null;
    for (SettableBeanProperty property : properties) {
      RecordField field = fields.get(property.getName());
      if (field == null
          || given.hasParameter(property)
          || property.isIgnorable()
          || HiddenFields.has(type.getRawClass(), field.name(), context)
          || property.getInjectableValueId() != null
          || !field.type().hasRawClass(property.getType().getRawClass())) {
        continue;
      }
      JsonInclude own = property.getAnnotation(JsonInclude.class);
      JsonInclude ofRecord = property.getContextAnnotation(JsonInclude.class);
      Omission omission = Omission.of(field, own, ofRecord);
      if (writesItself && omission == Omission.NEVER && !field.type().isPrimitive()) {
        omission = Omission.OF_A_STRAY_NULL;
      }
      Object value =
          switch (omission) {
            case NEVER -> MissingFields.valueFor(type, field, context);
            case OF_A_STRAY_NULL -> MissingFields.statedValue(type, field, context);
            case OF_A_VALUE ->
                isEmptyIfOmitted(field)
                    ? context.findRootValueDeserializer(field.type()).getEmptyValue(context)
                    : null;
          };
      if (value != null) {
        given.assignParameter(property, value);
      }
      if (omission == Omission.NEVER && missing == null) {
        missing = field.name();
      }
    }
    Object record = delegate().createFromObjectWith(context, properties, given);
    if (missing != null && !writesItself) {
      Gaps.of(context).byRecord.put(record, new Gap(missing, written));
    }
    return record;
  }

  static boolean isEmptyIfOmitted(RecordField field) {
    return !field.optional()
        && (field.type().isContainerType() || field.type().hasRawClass(String.class));
  }

  private record Gap(String missing, Set<String> written) {}

  /** The records of one read that lacked a field. */
  private static final class Gaps {
    final IdentityHashMap<Object, Gap> byRecord = new IdentityHashMap<>();

    static Gaps of(DeserializationContext context) {
      if (context.getAttribute(Gaps.class) instanceof Gaps known) {
        return known;
      }
      Gaps gaps = new Gaps();
      context.setAttribute(Gaps.class, gaps);
      return gaps;
    }
  }

  /** Jackson tells of a record's unknown fields once it has made the record. */
  private static final class Renames extends DeserializationProblemHandler {
    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        ValueDeserializer<?> reader,
        Object owner,
        String name) {
      Gap gap = Gaps.of(context).byRecord.get(owner);
      if (gap != null && !gap.written().contains(name)) {
        throw SkippedFields.renamed(parser, owner.getClass(), gap.missing(), name);
      }
      return false;
    }
  }

  private static final class Installer extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        BeanDeserializerBuilder builder) {
      if (bean.getBeanClass().isRecord()) {
        builder.setValueInstantiator(
            new AnswerRecords(builder.getValueInstantiator(), bean.getType()));
      }
      return builder;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier bean,
        ValueDeserializer<?> standard) {
      return bean.getBeanClass().isRecord() && standard instanceof BeanDeserializerBase
          ? new HiddenFields(standard, null)
          : standard;
    }
  }
}
