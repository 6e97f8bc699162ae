/** A node's data folder: the log's files, and a RocksDB for each replica. See docs/storage.md. */
package dev.skald.node.storage;
