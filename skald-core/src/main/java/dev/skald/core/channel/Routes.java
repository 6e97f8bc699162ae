package dev.skald.core.channel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane's channels, by the hashes that they carry. Only these decide a message's channel: a
 * node's map may be ahead of them or behind, and switching on its word would break the order.
 */
final class Routes {
  private final List<Channel> channels = new ArrayList<>();
  private int[] starts = {};

  @Nullable Channel carrying(int hash) {
    int at = floor(hash);
    return at >= 0 && hash < channels.get(at).end() ? channels.get(at) : null;
  }

  /** The channel to the shard whose id is {@code destination}. */
  @Nullable Channel to(int destination) {
    int at = Arrays.binarySearch(starts, destination);
    return at >= 0 ? channels.get(at) : null;
  }

  /** Where the hashes around {@code hash}, which no channel carries, begin. */
  int gapStart(int hash) {
    int at = floor(hash);
    return at < 0 ? 0 : channels.get(at).end();
  }

  int gapEnd(int hash) {
    int at = floor(hash) + 1;
    return at < starts.length ? starts[at] : Integer.MAX_VALUE;
  }

  void add(Channel channel) {
    int at = floor(channel.destination()) + 1;
    channels.add(at, channel);
    starts = Arrays.copyOf(starts, starts.length + 1);
    System.arraycopy(starts, at, starts, at + 1, starts.length - at - 1);
    starts[at] = channel.destination();
  }

  List<Channel> all() {
    return channels;
  }

  private int floor(int hash) {
    int found = Arrays.binarySearch(starts, hash);
    return found >= 0 ? found : -found - 2;
  }
}
