/** Reads the parts of old rows that hold calls' keys. The present rows' readers call on it. */
package dev.skald.core.legacy.keys;
