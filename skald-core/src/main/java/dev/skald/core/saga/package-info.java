/** Sagas: a state machine whose progress is a row, driven by replies, call outcomes and timers. */
package dev.skald.core.saga;
