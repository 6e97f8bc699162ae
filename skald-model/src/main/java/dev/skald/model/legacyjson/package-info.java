/**
 * Reads the values that formats 1 to 3 stored, which are whatever Jackson wrote. It is frozen:
 * nothing is written this way, and no new kind of value is added here.
 */
package dev.skald.model.legacyjson;
