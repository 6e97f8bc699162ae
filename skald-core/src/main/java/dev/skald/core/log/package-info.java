/**
 * A node's write-ahead log, which all its replicas share. {@link dev.skald.core.log.WriteAheadLog}
 * is the way in, and {@code LogFormat} gives the format.
 */
package dev.skald.core.log;
