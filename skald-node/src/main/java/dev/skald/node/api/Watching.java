package dev.skald.node.api;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;

/**
 * Who may watch at one node.
 *
 * @param places one for each watcher that it can hold, which all its loops share
 * @param origins those whose pages may read the answers
 * @param format the format that the cluster has agreed on
 */
public record Watching(Semaphore places, List<String> origins, IntSupplier format) {}
