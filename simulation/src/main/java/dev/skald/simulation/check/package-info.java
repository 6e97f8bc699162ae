/** The named invariants, and the checks that need no knowledge of the load. */
package dev.skald.simulation.check;
