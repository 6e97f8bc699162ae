package dev.skald.client;

/**
 * Names one start among those of a saga's id.
 *
 * @param refuseInvalid whether an invalid input is to be refused under this key for good
 */
public record StartKey(String text, boolean refuseInvalid) {
  public static final StartKey NONE = new StartKey("", false);
}
