/**
 * Sagas: a state machine driven by replies, calls' outcomes and timers. A saga's progress is
 * resident until it ends or spills to a row. {@link dev.skald.core.saga.SagaEngine} is the way in.
 */
package dev.skald.core.saga;
