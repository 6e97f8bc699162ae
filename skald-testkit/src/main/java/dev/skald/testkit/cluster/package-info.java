/**
 * A cluster of real {@link dev.skald.core.host.Host}s in one thread, with simulated time, loops and
 * network, and the faults that can befall them. Every choice comes from one seed.
 */
package dev.skald.testkit.cluster;
