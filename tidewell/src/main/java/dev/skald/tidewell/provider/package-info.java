/** A simulated payment provider that keeps a ledger in memory, and misbehaves on request. */
package dev.skald.tidewell.provider;
