/** A node's data folder: its layout, its lock, and the files that are not RocksDB's. */
package dev.skald.node.storage.folder;
