package dev.skald.api;

/**
 * Names a map that each object keeps beside its state. A turn pays only for the entries it uses.
 */
public record Keyed<V>(String name, Class<V> valueType) {
  public Keyed {
    Names.check("collection", name);
  }
}
