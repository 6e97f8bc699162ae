/** Benchmark scenarios. Their targets are for three nodes of four cores, at scale 1. */
package dev.skald.verify.bench;
