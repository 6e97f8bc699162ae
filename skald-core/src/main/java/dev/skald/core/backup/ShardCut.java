package dev.skald.core.backup;

import dev.skald.core.port.Store;
import java.util.List;

/**
 * One shard's part of a backup, as the node that holds it describes it.
 *
 * @param end where the shard's range ended at the cut
 * @param time epoch milliseconds that had passed by then
 */
public record ShardCut(
    long number, int shard, int end, int node, long time, List<Store.Part> parts) {}
