/** The request that an action sends, and the rule that makes it safe to repeat. */
package dev.skald.core.call.outgoing;
