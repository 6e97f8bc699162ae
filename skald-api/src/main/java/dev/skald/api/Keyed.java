package dev.skald.api;

import java.lang.invoke.MethodType;

/**
 * Names a map that each object keeps beside its state. A turn pays only for the entries it uses.
 */
public record Keyed<V>(String name, Class<V> valueType) {
  public Keyed {
    Names.check("collection", name);
    valueType = boxed(valueType);
  }

  @SuppressWarnings("unchecked") // long.class is a Class<Long> too.
  private static <V> Class<V> boxed(Class<V> type) {
    return (Class<V>) MethodType.methodType(type).wrap().returnType();
  }
}
