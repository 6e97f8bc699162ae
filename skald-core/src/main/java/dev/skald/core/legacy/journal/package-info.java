/** Reads the journals of formats 1 to 3, which are too many to rewrite. */
package dev.skald.core.legacy.journal;
