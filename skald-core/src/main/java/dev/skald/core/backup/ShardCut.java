package dev.skald.core.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.core.port.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a backup, as the node that holds it describes it.
 *
 * @param end where the shard's range ended at the cut
 * @param time epoch milliseconds that had passed by then
 * @param mark where the archive goes on. Lists before format 6 lack it, and so must their
 *     checksums.
 */
public record ShardCut(
    long number,
    int shard,
    int end,
    int node,
    long time,
    List<Store.Part> parts,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Mark mark) {
  public ShardCut(long number, int shard, int end, int node, long time, List<Store.Part> parts) {
    this(number, shard, end, node, time, parts, null);
  }
}
