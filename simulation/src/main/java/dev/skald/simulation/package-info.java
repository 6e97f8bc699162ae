/** Runs seeds: a cluster, a mix of loads and a mix of faults, then healing and the audit. */
package dev.skald.simulation;
