package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * How many copies of each shard the cluster keeps, and in which zones its leaders are at home. An
 * operator may change either, and may repeat the change.
 */
final class Redundancy {
  private static final Key KEY = Key.of(Table.DIRECTORY.key().u8(MetadataStore.COPIES));

  private record Stored(int copies) implements Row {
    @Override
    public void writeTo(Output out) {
      out.varint(copies);
    }
  }

  private final Context context;
  private final MetadataStore metadata;
  private final Census census;
  private int copies;

  Redundancy(Context context, MetadataStore metadata, Census census) {
    this.context = context;
    this.metadata = metadata;
    this.census = census;
    Stored stored = context.rows.get(KEY, in -> new Stored(in.varint()));
    copies = stored == null ? context.env.clusterMap().founding().copies() : stored.copies();
  }

  /** As the cluster was founded, until an operator says otherwise. */
  int copies() {
    return copies;
  }

  void setCopies(String number) throws Failure {
    if (!number.matches("[35]")) {
      throw new Failure(ResultCode.INVALID, "a cluster keeps 3 or 5 copies of each shard");
    }
    int wanted = Integer.parseInt(number);
    if (wanted == copies) {
      return;
    }

    long takers =
        metadata.nodes().stream()
            .filter(node -> node.takesReplicas() && !census.dead(node.id()))
            .count();
    if (wanted == Topology.MOST_COPIES && takers < wanted) {
      throw new Failure(
          ResultCode.CONFLICT,
          "five copies need five active nodes that are not dead, and there are %d; add and start more first"
              .formatted(takers));
    }
    copies = wanted;
    context.rows.put(KEY, new Stored(wanted));
  }

  /** Takes the zones in order, or none to let every zone lead. */
  void setHome(List<String> zones) throws Failure {
    List<NodeSpec> nodes = List.copyOf(metadata.nodes());
    String objection = NodeSpec.objectionToHome(zones, nodes);
    if (objection != null) {
      throw new Failure(ResultCode.INVALID, objection);
    }

    for (NodeSpec node : nodes) {
      int home = zones.indexOf(node.zone()) + 1;
      if (home != node.home()) {
        metadata.put(node.atHome(home));
      }
    }
  }
}
