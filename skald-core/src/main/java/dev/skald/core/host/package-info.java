/** Puts one node's core together, and passes each frame and request to the part that takes it. */
package dev.skald.core.host;
