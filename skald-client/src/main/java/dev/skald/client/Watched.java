package dev.skald.client;

/**
 * An object's state or a saga's status, as a watch found it.
 *
 * @param version what to give the next watch. It stays the same while nothing happens.
 * @param skipped whether there may have been other values since the version that was given
 */
public record Watched<T>(T value, String version, boolean skipped) {
  /** Stands for no version, so that a watch answers at once. */
  public static final String NOW = "";
}
