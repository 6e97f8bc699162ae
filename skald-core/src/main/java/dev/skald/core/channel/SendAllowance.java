package dev.skald.core.channel;

import dev.skald.core.memory.Budget;

/**
 * Keeps a node's channels from sending their large backlogs all at once, as they would after a
 * change of leader. A parcel is copied to be sent, and its receiver must hold it too.
 */
final class SendAllowance {
  /** A parcel counts for no longer than this, so that a silent shard holds up no other. */
  private static final long COUNTED_MILLIS = 250;

  private final Budget.Account account;
  private long bytes;

  SendAllowance(Budget.Account account) {
    this.account = account;
  }

  boolean pollForRoom() {
    return account.pollForRoom();
  }

  /** What one channel has lately sent, and has no receipt for. */
  final class Share {
    private long own;
    private long sentAt;

    boolean pollForRoom() {
      return account.pollForRoom();
    }

    void sent(int parcelBytes, long now) {
      sentAt = now;
      add(parcelBytes);
    }

    /** No more than that is still on its way. */
    void limitTo(long unconfirmedBytes) {
      if (own > unconfirmedBytes) {
        add(unconfirmedBytes - own);
      }
    }

    void tick(long now) {
      if (now - sentAt >= COUNTED_MILLIS) {
        limitTo(0);
      }
    }

    private void add(long change) {
      own += change;
      bytes += change;
      account.hold(bytes);
    }
  }
}
