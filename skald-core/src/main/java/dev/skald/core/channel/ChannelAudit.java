package dev.skald.core.channel;

import dev.skald.core.context.LastLedHistory;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Rows;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Checks that shards' states can be of one moment: each has handled no more parcels than their
 * sender has made, and no fewer than it has seen confirmed.
 */
public final class ChannelAudit {
  private record Sent(ChannelSpec spec, long confirmed, long made) {}

  private final Map<Integer, List<Sent>> channels = new TreeMap<>();
  private final Map<Integer, Marks> marks = new TreeMap<>();

  /** Passes over a shard that may have lost commits, whose numbers need not agree. */
  public void add(int shard, Rows rows) {
    if (new LastLedHistory(rows).era() > 0) {
      return;
    }
    marks.put(shard, rows.replay(Resident.Kind.INBOX_MARKS, Marks::new));
    channels.put(
        shard,
        rows.replay(Resident.Kind.CHANNELS, Backlogs::new).all().stream()
            .filter(backlog -> backlog.spec.source() == shard)
            .map(backlog -> new Sent(backlog.spec, backlog.confirmed, backlog.next))
            .toList());
  }

  /** Describes two shards that disagree, if any do. */
  public Optional<String> disagreement() {
    for (int shard : marks.keySet()) {
      for (Sent sent : channels.getOrDefault(shard, List.of())) {
        int destination = sent.spec.destination();
        Marks receiver = marks.get(destination);
        if (destination != shard
            && receiver != null
            && receiver.of(shard, sent.spec.lane()).handled < sent.confirmed) {
          return older(destination, shard);
        }
      }
    }
    for (Map.Entry<Integer, Marks> receiver : marks.entrySet()) {
      int shard = receiver.getKey();
      for (Lane lane : Lane.values()) {
        for (int source : receiver.getValue().sourcesIn(lane)) {
          if (source != shard
              && channels.containsKey(source)
              && receiver.getValue().of(source, lane).handled > made(source, shard, lane)) {
            return older(source, shard);
          }
        }
      }
    }
    return Optional.empty();
  }

  /** The sender may not know that the receiver has split off from another. */
  private long made(int source, int receiver, Lane lane) {
    return channels.getOrDefault(source, List.of()).stream()
        .filter(
            sent ->
                sent.spec.lane() == lane
                    && sent.spec.destination() <= receiver
                    && receiver < sent.spec.end())
        .mapToLong(Sent::made)
        .findAny()
        .orElse(0);
  }

  private static Optional<String> older(int shard, int other) {
    return Optional.of("shard " + shard + " is older than shard " + other);
  }
}
