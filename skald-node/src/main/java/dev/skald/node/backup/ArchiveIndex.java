package dev.skald.node.backup;

import dev.skald.core.archive.Shipment;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects under {@code heads/}. Each has the heads of what one node added to the archive in one
 * <b>period</b>, so that a restore needs far fewer requests. They are only copies: the archive's
 * own listing says which objects exist, and a head that is not here is read from its object.
 */
final class ArchiveIndex {
  /** An object belongs to the period of its last cut. */
  static final long PERIOD_MILLIS = 20_000;

  private static final String FOLDER = "heads/";

  /** A period, and a salt that begins with its objects' source. */
  private static final Pattern PATH =
      Pattern.compile(FOLDER + "[0-9]{15}-([0-9a-f]{4})[0-9a-f]{12}");

  private final ObjectStore objects;

  /** The heads that have yet to be written, by the start of their period. */
  private final NavigableMap<Long, Map<String, Shipment>> unwritten = new TreeMap<>();

  ArchiveIndex(ObjectStore objects) {
    this.objects = objects;
  }

  static long periodOf(long cut) {
    return cut - cut % PERIOD_MILLIS;
  }

  void note(String name, Shipment head) {
    unwritten
        .computeIfAbsent(periodOf(Shipment.lastCutOf(name)), first -> new LinkedHashMap<>())
        .put(name, head);
  }

  /** Writes all but the latest period. One that fails is not tried again. */
  void writeEnded() throws IOException {
    while (unwritten.size() > 1) {
      Map.Entry<Long, Map<String, Shipment>> ended = unwritten.pollFirstEntry();
      int source = Shipment.sourceOf(ended.getValue().keySet().iterator().next());
      long salt = Shipment.saltOf(source, ThreadLocalRandom.current().nextLong());
      String path = startOf(ended.getKey()) + "-" + HexFormat.of().toHexDigits(salt);
      objects.put(
          path,
          path,
          to -> {
            DataOutputStream out = new DataOutputStream(new BufferedOutputStream(to));
            out.writeInt(ended.getValue().size());
            for (Map.Entry<String, Shipment> head : ended.getValue().entrySet()) {
              out.writeUTF(head.getKey());
              head.getValue().writeTo(out);
            }
            out.flush();
          });
    }
  }

  /** The heads that it has of the period which begins then, by their objects' names. */
  Map<String, Shipment> read(long period) throws IOException {
    Map<String, Shipment> heads = new HashMap<>();
    try (Requests<Map<String, Shipment>> requests = new Requests<>(heads::putAll)) {
      for (String path : objects.list(startOf(period))) {
        requests.add(path, this::headsIn);
      }
      requests.finish();
    }
    return heads;
  }

  /**
   * The names that it has of those sources' objects, in the periods from one cut's to another's.
   */
  List<String> namesOf(BitSet sources, long from, long to) throws IOException {
    List<String> names = new ArrayList<>();
    String beyond = startOf(periodOf(to) + PERIOD_MILLIS);
    try (Requests<Map<String, Shipment>> requests =
        new Requests<>(heads -> names.addAll(heads.keySet()))) {
      objects.list(
          FOLDER,
          startOf(periodOf(from)),
          path -> {
            boolean within = path.compareTo(beyond) < 0;
            Matcher parts = PATH.matcher(path);
            if (within && parts.matches() && sources.get(Integer.parseInt(parts.group(1), 16))) {
              requests.add(path, this::headsIn);
            }
            return within;
          });
      requests.finish();
    }
    return names;
  }

  private Map<String, Shipment> headsIn(String path) {
    Map<String, Shipment> heads = new HashMap<>();
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(objects.get(path, path)))) {
      for (int left = in.readInt(); left > 0; left--) {
        heads.put(in.readUTF(), Shipment.read(in));
      }
    } catch (IOException unreadable) {
      // The rest are read from their own objects.
    }
    return heads;
  }

  /** Deletes the periods that end before that cut. */
  void deleteUpTo(long cut) throws IOException {
    String kept = startOf(periodOf(cut));
    try (Requests<String> requests = new Requests<>(deleted -> {})) {
      objects.list(
          FOLDER,
          FOLDER,
          path -> {
            boolean old = path.compareTo(kept) < 0;
            if (old && PATH.matcher(path).matches()) {
              requests.add(path, this::delete);
            }
            return old;
          });
      requests.finish();
    }
  }

  private String delete(String path) throws IOException {
    objects.delete(path);
    return path;
  }

  private static String startOf(long period) {
    return FOLDER + Shipment.namesFrom(period);
  }
}
