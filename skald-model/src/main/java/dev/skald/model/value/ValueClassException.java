package dev.skald.model.value;

/** A record has a property of one of Kotlin's value classes, so even clients would misread it. */
public final class ValueClassException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ValueClassException(String message) {
    super(message);
  }
}
