package dev.skald.model.json;

import java.lang.reflect.Modifier;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Requires of a client every field that is not optional. A plain record gets a {@link
 * StrictRecordReader}, and one that Jackson's annotations customize is checked as Jackson makes it.
 */
final class StrictRecords extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    return type.isRecord()
            && !Annotations.customize(type)
            && RecordField.of(bean.getType()).size() == type.getRecordComponents().length
        ? new StrictRecordReader(bean.getType(), standard)
        : standard;
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier bean,
      BeanDeserializerBuilder builder) {
    skipDerived(bean.get(), builder);
    CheckedInstantiator.install(builder, bean.getType(), StrictRecords::require);
    return builder;
  }

  /**
   * A property that a method derives is written, so it must be passed over when read. So is a final
   * field, unless it is a collection: the class has set that field itself.
   */
  private static void skipDerived(BeanDescription bean, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition property : bean.findProperties()) {
      boolean fixed =
          property.getMutator() instanceof AnnotatedField field
              && Modifier.isFinal(field.getModifiers())
              && !field.getType().isContainerType();
      if (fixed) {
        builder.removeProperty(property.getFullName());
      }
      if (fixed || (property.hasGetter() && property.getMutator() == null)) {
        builder.addIgnorable(property.getName());
      }
    }
  }

  private static boolean require(
      JavaType record,
      RecordField field,
      SettableBeanProperty property,
      PropertyValueBuffer given,
      DeserializationContext context) {
    if (property.isIgnorable()) {
      return false;
    }
    boolean absent = !given.hasParameter(property);
    if (!field.optional() && (absent || given.getParameter(context, property) == null)) {
      throw Problems.field(context.getParser(), absent ? "is required" : "must not be null")
          .prependPath(record, property.getName());
    }
    return false;
  }
}
