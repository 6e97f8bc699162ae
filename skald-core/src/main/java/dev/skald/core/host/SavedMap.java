package dev.skald.core.host;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the node's map on its disk. Replicas follow only the saved map, so that a restart can't
 * bring back a group that they have left: the map is their tombstone.
 */
final class SavedMap {
  private static final Logger LOG = LoggerFactory.getLogger(SavedMap.class);
  private static final int FORMAT = 1;

  /** The same, after {@link #refutedNodes}. */
  private static final int WITH_REFUTED_NODES = 2;

  private final ClusterMap clusterMap;
  private final Storage storage;
  private final Loop loop;
  private final Runnable onSaved;
  private final AtomicBoolean changed = new AtomicBoolean();
  private final boolean found;
  private volatile Topology saved;
  private boolean saving;

  /** What waits for the next save to begin and end. */
  private final List<CompletableFuture<Boolean>> waiting = new ArrayList<>();

  /**
   * A configured number of nodes that the directory has shown this data never to have had, or 0.
   */
  private int refutedNodes;

  /** It is saved unchanged while the map {@link ClusterMap#isConverting}, for the next start. */
  private byte[] loadedAgreement = Bytes.EMPTY;

  /** Adds what the disk knows to {@code clusterMap}. {@code onSaved} runs on {@code loop}. */
  SavedMap(ClusterMap clusterMap, Storage storage, Loop loop, Runnable onSaved) {
    this.clusterMap = clusterMap;
    this.storage = storage;
    this.loop = loop;
    this.onSaved = onSaved;
    byte[] map = storage.loadMap();
    found = map != null;
    if (map != null) {
      load(map);
    }
    if (clusterMap.topology().shardOf(0).nodes().size() == 1) {
      claim(storage.found().stream().sorted().toList());
    }
    saved = clusterMap.topology();
    clusterMap.onChange(
        () -> {
          if (!changed.getAndSet(true)) {
            loop.execute(this::save);
          }
        });
  }

  /** Whether the disk had a map at the start. */
  boolean found() {
    return found;
  }

  /** How many nodes to take for members, by the configuration, until the directory answers. */
  int credibleNodes(int knownNodes) {
    return knownNodes == refutedNodes ? 0 : knownNodes;
  }

  /**
   * The directory has brought the map up to date. Any further nodes that the configuration knows of
   * were added to other data, so they get no hearing after a restart either.
   */
  void vouchedFor(int knownNodes) {
    if (clusterMap.nodeCount() < knownNodes && refutedNodes != knownNodes) {
      LOG.error(
          "knownNodes is {}, but the directory lists {} nodes. If data folders were put back, stop"
              + " the other nodes, and keep their folders.",
          knownNodes,
          clusterMap.nodeCount());
      refutedNodes = knownNodes;
      changed.set(true);
      save();
    }
  }

  /**
   * Takes in those accounts, on any thread. It is done once they are saved, and every loop has been
   * asked to follow them.
   */
  CompletableFuture<Boolean> learn(List<ShardSpec> shards) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(
        () -> {
          clusterMap.learn(new MapUpdate(List.of(), shards));
          if (saved.equals(clusterMap.topology())) {
            done.complete(true);
          } else {
            waiting.add(done);
            changed.set(true);
            save();
          }
        });
    return done;
  }

  /** Any thread may ask. */
  Topology saved() {
    return saved;
  }

  /**
   * A node on its own has no peer to tell it of the shards that were split before a restore. Each
   * store that the map lacks is opened like a founding shard's, and then gives its true range.
   */
  private void claim(List<Integer> stores) {
    for (int slot = 0; slot < stores.size(); slot++) {
      int id = stores.get(slot);
      ShardSpec held = clusterMap.topology().shardOf(id);
      if (held.id() != id || held.epoch() == ShardSpec.GUESS) {
        clusterMap.learn(new ShardSpec(id, held.end(), held.nodes(), slot));
      }
    }
  }

  private void load(byte[] map) {
    int length = map.length - Long.BYTES;
    if (length < 1 || Bytes.getLong(map, length) != Bytes.hash(map, 0, length)) {
      LOG.error("DAMAGE: this node's map fails its checksum, and will be learned again");
    } else if (map[0] != FORMAT && map[0] != WITH_REFUTED_NODES) {
      throw new IllegalStateException(
          "This node's map has format " + map[0] + ". Run the release that wrote it.");
    } else {
      Input in = new Input(map, 1, length);
      refutedNodes = map[0] == WITH_REFUTED_NODES ? in.varint() : 0;
      clusterMap.learn(MapUpdate.read(in));
      loadedAgreement = in.raw(in.remaining());
      if (loadedAgreement.length > 0) { // Format 1 has none.
        loadAgreement();
      }
    }
  }

  private void loadAgreement() {
    Agreement agreement = Agreement.read(new Input(loadedAgreement));
    clusterMap.requireSupported(agreement);
    // A node on its own has no peer's build to allow for, least of all its own last one.
    if (clusterMap.nodes().size() > 1) {
      clusterMap.learn(agreement);
      if (Agreement.needsConversion(loadedAgreement)) {
        clusterMap.beginConversion();
      }
    }
  }

  static byte[] encode(MapUpdate map, Agreement agreement) {
    return encode(map, bytesOf(agreement), 0);
  }

  private static byte[] bytesOf(Agreement agreement) {
    return agreement.writeTo(new Output(1024)).toBytes();
  }

  private static byte[] encode(MapUpdate map, byte[] agreement, int refutedNodes) {
    Output out = new Output(1024);
    if (refutedNodes > 0) {
      out.u8(WITH_REFUTED_NODES).varint(refutedNodes);
    } else {
      out.u8(FORMAT);
    }
    map.writeTo(out).raw(agreement);
    return out.i64(Bytes.hash(out.array(), 0, out.size())).toBytes();
  }

  private void save() {
    if (saving || !changed.getAndSet(false)) {
      return;
    }
    saving = true;
    List<CompletableFuture<Boolean>> served = List.copyOf(waiting);
    waiting.clear();
    List<ShardSpec> unsaved = clusterMap.takeUnsaved();
    Topology topology = clusterMap.topology().with(unsaved);
    storage.saveMap(
        encode(
            new MapUpdate(clusterMap.nodes(), topology.shards()),
            clusterMap.isConverting() ? loadedAgreement : bytesOf(clusterMap.agreement()),
            refutedNodes),
        loop,
        () -> {
          saving = false;
          clusterMap.learn(new MapUpdate(List.of(), unsaved));
          saved = topology;
          onSaved.run();
          served.forEach(done -> done.complete(true));
          save();
        });
  }
}
