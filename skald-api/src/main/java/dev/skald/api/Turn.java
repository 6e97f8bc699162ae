package dev.skald.api;

import java.time.Instant;

/**
 * One message being handled by one object. All that is asked of it is saved with the new state, or
 * not at all. Valid only on the handler's own thread, and until the handler returns.
 */
public interface Turn<S> extends View {
  /** Pairs the new state with the handler's result. */
  default <R> Reply<S, R> reply(S state, R result) {
    return new Reply<>(state, result);
  }

  /**
   * Sends an event to the object with that key, which handles it once, in this sender's order. If
   * it refuses, the event is kept and listed for an operator.
   */
  void send(Event<?> event, String key);

  /**
   * Handles {@code event} once, no earlier than {@code at}. Replaces any schedule of that name. If
   * that is due by {@link #now}, it fires first, and this handler is run again on the state that it
   * leaves. While it can't fire, the turn waits, and a client gets 429. To drop it instead, {@link
   * #cancel(String)} it first.
   */
  void schedule(String name, Instant at, Event<S> event);

  /**
   * Handles {@code event} at each occurrence after now. Replaces any schedule of that name, as
   * {@link #schedule(String, Instant, Event)} does. An interval starts afresh. If a late firing
   * replaces a schedule that is due, the new occurrences count from its {@link #dueAt}.
   */
  void schedule(String name, Recurrence recurrence, Event<S> event);

  /**
   * When the schedule that began this turn was due, however late it has fired. Unlike {@link #now},
   * it is the same if the schedule fires again after a restore, so build ids and names from it. If
   * a repeated request has set the schedule anew, or it is an interval, the calls that follow are
   * listed for an operator.
   *
   * @throws IllegalStateException if no schedule began this turn
   */
  Instant dueAt();

  /** Removes the schedule of that name, if there is one, with any occurrences that are due. */
  void cancel(String name);

  /**
   * Runs an action until it is applied or refused. It is refused, and never sent, if this object
   * has ever used its {@linkplain Action#callName name} for that action.
   */
  void call(Action<?, ?> action);

  /** Runs an action until it is applied or refused, then hands the outcome to {@code callback}. */
  <R> void call(Action<?, R> action, Callback<S, R> callback);

  /** Starts a saga. If that id was ever used, the start is kept and listed for an operator. */
  <I> void start(Saga<I, ?> saga, String id, I input);

  /**
   * Starts a saga and hands its outcome to {@code callback}. An id that was ever used is a refusal.
   */
  <I, O> void start(Saga<I, O> saga, String id, I input, Callback<S, O> callback);

  /**
   * Gives a saga a signal. If the saga does not exist or can no longer take it, the signal is kept
   * and listed for an operator.
   */
  void signal(Saga<?, ?> saga, String id, String name, Object value);

  /** Gives a saga a signal, and tells {@code callback} whether it was taken. */
  void signal(Saga<?, ?> saga, String id, String name, Object value, Callback<S, Void> callback);

  /**
   * Undoes a saga. If it does not exist or has decided to complete, the request is kept and listed
   * for an operator.
   */
  void cancel(Saga<?, ?> saga, String id);

  /** Undoes a saga, and tells {@code callback} whether the undoing has begun. */
  void cancel(Saga<?, ?> saga, String id, Callback<S, Void> callback);

  /** Sets one entry of one of this object's collections. */
  <V> void put(Keyed<V> collection, String key, V value);

  /** Removes one entry of one of this object's collections, if it is there. */
  void remove(Keyed<?> collection, String key);

  /**
   * Deletes this object as the turn ends: its state, collections, schedules and journal. Its
   * messages, actions and sagas go ahead. While a saga may still undo a step on this object, the
   * whole turn is put off, and a client gets 429. A step may delete only after its saga's point of
   * no return.
   *
   * <p>A schedule's turn that is put off holds up the object's later schedules. That saga's undo
   * may move the deletion, if it is set for a single time. An undo that sets a later schedule again
   * stalls unless it cancels that first, so to keep its occurrences, set it from an event.
   *
   * @throws IllegalStateException in an undo, which should send its object an event that deletes it
   */
  void delete();
}
