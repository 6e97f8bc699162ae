package dev.skald.model.catalog;

/**
 * Hashes of all the code in a node's process, however that was installed.
 *
 * @param forIndexes counts every file, or is 0 if the application has no index
 * @param forNames counts what may name calls, or is 0 if the application's own files are known
 */
public record ClassPath(long forIndexes, long forNames) {}
