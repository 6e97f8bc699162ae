package dev.skald.core.call;

import dev.skald.core.channel.StepKey;
import org.jspecify.annotations.Nullable;

/** The side of {@link Calls} that objects and sagas use. */
public interface CallIntake {
  /**
   * Queues a call, and returns the ticket that {@link #drop} needs.
   *
   * @param since when the work that led to it arose, which tells whether it has been held up
   */
  long add(String service, Call call, long since);

  /** As {@link #add}, for a saga whose previous call has given those {@link #lateMillis}. */
  long addLate(String service, Call call, long since, long lateMillis);

  /** By how much a call that has just ended after so long was too slow, or 0 if not by much. */
  long lateMillis(String service, long tookMillis);

  /** Says, of a read that is about to be added, whether its saga can go on without it. */
  void noteRead(String service, Call read, boolean optional);

  /** Removes a step if it was certainly never made, and says whether it did. */
  boolean drop(String service, long ticket, StepKey key);

  /**
   * Whether a saga with that hash that starts now, and needs that action of that service (or any,
   * for null), can expect to meet its deadline.
   */
  boolean admits(String service, @Nullable String action, int saga, long deadlineMillis);

  /** Whether every service that this shard has called {@link #admits} such a saga. */
  boolean allAdmit(int saga, long deadlineMillis);
}
