/** The requests that an action sends, and the rules that make them safe to repeat. */
package dev.skald.core.call.outgoing;
