package dev.skald.core.directory;

import dev.skald.core.replication.LeaderContact;

/**
 * What a node has to tell the directory of a shard that it leads.
 *
 * @param load how many turns it ran in the last second
 * @param strained whether it is offered more than it can run
 */
public record Leadership(long load, boolean strained, LeaderContact contact) {}
