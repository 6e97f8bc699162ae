/** Bounds the rate and the bytes of calls to a service, after a fault and under declared limits. */
package dev.skald.core.call.pacing;
