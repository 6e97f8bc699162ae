/**
 * Each object's and each saga's numbered entries. A batch's entries are stored together, in time
 * order, and each points back to its owner's previous one; so a turn adds no row of its own.
 */
package dev.skald.core.journal;
