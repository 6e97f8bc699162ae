package dev.skald.verify.history;

import java.util.List;
import java.util.SplittableRandom;

/**
 * The keys that a client uses. The clients of one run share its items and wallets, so that they
 * contend. Everything else carries the client's name too.
 *
 * @param prefixWallets if above 0, each checkout's id starts with the key of its wallet, which is
 *     one of so many
 */
public record Names(String run, String client, int prefixWallets) {
  public Names(String run, String client) {
    this(run, client, 0);
  }

  public Names {
    for (String name : List.of(run, client)) {
      if (!name.matches("[A-Za-z0-9]{1,24}")) {
        throw new IllegalArgumentException(
            "A run's or client's name is 1 to 24 letters and digits, not '" + name + "'");
      }
    }
  }

  public static String objectPath(String type, String key) {
    return "/v1/objects/" + type + "/" + key;
  }

  public static String customerPath(String key) {
    return objectPath("customer", key);
  }

  /** What this client's own keys start with. */
  public String prefix() {
    return run + "-" + client + "-";
  }

  public String item(int number) {
    return run + "-s" + number;
  }

  public String wallet(int number) {
    return run + "-w" + number;
  }

  public String checkout(int number) {
    return prefixWallets == 0 ? prefix() + number : wallet(payer(number)) + ":" + prefix() + number;
  }

  /**
   * The wallet in a checkout's id. It follows from the number, so that an audit needs no table of
   * ids. Squaring gives the skew of the standard benchmark's customers.
   */
  public int payer(int checkout) {
    double draw = new SplittableRandom(((long) client.hashCode() << 32) + checkout).nextDouble();
    return (int) (draw * draw * prefixWallets);
  }

  public String sagaPath(int number) {
    return "/v1/sagas/checkout/" + checkout(number);
  }

  public String orderPath(int number) {
    return objectPath("order", checkout(number));
  }

  /** A customer that takes events in bulk. */
  public String viewer(int number) {
    return prefix() + "v" + number;
  }

  /** A customer that hears only from the viewer of the same number, so its order is known. */
  public String listener(int number) {
    return prefix() + "l" + number;
  }

  /** A customer with one writer, who sends 1, 2, 3 and so on. */
  public String probe(int number) {
    return prefix() + "p" + number;
  }

  /** A customer with one reminder. */
  public String sleeper(int number) {
    return prefix() + "r" + number;
  }
}
