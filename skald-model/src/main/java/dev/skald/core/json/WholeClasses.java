package dev.skald.core.json;

import java.lang.reflect.Field;
import java.util.List;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/** Refuses to write a class that has a field which Jackson would silently leave out. */
final class WholeClasses extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> writers) {
    if (!bean.getBeanClass().isRecord()) {
      requireEveryField(bean.get());
    }
    return writers;
  }

  private static void requireEveryField(BeanDescription bean) {
    List<String> written =
        bean.findProperties().stream()
            .filter(BeanPropertyDefinition::couldSerialize)
            .map(BeanPropertyDefinition::getInternalName)
            .toList();
    for (Class<?> type = bean.getBeanClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Fields.holdsState(field) && !written.contains(field.getName())) {
          throw new LostFieldException(field);
        }
      }
    }
  }

  /** Jackson reports this kind of exception as a fault in the type. */
  static final class LostFieldException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    LostFieldException(Field field) {
      super(
          "%s.%s would be lost; use a record, give the field a getter, or make it transient"
              .formatted(field.getDeclaringClass().getSimpleName(), field.getName()));
    }
  }
}
