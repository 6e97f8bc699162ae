package dev.skald.node.storage.folder;

import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The latest start that a data folder has heard of, for its own node and some others. It shows that
 * two folders were copied at different stops. No node acts on it, so losing it is harmless.
 */
public record StartsFile(Map<Integer, Start> nodes) {
  static final String NAME = "starts";

  /** {@code series} is drawn when the count begins, as it does again on an empty disk. */
  public record Start(String series, long number) {}

  public static StartsFile in(Path data) {
    try {
      return Json.read(Files.readAllBytes(data.resolve(NAME)), StartsFile.class);
    } catch (IOException | BadJsonException lost) {
      return new StartsFile(Map.of());
    }
  }

  public StartsFile {
    nodes = Map.copyOf(nodes);
  }

  public Start nextOf(int node) {
    Start last = nodes.get(node);
    return last == null
        ? new Start(UUID.randomUUID().toString(), 1)
        : new Start(last.series, last.number + 1);
  }

  public StartsFile with(int node, Start start) {
    Map<Integer, Start> all = new TreeMap<>(nodes);
    all.put(node, start);
    return new StartsFile(all);
  }

  /** Whether this has heard of the start that the node's {@code own} file ends with, or a later. */
  public boolean knows(int node, StartsFile own) {
    Start last = own.nodes.get(node);
    return last != null && (last.equals(nodes.get(node)) || outdates(node, own));
  }

  /** Whether this has heard of a start of that node which its {@code own} file lacks. */
  public boolean outdates(int node, StartsFile own) {
    Start heard = nodes.get(node);
    Start last = own.nodes.get(node);
    return heard != null
        && last != null
        && heard.series.equals(last.series)
        && heard.number > last.number;
  }
}
