/** The core of one node, put together: workers, their shards, and the frames between them. */
package dev.skald.core.host;
