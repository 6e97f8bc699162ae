package dev.skald.testkit.cluster;

import dev.skald.core.port.Settings;

/** The size of a simulated cluster. */
public record Layout(int nodes, int loops, int shards, Settings settings) {}
