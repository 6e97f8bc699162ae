package dev.skald.model.value;

/** A record that is to be stored has a component with {@code @JsonIgnore}. */
public final class IgnoredComponentException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  IgnoredComponentException(String place) {
    super(
        place
            + " can't be stored: it has @JsonIgnore, so it would be lost. Make it a method if it is derived. To store it and hide it from answers, use @JsonProperty(access = WRITE_ONLY)");
  }
}
