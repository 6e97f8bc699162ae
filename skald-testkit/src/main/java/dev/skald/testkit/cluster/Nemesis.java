package dev.skald.testkit.cluster;

import static java.util.Objects.requireNonNull;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.Directory;
import dev.skald.core.directory.Order;
import dev.skald.core.frame.Frames;
import dev.skald.testkit.storage.SimStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Injects faults at random, within what the promises allow: at most one node has a lost, old or
 * damaged disk, or two with five copies, and at most one has a wrong clock, since any two may come
 * to share a shard. All else may overlap freely, except that {@link Fault#LOST_STORE_AND_OLD_DISK}
 * spoils two disks.
 */
public final class Nemesis {
  private static final int MOST_NEW_SHARDS = 8;
  private static final long DAY_MILLIS = 86_400_000;
  private static final int MOST_NEW_NODES = 4;
  private static final long AMBUSH_GAP_MICROS = 300_000;

  private final Cluster cluster;
  private final Timeline time;
  private final Network network;
  private final SplittableRandom random;
  private final List<Fault> faults;
  private final long meanGapMillis;
  private final Map<Fault, Integer> injected = new EnumMap<>(Fault.class);
  private final Repairs repairs;
  private final List<LopsidedMove> lopsided = new ArrayList<>();
  private final BadDisks badDisks;
  private final Map<Node, SimStorage.Image> copies = new HashMap<>();
  private final WrongClocks wrongClocks;
  private final Suspensions suspensions;
  private final Reshaper reshaper;

  private Runnable omen = () -> {};
  private long nextAmbushMicros;
  private boolean started;

  /** Whether it has ever asked for three copies, which may then be granted at any time. */
  private boolean shrinks;

  /** Grows at each start and healing, which calls off what was planned before. */
  private int round;

  /** Does nothing until {@link #start}. */
  public Nemesis(Cluster cluster, Set<Fault> faults, long meanGapMillis) {
    this.cluster = cluster;
    this.meanGapMillis = meanGapMillis;
    time = cluster.time();
    network = cluster.network();
    random = cluster.newRandom();
    boolean alone = cluster.nodes().size() == 1;
    this.faults =
        faults.stream().filter(fault -> !alone || fault.survivableAlone()).sorted().toList();
    reshaper = new Reshaper(cluster);
    repairs = new Repairs(time);
    badDisks = new BadDisks(time, () -> round);
    wrongClocks = new WrongClocks(time);
    suspensions = new Suspensions(cluster, wrongClocks, random);
  }

  /** How often each fault has struck. */
  public Map<Fault, Integer> injected() {
    return Collections.unmodifiableMap(injected);
  }

  /**
   * Runs {@code omen} a few milliseconds before each strike, to give the fault some work to hit.
   */
  public void setOmen(Runnable omen) {
    this.omen = omen;
  }

  public void start() {
    if (!faults.isEmpty()) {
      started = true;
      strikeLater(++round);
      cluster.onChange(this::ambush);
      network.watch(this::ambushMove);
      badDisks.watchAgain();
    }
  }

  /**
   * If it is among the faults, slows a trio and lets time pass until the directory acts. A
   * directory that other faults keep deposing never would.
   */
  public void slowATrio() {
    if (faults.contains(Fault.SLOW_TRIO)) {
      injected.put(Fault.SLOW_TRIO, 1);
      new SlowTrio(cluster, repairs, random, omen).begin();
    }
  }

  /** Adds one fault in the next few milliseconds, if it has been started. */
  public void strikeSoon() {
    if (started) {
      int ownRound = round;
      time.afterMicros(random.nextLong(250L << random.nextInt(8)), () -> strike(ownRound));
    }
  }

  /** Stops injecting, and ends every fault that is under way. */
  public void heal() {
    started = false;
    round++;
    cluster.onChange(shard -> {});
    network.watch(frame -> {});
    cluster.trace().note(() -> "healing");
    repairs.runAll();
  }

  private void strikeLater(int ownRound) {
    time.afterMicros(
        (long) (random.nextExponential() * meanGapMillis * 1000),
        () -> {
          if (round == ownRound) {
            omen.run();
            strikeSoon();
            strikeLater(ownRound);
          }
        });
  }

  /** A shard is most exposed in the milliseconds after it changes. */
  private void ambush(ShardSpec shard) {
    int ownRound = round;
    for (LopsidedMove move : lopsided) {
      if (move.isAnnouncedBy(shard)) {
        time.afterMicros(
            random.nextLong(250L << random.nextInt(7)),
            () -> {
              if (round == ownRound) {
                spoilDisk(cluster.node(move.holder()), "is emptied", SimStorage::wipe);
              }
            });
      }
    }
    if (random.nextInt(3) == 0) {
      Node member = cluster.node(shard.nodes().get(random.nextInt(shard.nodes().size())));
      time.afterMicros(random.nextLong(250L << random.nextInt(7)), () -> strike(ownRound, member));
    }
  }

  /** A move's last batch comes between two roll calls, and any party to them may be lost. */
  private void ambushMove(Network.Frame frame) {
    int ownRound = round;
    if (frame.kind() == Frames.Kind.MOVE_STATUS && time.micros() >= nextAmbushMicros) {
      nextAmbushMicros = time.micros() + AMBUSH_GAP_MICROS;
      if (random.nextBoolean()) {
        Node party = cluster.node(random.nextBoolean() ? frame.from() : frame.to());
        time.afterMicros(random.nextLong(15_000, 30_000), () -> strike(ownRound, party));
      }
    }
  }

  private void strike(int ownRound) {
    strike(ownRound, anyNode());
  }

  private void strike(int ownRound, Node node) {
    allowForFiveCopies();
    Fault fault = faults.get(random.nextInt(faults.size()));
    if (round == ownRound && inject(fault, node)) {
      injected.merge(fault, 1, Integer::sum);
    }
  }

  /** A second bad disk is borne once no node's map, and no copy of a disk, has a group of three. */
  private void allowForFiveCopies() {
    if (badDisks.budget() == 1
        && !shrinks
        && badDisks.isEmpty()
        && bearsTwo(cluster.topology())
        && (bearsTwo(cluster.founding())
            || cluster.nodes().stream().allMatch(this::knowsItBearsTwo))) {
      copies.clear();
      badDisks.setBudget(2);
    }
  }

  private boolean knowsItBearsTwo(Node node) {
    return node.removed() || (node.healthy() && bearsTwo(node.host().clusterMap().topology()));
  }

  private static boolean bearsTwo(Topology topology) {
    return topology.shards().stream().allMatch(shard -> shard.quorum() > 2);
  }

  private boolean inject(Fault fault, Node node) {
    if (suspensions.spares(node)) {
      return false;
    }
    return switch (fault) {
      case BAD_NETWORK -> spoilNetwork();
      case PARTITION -> forAWhile(network.isolate(sideOf(node)));
      case ONE_WAY_PARTITION -> cutOneWay(node);
      case PAUSE -> pause(node);
      case CRASH -> node.up() && stop(node, Node::crashInTurns);
      case CRASH_WHILE_SAVING -> crashWhileSaving();
      case GRACEFUL_RESTART -> retire(node);
      case POWER_LOSS -> stop(node, Node::losePower);
      case BLACKOUT -> cluster.nodes().stream().allMatch(each -> stop(each, Node::losePower));
      case EMPTY_DISK -> spoilDisk(node, "is emptied", SimStorage::wipe);
      case OLD_DISK -> rollBack(node);
      case FLIPPED_BIT -> flipBit(node);
      case LOST_FILES -> loseFiles(node);
      case LOST_STORE_AND_OLD_DISK -> loseStoreBesideOldDisk(node);
      case FORGOTTEN_ACKNOWLEDGEMENT -> forgetAcknowledgement(node);
      case FULL_DISK -> random.nextInt(3) == 0 ? holdUpACopy(node) : fillDisk(node);
      case SLOW_DISK -> slowDisk(node);
      case COLD_READS -> chill(node);
      case LOG_ERASURE -> eraseLog(node);
      case CLOCK_STEP -> stepClock(node);
      case SUSPENSION -> suspend(node);
      case FALSE_ALARM -> raiseAlarm(node);
      case BAD_SERVICES -> spoilServices();
      case DEAD_THEN_RESTART -> restartOthersWithout(node);
      case SLOW_HOST -> stutter(node, round, random.nextInt(20, 60));
      case DIRECTORY_DOWN -> killDirectory();
      case LONG_OUTAGE -> stayAway(node);
      case ROUTERS_FAIL -> random.nextInt(3) == 0 ? cutFromRouters(node) : failRouters();
      case NEW_NODE -> grow(false);
      case NEW_ROUTER -> grow(true);
      case DRAIN -> {
        reshaper.tell(
            List.of("drain", "remove", "activate", "lead-nothing").get(random.nextInt(4)), node);
        yield true;
      }
      case RESIZE -> resize();
      case NEW_HOME -> moveHome();
      case MOVE -> move();
      case LOPSIDED_MOVE -> moveLopsidedly();
      case SLOW_TRIO -> false; // It comes before the others.
      case SPLIT -> split();
    };
  }

  private boolean resize() {
    boolean grows = cluster.topology().copies() == 3 || random.nextInt(3) > 0;
    if (!grows && !badDisks.setBudget(1)) {
      return false;
    }
    shrinks |= !grows;
    reshaper.keep(grows ? 5 : 3);
    return true;
  }

  private boolean moveHome() {
    List<String> zones =
        new ArrayList<>(cluster.founders().stream().map(NodeSpec::zone).distinct().toList());
    Collections.shuffle(zones, random);
    reshaper.moveHome(zones.subList(0, random.nextInt(zones.size() + 1)));
    return cluster.layout().zones() > 0;
  }

  private boolean forgetAcknowledgement(Node any) {
    if (badDisks.budget() < 2 || !badDisks.isEmpty() || !any.up()) {
      return false;
    }
    List<ShardSpec> shards = cluster.topology().shards();
    ShardSpec shard = shards.get(random.nextInt(shards.size()));
    Node leader = cluster.node(shard.nodes().getFirst());
    List<Node> cast = peersOf(leader, shard);
    cast.addFirst(leader);
    if (cast.stream().anyMatch(node -> node.disk().holdsDamage())) {
      return false;
    }
    new ForgottenAcknowledgement(cluster, shard, cast, random.nextBoolean())
        .begin(this::rollBackAtOnce, repairs);
    for (int bursts = 0; bursts < 3; bursts++) {
      omen.run();
    }
    return true;
  }

  private boolean rollBackAtOnce(Node node, SimStorage.Image image) {
    boolean spoilt = spoilOneDisk(node, "is rolled back", disk -> disk.restore(image));
    if (spoilt) {
      node.start();
    }
    return spoilt;
  }

  private boolean killDirectory() {
    List<Integer> holders = cluster.topology().shardOf(Directory.SHARD).nodes();
    int spared = holders.get(random.nextInt(holders.size()));
    return holders.stream()
        .filter(index -> index != spared)
        .allMatch(index -> stop(cluster.node(index), Node::crash));
  }

  /** Some hosts lose every router, for long enough to give them up. */
  private boolean cutFromRouters(Node node) {
    List<Integer> routers = node.up() ? node.host().clusterMap().routers() : List.of();
    List<Integer> hosts = sideOf(node).stream().filter(each -> !routers.contains(each)).toList();
    if (routers.isEmpty() || hosts.isEmpty()) {
      return false;
    }
    long millis = random.nextLong(3000, 8000);
    repairs.after(millis, network.cut(hosts, routers));
    repairs.after(millis, network.cut(routers, hosts));
    return true;
  }

  private boolean failRouters() {
    boolean all = random.nextInt(3) == 0;
    boolean struck = false;
    for (Node node : List.copyOf(cluster.nodes())) {
      boolean router = node.up() && node.host().clusterMap().isRouter(node.index());
      if (router && (all || random.nextBoolean())) {
        List<Fault> ways =
            List.of(Fault.CRASH, Fault.PAUSE, Fault.PARTITION, Fault.ONE_WAY_PARTITION);
        struck |= inject(ways.get(random.nextInt(ways.size())), node);
      }
    }
    return struck;
  }

  /** The restarts fall around the moments at which it is left out, and taken back. */
  private boolean restartOthersWithout(Node dead) {
    dead.losePower();
    long away = random.nextLong(1500, 5000);
    repairs.after(away, dead::start);
    for (long at : List.of(random.nextLong(1400, 2800), away + random.nextLong(150))) {
      Node other = anyNode();
      Fault fault =
          List.of(Fault.POWER_LOSS, Fault.EMPTY_DISK, Fault.OLD_DISK, Fault.PARTITION)
              .get(random.nextInt(4));
      injectLater(at, fault, other);
    }
    return true;
  }

  private void injectLater(long millis, Fault fault, Node node) {
    int ownRound = round;
    time.afterMillis(
        millis,
        () -> {
          if (round == ownRound && inject(fault, node)) {
            injected.merge(fault, 1, Integer::sum);
          }
        });
  }

  private boolean stutter(Node node, int ownRound, int periods) {
    if (round == ownRound && periods > 0) {
      node.pause();
      repairs.after(70, node::resume);
      time.afterMillis(100, () -> stutter(node, ownRound, periods - 1));
    }
    return true;
  }

  private boolean stayAway(Node node) {
    node.crash();
    repairs.after(
        cluster.layout().growth().rebuildAfter().toMillis() + 2 * duration(), node::start);
    return true;
  }

  private boolean grow(boolean router) {
    boolean room = cluster.nodes().size() < cluster.layout().size() + MOST_NEW_NODES;
    if (room) {
      reshaper.add(router);
    }
    return room;
  }

  /** Often aims the next fault, which may be another split, at the time that this one takes. */
  private boolean split() {
    List<ShardSpec> shards = cluster.topology().shards();
    if (shards.size() >= cluster.layout().shards() + MOST_NEW_SHARDS) {
      return false;
    }
    omen.run();
    reshaper.split(shards.get(random.nextInt(shards.size())));
    int ownRound = round;
    while (random.nextInt(5) < 2) {
      time.afterMicros(random.nextLong(4000L << random.nextInt(8)), () -> strike(ownRound));
    }
    return true;
  }

  /** A move is over in some tens of milliseconds, so the next fault is aimed at that time. */
  private boolean move() {
    Order order = reshaper.misdirect().orElse(null);
    if (order == null) {
      grow(false);
      return false;
    }
    if (faults.contains(Fault.FULL_DISK) && random.nextInt(3) == 0) {
      List<Integer> holders = cluster.topology().shardOf(order.shard()).nodes();
      order.nodes().stream()
          .filter(index -> !holders.contains(index))
          .forEach(newcomer -> refuseSnapshots(cluster.node(newcomer)));
    }
    int ownRound = round;
    if (random.nextBoolean()) {
      time.afterMicros(random.nextLong(250_000), () -> strike(ownRound));
    }
    return true;
  }

  private boolean moveLopsidedly() {
    Order order = reshaper.misdirect().orElse(null);
    if (order == null) {
      return false;
    }
    LopsidedMove move = new LopsidedMove(cluster.topology().shardOf(order.shard()), order, random);
    Network.Trap trap = network.trap(move::loses);
    lopsided.add(move);
    omen.run();
    return forAWhile(
        () -> {
          trap.open();
          lopsided.remove(move);
        });
  }

  private boolean spoilNetwork() {
    long delay = Math.min(Network.LONGEST_DELAY_MILLIS, 2L << random.nextInt(13));
    network.setWeather(new Network.Weather(chance(0.3), chance(0.5), chance(0.4), delay));
    return forAWhile(() -> network.setWeather(Network.Weather.CALM));
  }

  private boolean spoilServices() {
    cluster.outside().setMishapChance(random.nextDouble(0.3));
    return forAWhile(() -> cluster.outside().setMishapChance(0));
  }

  private boolean cutOneWay(Node node) {
    List<Integer> side = sideOf(node);
    List<Integer> rest = random.nextBoolean() ? network.others(side) : sideOf(anyNode());
    return forAWhile(random.nextBoolean() ? network.cut(side, rest) : network.cut(rest, side));
  }

  private boolean pause(Node node) {
    node.pause();
    return forAWhile(node::resume);
  }

  private boolean stop(Node node, Consumer<Node> how) {
    if (suspensions.spares(node)) {
      return false;
    }
    how.accept(node);
    if (random.nextBoolean()) {
      raiseAlarm(node);
    }
    return forAWhile(node::start);
  }

  private boolean raiseAlarm(Node about) {
    for (Node peer : cluster.nodes()) {
      if (random.nextInt(4) > 0) {
        time.afterMicros(random.nextInt(5000), () -> peer.suspect(about.index()));
      }
    }
    return true;
  }

  private boolean retire(Node node) {
    if (!node.up()) {
      return false;
    }
    cluster.trace().note(() -> node + " retires");
    node.host().retire();
    int run = node.starts();
    repairs.after(
        random.nextInt(300),
        () -> {
          if (node.up() && node.starts() == run) {
            stop(node, Node::crash);
          }
        });
    return true;
  }

  private boolean crashWhileSaving() {
    lieInWait(round, random.nextBoolean(), 500);
    return false;
  }

  /**
   * Looks every millisecond for a node that is saving, and counts the fault only if it finds one.
   */
  private void lieInWait(int ownRound, boolean snapshotsOnly, int looks) {
    if (round != ownRound || looks == 0) {
      return;
    }
    for (Node node : cluster.nodes()) {
      SimStorage disk = node.disk();
      if (node.up() && (snapshotsOnly ? disk.busyWithSnapshot() : disk.busyWithCheckpoint())) {
        stop(node, random.nextBoolean() ? Node::crash : Node::losePower);
        injected.merge(Fault.CRASH_WHILE_SAVING, 1, Integer::sum);
        return;
      }
    }
    time.afterMillis(1, () -> lieInWait(ownRound, snapshotsOnly, looks - 1));
  }

  /** Copies the disk now. Some time later, puts back that copy or an earlier one. */
  private boolean rollBack(Node node) {
    if (!badDisks.mayAdd(node) || node.disk().holdsDamage()) {
      return false;
    }
    if (!copies.containsKey(node) || random.nextBoolean()) {
      cluster.trace().note(() -> node + " has its disk copied");
      copies.put(node, node.disk().copy());
    }
    SimStorage.Image copy = requireNonNull(copies.get(node));
    int budget = badDisks.budget();
    int ownRound = round;
    time.afterMillis(
        duration() / 2,
        () -> {
          if (round == ownRound
              && budget >= badDisks.budget()
              && spoilDisk(node, "is rolled back", disk -> disk.restore(copy))) {
            injected.merge(Fault.OLD_DISK, 1, Integer::sum);
          }
        });
    return false;
  }

  private boolean flipBit(Node node) {
    List<ShardSpec> shards = cluster.topology().shardsOn(node.index());
    if (shards.isEmpty() || !badDisks.mayAdd(node)) {
      return false;
    }
    int shard = shards.get(random.nextInt(shards.size())).id();
    Consumer<SimStorage> flip =
        random.nextBoolean() ? SimStorage::damageLog : disk -> disk.damageStore(shard);
    if (random.nextBoolean()) {
      return spoilDisk(node, "has a bit flipped", flip);
    }
    cluster.trace().note(() -> node + "'s disk has a bit flipped while it runs");
    flip.accept(node.disk());
    badDisks.add(node);
    return true;
  }

  private boolean loseFiles(Node node) {
    List<ShardSpec> shards = cluster.topology().shardsOn(node.index());
    if (shards.isEmpty() || random.nextBoolean()) {
      return spoilDisk(node, "loses its log", SimStorage::loseLog);
    }
    int shard = shards.get(random.nextInt(shards.size())).id();
    return spoilDisk(node, "loses the store of shard " + shard, disk -> disk.loseStore(shard));
  }

  /** Where two bad disks are borne, a second often follows at once. */
  private boolean spoilDisk(Node node, String what, Consumer<SimStorage> spoil) {
    boolean spoilt = spoilOneDisk(node, what, spoil);
    if (spoilt && badDisks.budget() > 1 && random.nextBoolean()) {
      Fault second =
          List.of(Fault.EMPTY_DISK, Fault.OLD_DISK, Fault.LOST_FILES).get(random.nextInt(3));
      injectLater(random.nextLong(1L << random.nextInt(9)), second, anyNode());
    }
    return spoilt;
  }

  private boolean spoilOneDisk(Node node, String what, Consumer<SimStorage> spoil) {
    if (!badDisks.mayAdd(node) || suspensions.spares(node)) {
      return false;
    }
    stop(node, random.nextBoolean() ? Node::crash : Node::losePower);
    cluster.trace().note(() -> node + "'s disk " + what);
    spoil.accept(node.disk());
    badDisks.add(node);
    return true;
  }

  /** Few seeds would by chance have a copy under way, so this node or another loses its disk. */
  private boolean holdUpACopy(Node node) {
    if (faults.contains(Fault.EMPTY_DISK)) {
      inject(Fault.EMPTY_DISK, random.nextBoolean() ? node : anyNode());
    }
    return refuseSnapshots(node);
  }

  /** Its log still has room, so the node answers, but no copy from it or to it can end. */
  private boolean refuseSnapshots(Node node) {
    cluster.trace().note(() -> node + "'s disk has no room for a snapshot");
    node.disk().setExportsFail(true);
    node.disk().setImportsFail(true);
    repairs.after(
        4 * duration(),
        () -> {
          node.disk().setExportsFail(false);
          node.disk().setImportsFail(false);
        });
    return true;
  }

  private boolean fillDisk(Node node) {
    cluster.trace().note(() -> node + "'s disk is full");
    node.disk().setFull(true);
    return forAWhile(
        () -> {
          cluster.trace().note(() -> node + "'s disk has room");
          node.disk().setFull(false);
        });
  }

  private boolean chill(Node node) {
    cluster.trace().note(() -> node + "'s reads miss its caches");
    node.disk().setMissMicros(100 << random.nextInt(9));
    return forAWhile(() -> node.disk().setMissMicros(0));
  }

  private boolean eraseLog(Node node) {
    cluster.trace().note(() -> node + " erases its log");
    node.disk().eraseLog();
    return forAWhile(node.disk()::eraseLog);
  }

  private boolean slowDisk(Node node) {
    int factor = 2 << random.nextInt(9);
    cluster.trace().note(() -> node + "'s disk is " + factor + " times slower");
    node.disk().setSlowdown(factor);
    return forAWhile(() -> node.disk().setSlowdown(1));
  }

  private boolean stepClock(Node node) {
    if (!wrongClocks.mayAdd(node)) {
      return false;
    }
    long[] sizes = {30, 190, 500, 900, 1100, 2200, 20_000, 600_000, DAY_MILLIS};
    long size = sizes[random.nextInt(sizes.length)];
    boolean alreadyWrong = node.clockError() != 0;
    long error = random.nextBoolean() ? size : -size;
    wrongClocks.add(node);
    if (!alreadyWrong && random.nextInt(3) == 0) {
      startAgainAfterLeap(node, random.nextInt(4) > 0 ? DAY_MILLIS : error);
    } else {
      node.setClockError(error);
    }
    long outage = 0;
    Node dead = anyNode();
    if (!dead.equals(node) && dead.up() && random.nextInt(4) > 0) {
      // No third clock can then outvote the wrong one.
      outage = random.nextLong(2000, 8000);
      dead.crash();
      repairs.after(outage, dead::start);
    }
    if (!alreadyWrong) {
      int ownRound = round;
      repairs.after(outage + 4 * duration(), () -> setClock(node, round == ownRound));
    }
    return true;
  }

  /** Late answers hold its batches open across the leap, and it dies soon after sealing those. */
  private void startAgainAfterLeap(Node node, long error) {
    Network.Trap late =
        network.trap(frame -> frame.to() == node.index() && frame.from() != frame.to());
    for (int i = 0; i < 3; i++) {
      omen.run();
    }
    repairs.after(15, () -> node.setClockError(error));
    repairs.after(
        30,
        () -> {
          late.open();
          late.caught().forEach(network::deliver);
        });
    repairs.after(random.nextLong(31, 40), () -> restart(node));
  }

  private void restart(Node node) {
    if (node.up() && !suspensions.spares(node)) {
      node.crash();
      node.start();
    }
  }

  /**
   * Sets a clock. Often its node is killed just then, and another clock takes its error at once.
   */
  private void setClock(Node node, boolean mayPassOn) {
    long error = node.clockError();
    Node next = anyNode();
    wrongClocks.mend(node);
    if (mayPassOn && random.nextBoolean() && !next.equals(node) && wrongClocks.mayAdd(node)) {
      if (node.up() && cluster.healthy() && !suspensions.underWay()) {
        node.crash();
        repairs.after(500, node::start);
      }
      next.setClockError(error);
      wrongClocks.add(next);
      repairs.after(random.nextLong(1, 2000), () -> wrongClocks.mend(next));
    }
  }

  /** Without a peer, nobody can replace the machine's leaders. */
  private boolean suspend(Node node) {
    List<ShardSpec> shards = cluster.topology().shardsOn(node.index());
    if (shards.isEmpty() || !suspensions.mayAdd(node)) {
      return false;
    }
    long millis = random.nextBoolean() ? random.nextLong(2000, 8000) : random.nextLong(20, 1200);
    if (random.nextInt(4) > 0) {
      Node peer = peersOf(node, shards.get(random.nextInt(shards.size()))).getFirst();
      peer.crash();
      repairs.after(millis + duration(), peer::start);
    }
    if (random.nextInt(3) == 0) {
      // A peer that has restarted can't show by its monotonic clock that this one stood still.
      Node peer = peersOf(node, shards.getFirst()).getFirst();
      if (peer.up()) {
        peer.crash();
        repairs.after(random.nextLong(millis), peer::start);
      }
    }
    int ownRound = round;
    suspensions.add(
        node,
        millis,
        () -> {
          for (int bursts = 0; bursts < 4 && round == ownRound; bursts++) {
            omen.run();
          }
        });
    return true;
  }

  /** The third replica misses the last writes, so that only the two bad disks have them. */
  private boolean loseStoreBesideOldDisk(Node node) {
    List<ShardSpec> shards = cluster.topology().shardsOn(node.index());
    if (shards.isEmpty() || !badDisks.isEmpty() || suspensions.underWay() || !cluster.healthy()) {
      return false;
    }
    ShardSpec shard = shards.get(random.nextInt(shards.size()));
    List<Node> peers = peersOf(node, shard);
    Node old = peers.getFirst();
    SimStorage.Image earlier = old.disk().copy();
    List<Node> both = List.of(node, old);
    both.forEach(badDisks::add);
    forAWhile(network.isolate(List.of(peers.getLast().index())));
    omen.run();
    int ownRound = round;
    time.afterMicros(
        random.nextLong(2000, 20_000),
        () -> {
          if (round == ownRound && both.stream().noneMatch(suspensions::spares)) {
            cluster
                .trace()
                .note(
                    () ->
                        "%s loses the store of shard %d, and %s's disk is rolled back"
                            .formatted(node, shard.id(), old));
            new LostStore(time, badDisks, node, shard.id(), old, earlier).watch();
            both.forEach(each -> forAWhile(each::start));
            injected.merge(Fault.LOST_STORE_AND_OLD_DISK, 1, Integer::sum);
          }
        });
    return false;
  }

  /** The shard's other nodes, in any order. */
  private List<Node> peersOf(Node node, ShardSpec shard) {
    List<Node> peers = new ArrayList<>(shard.nodes().stream().map(cluster::node).toList());
    peers.remove(node);
    Collections.shuffle(peers, random);
    return peers;
  }

  /** Mostly one node, and in a large cluster sometimes up to half of them. */
  private List<Integer> sideOf(Node node) {
    Set<Integer> side = new TreeSet<>(List.of(node.index()));
    int more = random.nextBoolean() ? 0 : random.nextInt(Math.max(1, cluster.nodes().size() / 2));
    for (int i = 0; i < more; i++) {
      side.add(anyNode().index());
    }
    return List.copyOf(side);
  }

  private Node anyNode() {
    return cluster.node(random.nextInt(cluster.nodes().size()));
  }

  private double chance(double most) {
    return random.nextBoolean() ? 0 : random.nextDouble(most);
  }

  /** From 10 ms to 4 s, with as many short as long, so that some outlast an election. */
  private long duration() {
    return random.nextBoolean() ? random.nextLong(10, 300) : random.nextLong(300, 4000);
  }

  private boolean forAWhile(Runnable repair) {
    repairs.after(duration(), repair);
    return true;
  }
}
