/** Reads the sagas that formats 1 to 3 stored. */
package dev.skald.core.legacy.sagas;
