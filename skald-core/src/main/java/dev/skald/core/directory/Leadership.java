package dev.skald.core.directory;

import dev.skald.core.replication.LeaderContact;

/**
 * What a node has to tell the directory of a shard that it leads.
 *
 * @param load how many turns it ran in the last second
 * @param refusing whether it was offered more than that
 */
public record Leadership(long load, boolean refusing, LeaderContact contact) {}
