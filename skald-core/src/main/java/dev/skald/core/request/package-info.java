/** What clients can ask of a shard, and the answers that they get. */
package dev.skald.core.request;
