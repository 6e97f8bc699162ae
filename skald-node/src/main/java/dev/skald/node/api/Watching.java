package dev.skald.node.api;

import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Who may watch at one node.
 *
 * @param places one for each watcher that it can hold, which all its loops share
 * @param origins those whose pages may read the answers
 */
public record Watching(Semaphore places, List<String> origins) {}
