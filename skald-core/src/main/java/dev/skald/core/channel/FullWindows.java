package dev.skald.core.channel;

import java.util.LinkedHashSet;
import java.util.Set;

/** The channels that one slice of bulk work sent to, and left with no room for more. */
public final class FullWindows {
  final Set<Channel> channels = new LinkedHashSet<>();
}
