package dev.skald.core.object;

import dev.skald.api.Recurrence;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.model.catalog.Address;
import org.jspecify.annotations.Nullable;

/** One thing that a handler asked for, already encoded, so that carrying it out can't fail. */
sealed interface TurnEffect {
  record Post(Envelope envelope, Address to) implements TurnEffect {}

  /** {@code name} is the one that the action declares. */
  record MakeCall(
      String service,
      String action,
      @Nullable String name,
      byte[] body,
      @Nullable ReplyTo replyTo,
      int epoch)
      implements TurnEffect {}

  /**
   * Sets a schedule, or with null cancels it.
   *
   * @param recurrence that of the schedule, or null for a single time
   */
  record SetSchedule(String name, @Nullable Schedule schedule, @Nullable Recurrence recurrence)
      implements TurnEffect {}

  /** Sets an entry of a collection, or with null removes it. */
  record SetEntry(String collection, String key, byte @Nullable [] value) implements TurnEffect {}
}
