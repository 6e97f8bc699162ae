package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the number from which a saga's or a client call's idempotency keys are made. It is a hash
 * of the request and of a secret that the shard stores, so a request that is repeated after a
 * restore gets the keys that it had before.
 *
 * <p>A secret lasts no longer than the retention. An id can be used again only after that long, so
 * it then meets another secret and is a new request to every service.
 */
public final class Nonces {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(1));

  private record Secret(long value, long madeAt, long endsAt) implements Row {
    static Secret read(Input in) {
      return new Secret(in.i64(), in.varlong(), in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.i64(value).varint(madeAt).varint(endsAt);
    }
  }

  private final Rows rows;
  private final long retentionMillis;
  private final LongSupplier random;
  private final MessageDigest sha256;
  private final byte[] buffer = new byte[32];
  private @Nullable Secret secret;

  public Nonces(Rows rows, long retentionMillis, LongSupplier random) {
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
      save(new Secret(stored.value, stored.madeAt, stored.madeAt + retentionMillis));
    }
  }

  /**
   * The nonce of the request that is remembered under {@code row}.
   *
   * @param contents tells apart different requests under one id
   * @param passed a time that has certainly passed
   * @param now a time that is not behind the true one
   */
  public long of(Key row, long contents, long passed, long now) {
    Secret current = secret == null || secret.endsAt <= now ? renew(passed) : secret;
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

  /** Sees to it that a backup holds a secret that will last for half the retention or more. */
  public void beforeCut(long passed) {
    if (secret == null || secret.endsAt - passed < retentionMillis / 2) {
      renew(passed);
    }
  }

  private Secret renew(long passed) {
    return save(new Secret(random.getAsLong(), passed, passed + retentionMillis));
  }

  private Secret save(Secret next) {
    secret = next;
    rows.put(KEY, next);
    return next;
  }
}
