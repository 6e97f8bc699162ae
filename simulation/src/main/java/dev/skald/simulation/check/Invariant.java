package dev.skald.simulation.check;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What must hold in every run. The first five are the five promises. */
public enum Invariant {
  /** An acknowledged write or saga start is never lost. */
  ACKNOWLEDGED_IS_DURABLE,
  /** A saga ends all applied or all undone, and money and stock are conserved. */
  SAGAS_ARE_ATOMIC,
  /** A step, an undo, a callback or an outside call takes effect at most once. */
  STEPS_APPLY_ONCE,
  /** An object handles each sender's events once, in the order sent. */
  SENDER_ORDER,
  /** A schedule fires once, and neither it nor a deadline comes early. */
  SCHEDULES_ONCE_NEVER_EARLY,
  /** Once all clocks are right again, a new wait ends on time. */
  WAITS_END_ON_TIME,
  /** A read shows all that was answered before it began, and nothing that is later lost. */
  LINEARIZABLE_READS,
  /** A request that was only ever answered 4xx or 500 did nothing. */
  REFUSALS_HAVE_NO_EFFECT,
  /** A repeat under one key has no effect, and gets the first answer. */
  REPEATS_ARE_HARMLESS,
  /** A backup holds no write, message or receipt without all that came before it. */
  BACKUPS_SHOW_ONE_MOMENT,
  /** What was lost with a node that was given up never returns, nor undoes what came after. */
  HISTORIES_NEVER_MIX,
  /**
   * A look-up gives only what matches. At rest it gives all of that, and no other entry is kept.
   */
  INDEXES_AGREE,
  /** The feed has each state and each outcome once, and one object's in order. */
  FEED_HAS_NO_GAP,
  /** Nothing of a format is written while a node of the release before may meet it. */
  FORMATS_ARE_AGREED,
  /** Once the faults are over, every node recovers and all work ends. */
  EVERYTHING_ENDS,
  /** A shard's replicas end with the same rows. */
  REPLICAS_AGREE,
  /** No step key, fence, parcel, call, parked message or timer outlives its work. */
  NOTHING_LEFT_BEHIND,
  /** The core throws nothing, and answers in time and as documented. */
  NO_INTERNAL_ERROR;

  /** Throws a {@link Violation} unless {@code holds}. */
  public void require(boolean holds, Supplier<String> evidence) {
    if (!holds) {
      throw broken(evidence.get());
    }
  }

  /** Throws a {@link Violation} unless the two are equal. */
  public void requireEqual(String what, @Nullable Object actual, @Nullable Object expected) {
    require(Objects.equals(actual, expected), () -> what + " is " + actual + ", not " + expected);
  }

  public Violation broken(String evidence) {
    return new Violation(this, evidence, null);
  }
}
