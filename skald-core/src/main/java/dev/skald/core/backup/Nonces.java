package dev.skald.core.backup;

import dev.skald.core.backup.Secret.Brief;
import dev.skald.core.backup.Secret.Lasting;
import dev.skald.core.port.Store;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import dev.skald.core.wire.Sha256;
import java.security.MessageDigest;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives the number from which a saga's or a client call's idempotency keys are made. It is a hash
 * of the request and of the shard's {@link Secret}, so a request that is repeated after a restore
 * gets the keys that it had before, whenever the backup was taken.
 *
 * <p>A request that comes again once it has been forgotten must be a new one to every service. So
 * the hash also takes in how often it has come before. Those counts can't be kept for ever, and
 * start again in each of the secret's eras.
 */
public final class Nonces {
  /** How many requests with one id and body have been given a nonce in one era. */
  private record Uses(long expiresAt, int count) implements Row {
    static Uses read(Input in) {
      return new Uses(in.i64(), in.varint());
    }

    @Override
    public void writeTo(Output out) {
      out.i64(expiresAt).varint(count);
    }
  }

  private final Rows rows;
  private final LongSupplier retention;
  private final LongSupplier random;
  private final MessageDigest sha256 = Sha256.newDigest();
  private @Nullable Secret secret;

  /** Whether any backup may hold the present secret. */
  private boolean backedUp;

  public Nonces(Rows rows, LongSupplier retention, LongSupplier random, boolean backedUp) {
    this.backedUp = backedUp;
    this.rows = rows;
    this.retention = retention;
    this.random = random;
    secret = Secret.load(rows);
    if (secret
            instanceof Brief(long value, long madeAt, long endsAt, long usedUntil, long unsureFrom)
        && madeAt + retention.getAsLong() < endsAt) {
      save(new Brief(value, madeAt, madeAt + retention.getAsLong(), usedUntil, unsureFrom));
    }
  }

  /**
   * Release 0.2.0 neither marks a secret as it restores a shard, nor heeds the mark as it releases
   * the calls. This makes up for that, unless ids that were used with the secret may be gone.
   */
  public void catchUpWith(Restoration restoration, long passed) {
    if (!(secret instanceof Brief brief) || !restoration.covers(brief.madeAt())) {
      return;
    }
    boolean unmarked = brief.usedUntil() == 0;
    boolean stillMarked = brief.equals(brief.restored()) && !restoration.holdsCalls();
    if ((unmarked || stillMarked) && passed >= brief.endsAt()) {
      save(new Brief(brief.value(), brief.madeAt(), brief.endsAt(), 0, 0));
    } else if (unmarked || stillMarked) {
      Brief held = brief.restored();
      save(
          restoration.holdsCalls()
              ? held
              : held.released(restoration.releasedAt(), retention.getAsLong()).sure());
    }
  }

  /** Marks the secret of a shard that is being restored, until {@link #release}. */
  public static void inherit(Rows rows) {
    switch (Secret.load(rows)) {
      case null -> {}
      case Brief brief -> rows.put(Secret.KEY, brief.restored());
      case Lasting lasting ->
          rows.put(Secret.KEY, lasting.restored(Retention.load(rows, 0).inForce()));
    }
  }

  /** The cluster that was backed up has stopped, so its clients have a retention left to repeat. */
  public void release(long backupAt, long passed, long now) {
    if (secret != null) {
      long millis = retention.getAsLong();
      Secret last =
          switch (secret) {
            case Lasting lasting -> lasting.at(passed, millis).lost(backupAt, now, millis);

            case Brief brief -> brief;
          };
      save(last.released(now, millis));
    }
  }

  /** Ids that would expire from this time on must be kept, since nothing else counts their uses. */
  public long keepsIdsFrom(long passed) {
    return secret instanceof Brief brief ? brief.keepsFrom(passed) : Long.MAX_VALUE;
  }

  /** For any time, the expiry from which a replica must keep ids and counts of uses. */
  static LongUnaryOperator keepsFrom(Rows rows) {
    Secret stored = Secret.load(rows);
    return passed -> stored == null ? Long.MAX_VALUE : stored.keepsFrom(passed);
  }

  /**
   * Gives {@code now} if a request that comes now may repeat one that the cluster that was backed
   * up gave another nonce, and otherwise 0. It may if an era began in the time that was lost, or if
   * that time was long enough for its id to be used twice or for a secret of format 2 to be
   * replaced. The result goes with every step, start and callback that the request leads to, on
   * whichever shard.
   *
   * <p>Work whose keys are known, but may have been used by that cluster, carries {@link
   * Restoration#markOf} in the same field. That is negative, and holds no call but dates it.
   */
  public long unsureAt(long backupAt, long passed, long now) {
    if (secret instanceof Brief brief) {
      return brief.isUnsure(now) ? now : 0;
    }
    if (backupAt == 0 || !(secret instanceof Lasting lasting)) {
      return 0;
    }
    long millis = retention.getAsLong();
    return lasting.at(passed, millis).lost(backupAt, now, millis).isUnsure(now) ? now : 0;
  }

  /** Ends the time in which requests are {@linkplain #unsureAt unsure}. */
  public void acceptNewKeys() {
    if (secret != null) {
      save(secret.sure());
    }
  }

  /**
   * From when and until when requests to a released shard are {@linkplain #unsureAt unsure}, and
   * why.
   *
   * @param otherKeysBefore any lost request from before this may have had other keys, or 0
   */
  public record Unsure(long from, long until, long otherKeysBefore) {}

  /** Null if requests that come from now on are sure of their keys. */
  public @Nullable Unsure unsure(Restoration restoration, long now) {
    if (secret instanceof Brief brief && brief.isUnsure(now)) {
      return new Unsure(brief.unsureFrom(), brief.usedUntil(), restoration.releasedAt());
    }
    if (!(secret instanceof Lasting lasting) || lasting.unsureUntil() <= now) {
      return null;
    }
    long backupAt = restoration.backupAt();
    long eraBegan = lasting.isUnsure(lasting.from()) ? lasting.from() : 0;
    return new Unsure(
        lasting.unsureFrom(),
        lasting.unsureUntil(),
        lasting.isUnsure(backupAt) ? restoration.releasedAt() : eraBegan);
  }

  /**
   * Whether the calls of a request that gets its nonce now have keys from {@link #forCall}. It goes
   * with the secret, so that a request gets the same form of key from any backup of it.
   */
  public boolean namesCalls(long passed, long now) {
    return current(passed, now) instanceof Lasting;
  }

  /**
   * The number behind the key of one of a request's calls. It depends on nothing else that the
   * request does, which may differ when that is repeated after a restore.
   *
   * @param step the saga's step, or empty
   * @param earlier how many calls of that action the step or the turn has made before it
   */
  public long forCall(long nonce, String step, String service, String action, int earlier) {
    return hash(
        new Output(64).i64(nonce).string(step).string(service).string(action).varint(earlier));
  }

  /** The cause of the callback that tells of one occasion in the life of a saga or a call. */
  public static long forCallback(long nonce, String occasion) {
    byte[] parts = new Output(32).i64(nonce).string(occasion).toBytes();
    return Bytes.getLong(Sha256.newDigest().digest(parts), 0);
  }

  /**
   * The nonce of the request that is remembered under {@code row}. It stays the same until it is
   * {@linkplain #spend spent}.
   *
   * @param contents tells apart different requests under one id
   * @param passed a time that has certainly passed
   * @param now a time that is not behind the true one
   */
  public long of(Key row, long contents, long passed, long now) {
    return switch (current(passed, now)) {
      case Brief brief -> hash(new Output(64).i64(brief.value()).i64(contents).raw(row.bytes()));
      case Lasting lasting -> {
        long first = firstNonce(lasting, row, contents);
        int earlier = uses(usesKey(row, first));
        yield earlier == 0 ? first : hash(new Output(16).i64(first).varint(earlier));
      }
    };
  }

  /** Records that the request has been given its nonce, so that its next use gets another. */
  public void spend(Key row, long contents, long passed, long now) {
    if (current(passed, now) instanceof Lasting lasting) {
      Key key = usesKey(row, firstNonce(lasting, row, contents));
      rows.put(key, new Uses(lasting.usesExpireAt(), uses(key) + 1));
    }
  }

  private long firstNonce(Lasting lasting, Key row, long contents) {
    return hash(
        new Output(96).i64(lasting.value()).i64(lasting.from()).i64(contents).raw(row.bytes()));
  }

  /** It goes with the request's owner in a split, but holds nothing of its name. */
  private static Key usesKey(Key row, long firstNonce) {
    return Key.of(
        Table.CLIENT_KEY.key(14).i32(row.from(1).i32()).u8(Store.LONG_LIVED).i64(firstNonce));
  }

  private int uses(Key key) {
    Uses uses = rows.get(key, Uses::read);
    return uses == null ? 0 : uses.count();
  }

  private long hash(Output parts) {
    return Bytes.getLong(sha256.digest(parts.toBytes()), 0);
  }

  /** Sees to it that a backup holds a secret that will go on being used. */
  public void beforeCut(long passed) {
    if (current(passed, passed) instanceof Brief brief && brief.usedUntil() == 0) {
      renew(passed);
    }
    backedUp = true;
  }

  private Secret current(long passed, long now) {
    return switch (secret) {
      case null -> renew(passed);
      case Lasting lasting -> save(lasting.at(passed, retention.getAsLong()));
      // It is replaced early only if no backup can lose by that.
      case Brief brief -> brief.lastsUntil() <= now || !backedUp ? renew(passed) : brief;
    };
  }

  private Secret renew(long passed) {
    return save(Lasting.of(random.getAsLong(), passed, retention.getAsLong()));
  }

  private Secret save(Secret next) {
    if (!next.equals(secret)) {
      secret = next;
      rows.put(Secret.KEY, next);
    }
    return next;
  }
}
