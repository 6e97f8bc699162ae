package dev.skald.api;

/** How an action or a saga ended. */
public sealed interface Outcome<R> {
  /** The action was applied, or the saga completed. A {@code Void} result is null. */
  record Done<R>(R result) implements Outcome<R> {}

  /** The action was refused, or the saga was undone. Nothing of it remains. */
  record Refused<R>(String reason) implements Outcome<R> {}
}
