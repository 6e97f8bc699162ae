package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.lang.reflect.Executable;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.IgnorePropertiesUtil;

/**
 * Tells which fields of a record are hidden by the field that holds it. Jackson shares one
 * instantiator among all a record's holders, so that can't know.
 */
final class HeldRecordReader extends DelegatingDeserializer {
  private final Predicate<String> hidden;

  HeldRecordReader(ValueDeserializer<?> standard) {
    this(standard, name -> false);
  }

  private HeldRecordReader(ValueDeserializer<?> standard, Predicate<String> hidden) {
    super(standard);
    this.hidden = hidden;
  }

  /** Whether that field is hidden in the innermost record that such a reader is reading. */
  static boolean hides(String name, DeserializationContext context) {
    return context.getAttribute(HeldRecordReader.class) instanceof HeldRecordReader reader
        && reader.hidden.test(name);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new HeldRecordReader(standard, hidden);
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    HeldRecordReader placed = (HeldRecordReader) super.createContextual(context, property);
    AnnotatedMember holder = property == null ? null : asWritten(property.getMember(), context);
    if (holder == null) {
      return placed;
    }
    AnnotationIntrospector annotations = context.getAnnotationIntrospector();
    Set<String> ignored =
        annotations
            .findPropertyIgnoralByName(context.getConfig(), holder)
            .findIgnoredForSerialization();
    Set<String> included =
        annotations.findPropertyInclusionByName(context.getConfig(), holder).getIncluded();
    return new HeldRecordReader(
        placed._delegatee, name -> IgnorePropertiesUtil.shouldIgnore(name, ignored, included));
  }

  /** Jackson does not give an unwrapped component's parameter the annotations of its accessor. */
  private static @Nullable AnnotatedMember asWritten(
      @Nullable AnnotatedMember member, DeserializationContext context) {
    if (member instanceof AnnotatedParameter parameter
        && parameter.hasAnnotation(JsonUnwrapped.class)
        && parameter.getMember() instanceof Executable creator) {
      String name = creator.getParameters()[parameter.getIndex()].getName();
      JavaType owner = context.constructType(parameter.getDeclaringClass());
      for (BeanPropertyDefinition property : Annotations.describe(owner).findProperties()) {
        if (property.couldSerialize() && property.getAccessor().getName().equals(name)) {
          return property.getAccessor();
        }
      }
    }
    return member;
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    Object outer = context.getAttribute(HeldRecordReader.class);
    context.setAttribute(HeldRecordReader.class, this);
    try {
      return _delegatee.deserialize(parser, context);
    } finally {
      context.setAttribute(HeldRecordReader.class, outer);
    }
  }
}
