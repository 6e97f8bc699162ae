package dev.skald.api;

/**
 * A record that carries its own handler, for objects whose state is {@code S}. Declare it inside
 * the state's record, where Skald finds it. Its stored name is its simple name with a lower-case
 * first letter, unless it is {@link Named}.
 *
 * <p>Check arguments in the record's constructor: a client then gets 400 with the exception's text.
 * Handlers run on an event loop and must not block; use an {@link Action} for anything slow.
 */
public sealed interface Message<S> permits Event, Command, Query, Step, StepWithResult, Callback {}
