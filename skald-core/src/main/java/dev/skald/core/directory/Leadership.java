package dev.skald.core.directory;

import dev.skald.core.replication.Standing;

/**
 * What a node has to tell the directory of a shard that it leads.
 *
 * @param load how many turns it ran in the last second
 */
public record Leadership(long load, Standing standing) {}
