package dev.skald.api;

/**
 * An {@link Action} that changes nothing, such as a query for a price or a fraud score. It can be a
 * saga's step with no undo. It is never in doubt, so a saga that is undone does not wait for it,
 * and its service needs no key lifetime.
 *
 * <p>Each of its requests and blocking calls is a {@linkplain Attempt#fetch look-up}, so it may
 * make any number. It may not hand over. {@link Plan#read} can give it a default.
 */
public non-sealed interface ExternalRead<P, R> extends Action<P, R>, Work<R> {}
