/**
 * Calls to the outside: queued on disk, marked before they are made, paced, and retried until
 * settled.
 */
package dev.skald.core.call;
