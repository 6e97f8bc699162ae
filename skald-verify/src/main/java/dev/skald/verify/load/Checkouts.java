package dev.skald.verify.load;

import dev.skald.verify.history.Cart;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * A mix of checkouts, which starts one at a time. The defaults are the standard benchmark's. Set it
 * up before the engine first runs it.
 */
public final class Checkouts implements Job {
  /** The standard benchmark's population. */
  public static final int CUSTOMERS = 100_000;

  public static final int ITEMS = 10_000;

  String label = "checkout";
  IntPredicate avoided = node -> false;
  int noteBytes;
  double duplicateShare = 0.02;
  int duplicates = 1;
  double inspectedShare = 0.001;
  double polledShare;
  double impatientShare;
  boolean detached;
  boolean alwaysAwaited;
  private final Keys customers;
  private final Keys items;
  private Keys lines = Checkouts::usualLines;
  private Keys quantities = Keys.even(1, 3);
  private double declinedShare = 0.1;
  private double undeliverableShare = 0.01;
  private double walletOnlyShare;

  public Checkouts(Keys customers, Keys items) {
    this.customers = customers;
    this.items = items;
  }

  /** With the standard benchmark's uneven keys. */
  public static Checkouts standard(int customers, int items) {
    return new Checkouts(Keys.skewed(customers, 0.5), Keys.skewed(items, 0.99));
  }

  private static int usualLines(RandomGenerator random) {
    double draw = random.nextDouble();
    return draw < 0.6 ? 1 : draw < 0.85 ? 2 : 4;
  }

  public Checkouts label(String label) {
    this.label = label;
    return this;
  }

  /** Every cart has {@code count} lines of one unit. */
  public Checkouts lines(int count) {
    lines = Keys.only(count);
    quantities = Keys.only(1);
    return this;
  }

  public Checkouts note(int bytes) {
    noteBytes = bytes;
    return this;
  }

  public Checkouts failing(double declinedShare, double undeliverableShare) {
    this.declinedShare = declinedShare;
    this.undeliverableShare = undeliverableShare;
    return this;
  }

  public Checkouts walletOnly(double share) {
    walletOnlyShare = share;
    return this;
  }

  /** A share of checkouts is raced by {@code copies} duplicates. */
  public Checkouts duplicated(double share, int copies) {
    duplicateShare = share;
    duplicates = copies;
    return this;
  }

  /** A share is read back the moment it ends, and repeated with another body. */
  public Checkouts inspected(double share) {
    inspectedShare = share;
    return this;
  }

  /** A share is started without waiting, and polled. */
  public Checkouts polled(double share) {
    polledShare = share;
    return this;
  }

  /** A share gives up at the first 429. The rest keep trying for ten seconds. */
  public Checkouts impatient(double share) {
    impatientShare = share;
    return this;
  }

  /** Only a sample is waited for. The audit finds out how the rest ended. */
  public Checkouts detached() {
    detached = true;
    return this;
  }

  /** Every one is waited for, even when that means queueing for a connection. */
  public Checkouts alwaysAwaited() {
    alwaysAwaited = true;
    return this;
  }

  /** First attempts go through the other nodes. */
  public Checkouts avoiding(int node) {
    return avoiding(other -> other == node);
  }

  /** Likewise, for some nodes but not all. */
  Checkouts avoiding(IntPredicate nodes) {
    avoided = nodes;
    return this;
  }

  /** One checkout of this mix, under a number from {@link Engine#takeCheckoutNumbers}. */
  public Job numbered(int number) {
    return (lane, intended, done) ->
        new CheckoutRun(lane, this, number, cart(lane, number), intended, done).start();
  }

  @Override
  public void start(Lane lane, long intended, Runnable done) {
    numbered(lane.engine.takeCheckoutNumbers(1)).start(lane, intended, done);
  }

  private Cart cart(Lane lane, int number) {
    RandomGenerator random = lane.random;
    int[] skus = new int[lines.next(random)];
    int[] units = new int[skus.length];
    for (int i = 0; i < skus.length; i++) {
      skus[i] = items.next(random);
      units[i] = quantities.next(random);
    }
    return new Cart(
        lane.names.prefixWallets() > 0 ? lane.names.payer(number) : customers.next(random),
        skus,
        units,
        random.nextInt(1, 1000),
        lane.chance(walletOnlyShare) ? 0 : random.nextInt(100, 10_000),
        lane.chance(declinedShare),
        lane.chance(undeliverableShare));
  }
}
