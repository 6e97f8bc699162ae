/** Shares a loop's time between kinds of work, and says when a queue has more than it can serve. */
package dev.skald.core.scheduler;
