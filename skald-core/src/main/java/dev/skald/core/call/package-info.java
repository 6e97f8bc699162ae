/**
 * Calls to outside services. {@link dev.skald.core.call.Calls} is the way in.
 *
 * <p>An unsettled {@code Call} is resident at first, and later a row. It is in one {@code
 * CallQueue} of its service's {@code ServiceQueue}. The service's {@code Throttle} chooses which
 * goes next, within a {@code Window} of calls in flight, what the {@code Pacer} allows after a
 * fault, and any {@code Permits} of a declared limit. An {@code InFlightCall} is one attempt, which
 * has at most one {@code Effect}. {@code CallState} lists what can become of a call. {@code
 * Outcomes} records how it ended, and {@code Resolutions} records what an operator says.
 */
package dev.skald.core.call;
