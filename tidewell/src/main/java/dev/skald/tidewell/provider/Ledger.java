package dev.skald.tidewell.provider;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every idempotency key and what came of it. One lock guards it all, and is held briefly. */
final class Ledger {
  /** Growing one large table would stop every caller, and show up as latency. */
  private static final int TABLES = 256;

  /** One key. */
  static final class Entry {
    private final Payment payment;
    private final int number;
    private int calls;
    private boolean inProgress;
    private boolean settled;
    private @Nullable Answer refusal;
    private boolean refunded;
    private long heldNanos;
    private long notBeforeMillis;

    private Entry(Payment payment, int number) {
      this.payment = payment;
      this.number = number;
    }

    private boolean applied() {
      return settled && refusal == null;
    }
  }

  /** One charge's key, for audits. {@code id} is null unless money moved. */
  record Line(
      String reference,
      long amount,
      @Nullable String id,
      boolean declined,
      boolean refunded,
      long heldMicros) {}

  record Totals(long charges, long declines, long refunds, BigInteger netAmount) {}

  record Receipt(String id) {}

  /** Keeps an id from before a restart from naming another charge. */
  private final String run = Integer.toString(ThreadLocalRandom.current().nextInt(1 << 30), 36);

  private final String chargePrefix = "ch_" + run + "_";
  private final List<Map<String, Entry>> byKey =
      Stream.<Map<String, Entry>>generate(HashMap::new).limit(TABLES).toList();
  private final List<Entry> chargeKeys = new ArrayList<>();
  private int refundKeys;
  private long charges;
  private long declines;
  private long refunds;
  private BigInteger netAmount = BigInteger.ZERO;

  /** Null if the key was used for another payment. */
  synchronized @Nullable Entry entry(String key, Payment payment) {
    Map<String, Entry> table = byKey.get((key.hashCode() * 0x9E3779B9) >>> 24);
    Entry entry = table.get(key);
    if (entry == null) {
      if (payment instanceof Payment.Charge) {
        entry = new Entry(payment, chargeKeys.size());
        chargeKeys.add(entry);
      } else {
        entry = new Entry(payment, refundKeys++);
      }
      table.put(key, entry);
    }
    return entry.payment.equals(payment) ? entry : null;
  }

  /** Gives how many calls have had that key, with this one. */
  synchronized int countCall(Entry entry) {
    return ++entry.calls;
  }

  /** False if another call with this key is under way and the key has no answer yet. */
  synchronized boolean begin(Entry entry) {
    if (entry.inProgress) {
      return false;
    }
    entry.inProgress = !entry.settled;
    return true;
  }

  /** Moves the money the first time, and gives the same answer every time. */
  Answer settle(Entry entry, boolean decline) {
    Answer refusal;
    synchronized (this) {
      if (!entry.settled) {
        entry.refusal =
            switch (entry.payment) {
              case Payment.Charge charge -> charge(charge, decline);
              case Payment.Refund refund -> refund(refund);
            };
        entry.settled = true;
        entry.inProgress = false;
      }
      refusal = entry.refusal;
    }
    return refusal == null ? Answer.ok(new Receipt(id(entry))) : refusal;
  }

  /** Counts time towards the charge that the entry makes or refunds. */
  synchronized void held(Entry entry, long nanos) {
    Entry charge = entry.payment instanceof Payment.Refund refund ? find(refund.charge()) : entry;
    if (charge != null) {
      charge.heldNanos += nanos;
    }
  }

  synchronized void askToWait(Entry entry, long untilMillis) {
    entry.notBeforeMillis = untilMillis;
  }

  synchronized boolean isEarly(Entry entry, long nowMillis) {
    return nowMillis < entry.notBeforeMillis;
  }

  /** Up to {@code limit} charges' keys, in the order first seen. */
  synchronized List<Line> lines(int from, int limit) {
    List<Line> lines = new ArrayList<>();
    for (Entry entry : chargeKeys.subList(from, Math.min(from + limit, chargeKeys.size()))) {
      Payment.Charge charge = (Payment.Charge) entry.payment;
      lines.add(
          new Line(
              charge.reference(),
              charge.amount(),
              entry.applied() ? id(entry) : null,
              entry.refusal != null,
              entry.refunded,
              entry.heldNanos / 1000));
    }
    return lines;
  }

  synchronized Totals totals() {
    return new Totals(charges, declines, refunds, netAmount);
  }

  private @Nullable Answer charge(Payment.Charge charge, boolean decline) {
    if (decline || charge.card().equals("declined")) {
      declines++;
      return Answer.DECLINED;
    }
    charges++;
    netAmount = netAmount.add(BigInteger.valueOf(charge.amount()));
    return null;
  }

  private @Nullable Answer refund(Payment.Refund refund) {
    Entry charge = find(refund.charge());
    if (charge == null) {
      return Answer.UNKNOWN_CHARGE;
    }
    if (charge.refunded) {
      return Answer.ALREADY_REFUNDED;
    }
    charge.refunded = true;
    refunds++;
    netAmount = netAmount.subtract(BigInteger.valueOf(((Payment.Charge) charge.payment).amount()));
    return null;
  }

  private String id(Entry entry) {
    return (entry.payment instanceof Payment.Charge ? chargePrefix : "re_" + run + "_")
        + entry.number;
  }

  private @Nullable Entry find(String chargeId) {
    try {
      Entry entry = chargeKeys.get(Integer.parseInt(chargeId.substring(chargePrefix.length())));
      return entry.applied() && id(entry).equals(chargeId) ? entry : null;
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      return null;
    }
  }
}
