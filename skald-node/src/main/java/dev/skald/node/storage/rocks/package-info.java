/** One open RocksDB: its column families, its key filters, and the tables that are added to it. */
package dev.skald.node.storage.rocks;
