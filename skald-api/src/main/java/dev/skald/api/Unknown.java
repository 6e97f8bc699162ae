package dev.skald.api;

/**
 * The stored fields of a record that this build lacks, because a newer build added them. A record
 * inside a state, or a collection's value, declares one component of this type so that an older
 * build can still change it. A message declares one so that it is handled without them. Pass it on
 * to each changed copy of the record, and give a new record {@link #NONE}. Clients never see it.
 *
 * @param fields as Skald stores them
 */
public record Unknown(String fields) {
  public static final Unknown NONE = new Unknown("");
}
