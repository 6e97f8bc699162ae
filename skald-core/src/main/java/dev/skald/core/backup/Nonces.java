package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Format;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives the number from which a saga's or a client call's idempotency keys are made. It is a hash
 * of the request and of a secret that the shard stores, so a request that is repeated after a
 * restore gets the keys that it had before.
 *
 * <p>An id must meet another secret when it is used again, so that it is a new request to every
 * service. A secret therefore lasts no longer than the retention. The exception is one that came
 * with a restore: it serves for a whole retention after calls are released, and until then no id
 * that was used with it is {@linkplain #keepsIdsFrom forgotten}.
 */
public final class Nonces {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(1));

  /** The {@code usedUntil} of a restored secret while calls are held. */
  private static final long HELD = Long.MAX_VALUE;

  /**
   * Format 2 has only the first three fields.
   *
   * @param endsAt no id that is used with it expires sooner
   * @param namesCalls whether keys come from what calls are, and not from their positions. It goes
   *     with the secret, so that a request gets the same form of key from any backup of it.
   * @param backups when they have been taken
   * @param usedUntil the end of one that came with a restore, or 0
   */
  private record Secret(
      long value, long madeAt, long endsAt, boolean namesCalls, BackupTimes backups, long usedUntil)
      implements Row {
    static Secret read(Input in) {
      long value = in.i64();
      long madeAt = in.varlong();
      long endsAt = in.varlong();
      return in.remaining() == 0
          ? new Secret(value, madeAt, endsAt, false, BackupTimes.NONE, 0)
          : new Secret(value, madeAt, endsAt, in.bool(), BackupTimes.read(in), in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.i64(value).varint(madeAt).varint(endsAt);
      if (namesCalls || backups.lastAt() != 0 || usedUntil != 0) {
        backups.writeTo(out.bool(namesCalls)).varint(usedUntil);
      }
    }

    long lastsUntil() {
      return Math.max(endsAt, usedUntil);
    }

    Secret with(long endsAt, BackupTimes backups, long usedUntil) {
      return new Secret(value, madeAt, endsAt, namesCalls, backups, usedUntil);
    }
  }

  private final Rows rows;
  private final long retentionMillis;
  private final LongSupplier random;
  private final MessageDigest sha256;
  private final byte[] buffer = new byte[32];
  private @Nullable Secret secret;

  /** Whether any backup may hold the present secret. */
  private boolean backedUp;

  public Nonces(Rows rows, long retentionMillis, LongSupplier random, boolean backedUp) {
    this.backedUp = backedUp;
    this.rows = rows;
    this.retentionMillis = retentionMillis;
    this.random = random;
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
    Secret stored = rows.get(KEY, Secret::read);
    secret = stored;
    if (stored != null && stored.madeAt + retentionMillis < stored.endsAt) {
      save(stored.with(stored.madeAt + retentionMillis, stored.backups, stored.usedUntil));
    }
  }

  /** Keeps the secret of a shard that is being restored, however old, until {@link #release}. */
  public static void inherit(Rows rows) {
    Secret stored = rows.get(KEY, Secret::read);
    if (stored != null) {
      rows.put(KEY, stored.with(stored.endsAt, BackupTimes.NONE, HELD));
    }
  }

  /** The cluster that was backed up has stopped, so its clients have a retention left to repeat. */
  public void release(long now) {
    if (secret != null && secret.usedUntil == HELD) {
      save(secret.with(secret.endsAt, secret.backups, now + retentionMillis));
    }
  }

  /** Ids that would expire from this time on must be kept, since their secret is still in use. */
  public long keepsIdsFrom(long passed) {
    return keepsIdsFrom(secret, passed);
  }

  /** The same for any time, from a replica's rows. */
  static LongUnaryOperator keepsIdsFrom(Rows rows) {
    Secret stored = rows.get(KEY, Secret::read);
    return passed -> keepsIdsFrom(stored, passed);
  }

  private static long keepsIdsFrom(@Nullable Secret secret, long passed) {
    return secret != null && passed < secret.usedUntil ? secret.endsAt : Long.MAX_VALUE;
  }

  /** Whether the calls of a request that gets its nonce now have keys from {@link #forCall}. */
  public boolean namesCalls(long passed, long now) {
    return current(passed, now).namesCalls;
  }

  /**
   * The number behind the key of one of a request's calls. It depends on nothing else that the
   * request does, which may differ when that is repeated after a restore.
   *
   * @param step the saga's step, or empty
   * @param earlier how many calls of that action the step or the turn has made before it
   */
  public long forCall(long nonce, String step, String service, String action, int earlier) {
    Output name = new Output(64).i64(nonce).string(step).string(service).string(action);
    return Bytes.getLong(sha256.digest(name.varint(earlier).toBytes()), 0);
  }

  private Secret current(long passed, long now) {
    return secret == null || secret.lastsUntil() <= now || isOutdated(secret)
        ? renew(passed)
        : secret;
  }

  /** One of the old form is replaced early only if no backup can lose by that. */
  private boolean isOutdated(Secret old) {
    return !old.namesCalls && !backedUp && rows.format() >= Format.V3;
  }

  /**
   * The nonce of the request that is remembered under {@code row}.
   *
   * @param contents tells apart different requests under one id
   * @param passed a time that has certainly passed
   * @param now a time that is not behind the true one
   */
  public long of(Key row, long contents, long passed, long now) {
    Secret current = current(passed, now);
    Bytes.setLong(buffer, 0, current.value);
    Bytes.setLong(buffer, Long.BYTES, contents);
    sha256.update(buffer, 0, 2 * Long.BYTES);
    sha256.update(row.bytes());
    try {
      sha256.digest(buffer, 0, buffer.length);
    } catch (DigestException e) {
      throw new IllegalStateException("The buffer fits a digest", e);
    }
    return Bytes.getLong(buffer, 0);
  }

  /**
   * Sees to it that a backup holds the secret that will be in use until the next. A new secret is
   * lost to every earlier backup, so it is made only if the old one would not last that long.
   */
  public void beforeCut(long passed) {
    Secret taken = current(passed, passed);
    // Format 2 records no times, so there each backup would be the first, and cost the last its
    // keys.
    boolean timed = rows.format() >= Format.V3;
    long needed = timed ? taken.backups.untilNext(passed, retentionMillis) : retentionMillis / 2;
    if (taken.usedUntil == 0 && taken.endsAt - passed < needed) {
      taken = renew(passed);
    }
    backedUp = true;
    if (timed) {
      save(taken.with(taken.endsAt, taken.backups.and(passed, retentionMillis), taken.usedUntil));
    }
  }

  private Secret renew(long passed) {
    boolean namesCalls = rows.format() >= Format.V3;
    BackupTimes backups = secret == null ? BackupTimes.NONE : secret.backups;
    return save(
        new Secret(random.getAsLong(), passed, passed + retentionMillis, namesCalls, backups, 0));
  }

  private Secret save(Secret next) {
    secret = next;
    rows.put(KEY, next);
    return next;
  }
}
