/** Sees that at most one receiver takes a webhook's event, whatever is deployed between repeats. */
package dev.skald.core.webhook;
