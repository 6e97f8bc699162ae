package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Iterator;
import java.util.stream.Stream;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Finds the results that are declared as a view: an interface or a superclass that has something of
 * its own to show, and no type tag. A client is shown that, and no more of the value behind it.
 */
final class Views {
  private Views() {}

  /** Whether it gives its items one by one. Jackson knows only the declared class of those. */
  static boolean isLazy(JavaType type) {
    return type.hasRawClass(Stream.class)
        || type.hasRawClass(Iterator.class)
        || type.hasRawClass(Iterable.class);
  }

  /** Whether it is a view, or a container of views. */
  static boolean isOrHolds(JavaType type) {
    if (type.getContentType() != null) {
      return isOrHolds(type.getContentType());
    }
    Class<?> raw = type.getRawClass();
    JsonTypeInfo tag = Annotations.ofClass(raw, JsonTypeInfo.class);
    if (type.isFinal() || (tag != null && tag.use() != JsonTypeInfo.Id.NONE)) {
      return false;
    }
    BeanDescription bean = Annotations.describe(Json.type(raw));
    return bean.findProperties().stream().anyMatch(BeanPropertyDefinition::couldSerialize)
        || bean.findJsonValueAccessor() != null
        || bean.findAnyGetter() != null
        || Annotations.ofClass(raw, JsonSerialize.class) != null;
  }
}
