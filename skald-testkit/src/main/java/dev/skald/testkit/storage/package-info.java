/** A simulated disk: the real write-ahead log over memory, stores in memory, and their faults. */
package dev.skald.testkit.storage;
