package dev.skald.core.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.History;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two {@linkplain History histories} apart. Every frame between nodes names its sender's, and
 * only those of this node's own are taken. A node whose history is the ancestor of a peer's moves
 * on to that one, and first sets its data aside if that one disowns it. Nodes of unrelated
 * histories go on ignoring each other.
 */
final class HistoryGate {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryGate.class);
  private static final int FORMAT = 1;

  /** No history has this id. */
  private static final long CLOSED = 2;

  private static final long TELL_AGAIN_MILLIS = 100;

  private final int self;
  private final ClusterMap clusterMap;
  private final Storage storage;

  /** The first, on which the history changes. */
  private final Loop loop;

  private final Map<Integer, Long> tellAgainAt = new ConcurrentHashMap<>();
  private final Map<Integer, History> unrelated = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> setAside = new CompletableFuture<>();

  /** That of the history which is on the disk, or {@link #CLOSED} once the disk is disowned. */
  private volatile long id;

  /** Whether the disk was empty at the start, and no peer has had a chance to fill it. */
  private volatile boolean blank;

  /** The depth that the configuration says the cluster's history has reached. */
  private int knownDepth;

  /** Whether the disk's history is short of that, and so has been abandoned. */
  private volatile boolean abandoned;

  /** The history that the disk has, or will have once {@link #saved} is done. */
  private History latest;

  private CompletableFuture<Void> saved = completedFuture(null);

  HistoryGate(int self, ClusterMap clusterMap, Storage storage, Loop loop) {
    this.self = self;
    this.clusterMap = clusterMap;
    this.storage = storage;
    this.loop = loop;
    blank = storage.found().isEmpty() && storage.loadMap() == null;
    latest = decode(storage.loadHistory());
    enter(latest);
  }

  /** Call it before the loops start. */
  void expectDepth(int depth) {
    knownDepth = depth;
    enter(latest);
    if (abandoned) {
      LOG.warn(
          "knownHistory is {}, but this node's data is from before that assume-lost. It waits for a node that has the later history.",
          depth);
    }
  }

  /** Readies a frame for another node. Any thread. */
  byte[] stamped(byte[] frame) {
    return Frames.stamped(id, frame);
  }

  /** Whether a peer's frame with that stamp may be taken. Any thread. */
  boolean admits(long stamp) {
    if (abandoned) {
      return false;
    }
    if (blank && stamp == id) {
      blank = false; // Before the id is read again, so that moveOn sees it or has closed the gate.
    }
    return stamp == id;
  }

  /** Tells a peer of another history which this one is. Call it on {@code from}. */
  void tell(int node, Loop from) {
    if (from.millis() >= tellAgainAt.getOrDefault(node, Long.MIN_VALUE)) {
      tellAgainAt.put(node, from.millis() + TELL_AGAIN_MILLIS);
      from.send(node, greeting());
    }
  }

  /** This node's history, and what a node with no map needs in order to answer. Any thread. */
  byte[] greeting() {
    Output frame = clusterMap.history().writeTo(Frames.start(Frames.Kind.GREETING, 0, 256));
    return clusterMap.introducing(self).writeTo(frame).toBytes();
  }

  /** Takes the history in a peer's greeting, and runs {@code then} once the two nodes share it. */
  void greeted(int node, History theirs, Runnable then) {
    if (theirs.continues(latest)) {
      unrelated.remove(node);
      var unused = moveOn(theirs).thenRun(() -> loop.execute(then));
    } else if (latest.continues(theirs)) {
      unrelated.remove(node);
      tell(node, loop);
    } else if (!theirs.equals(unrelated.put(node, theirs))) {
      LOG.error(
          "n{} is of history {}, and this node of history {}. Neither continues the other, so they"
              + " ignore each other. Choose one, and give the other's nodes empty data folders.",
          node + 1,
          theirs,
          latest);
    }
  }

  /** Gives true once the disk has {@code next} or a descendant, and false if they are unrelated. */
  CompletableFuture<Boolean> follow(History next) {
    if (next.continues(latest)) {
      return moveOn(next).thenApply(done -> true);
    }
    return latest.continues(next) ? saved.thenApply(done -> true) : completedFuture(false);
  }

  /** A node whose data is disowned never gets there, since its next start does that. */
  private CompletableFuture<Void> moveOn(History next) {
    if (!next.equals(latest)) {
      latest = next;
      saved = saved.thenCompose(earlier -> takeStepTo(next));
    }
    return saved;
  }

  private CompletableFuture<Void> takeStepTo(History next) {
    if (!next.disowns(self, clusterMap.history())) {
      return save(next);
    }
    id = CLOSED;
    return blank ? save(next) : setAside(next);
  }

  private CompletableFuture<Void> save(History next) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    storage.saveHistory(
        encode(next),
        loop,
        () -> {
          LOG.info("This node is now of history {}.", next);
          enter(next);
          done.complete(null);
        });
    return done;
  }

  private CompletableFuture<Void> setAside(History next) {
    LOG.warn(
        "This node's data is from before the cluster's history {}, and may hold writes that were"
            + " given up. It sets that data aside, and copies its shards from its peers.",
        next);
    storage.setAside(encode(next), loop, () -> setAside.complete(null));
    return new CompletableFuture<>();
  }

  private void enter(History history) {
    clusterMap.enter(history);
    id = history.id();
    abandoned = history.depth() < knownDepth;
  }

  /** Done once the node must start again, to find its disk empty. */
  CompletableFuture<Void> setAside() {
    return setAside;
  }

  /** The peers whose history is unrelated, as each last said. Any thread. */
  List<Integer> unrelated() {
    return unrelated.keySet().stream().sorted().toList();
  }

  private static byte[] encode(History history) {
    Output out = history.writeTo(new Output(32).u8(FORMAT));
    return out.i64(Bytes.hash(out.array(), 0, out.size())).toBytes();
  }

  /** A disk that can't say counts as one of the first history, which is the most distrusted. */
  static History decode(byte @Nullable [] saved) {
    if (saved == null) {
      return History.FIRST;
    }
    int length = saved.length - Long.BYTES;
    if (length < 1 || Bytes.getLong(saved, length) != Bytes.hash(saved, 0, length)) {
      LOG.error("DAMAGE: this node's history fails its checksum, and will be learned again");
      return History.FIRST;
    }
    if (saved[0] != FORMAT) {
      throw new IllegalStateException(
          "This node's history has format " + saved[0] + ". Run the release that wrote it.");
    }
    return History.read(new Input(saved, 1, length));
  }
}
