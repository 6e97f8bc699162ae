/**
 * One open RocksDB: its column families, its key filters, and the tables that are added to it.
 *
 * <p>The family {@code journal} has the journal. Ended sagas, and clients' keys from before format
 * 6, are in families named {@code expiring-START-END}, by their expiry in epoch milliseconds. Later
 * keys are in {@code keys-START-END}, in blocks under an index of their hashes. All else is in the
 * default family, where keys that start with 0xFF are the store's own. Tables have RocksDB's format
 * 6.
 */
package dev.skald.node.storage.rocks;
