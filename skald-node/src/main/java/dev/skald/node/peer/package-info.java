/** Carries frames between the loops of all nodes. */
package dev.skald.node.peer;
