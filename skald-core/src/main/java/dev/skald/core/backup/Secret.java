package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import org.jspecify.annotations.Nullable;

/** What a shard makes its {@link Nonces} from. Both halves of a split go on with the same one. */
sealed interface Secret extends Row {
  Key KEY = Key.of(Table.BACKUP.key().u8(1));

  static @Nullable Secret load(Rows rows) {
    return rows.get(KEY, Secret::read);
  }

  private static Secret read(Input in) {
    long value = in.i64();
    long from = in.varlong();
    long until = in.varlong();
    if (in.remaining() == 0) { // Format 2 ends here.
      return new Brief(value, from, until, 0, 0);
    }
    return in.u8() == Lasting.TAG
        ? new Lasting(value, from, until, in.varlong(), in.varlong(), in.varlong(), in.varlong())
        : new Brief(value, from, until, in.varlong(), in.varlong());
  }

  /** The cluster that was backed up has stopped, so its clients have a retention left to repeat. */
  Secret released(long now, long retention);

  /** With no time in which requests are {@linkplain Nonces#unsureAt unsure}. */
  Secret sure();

  /** Rows that expire from this time on must be kept, once {@code passed} has passed. */
  long keepsFrom(long passed);

  /**
   * The secret of format 2, which is replaced by chance before any id can come again. One that came
   * with a restore serves for longer, and until then no id that was used with it is forgotten.
   *
   * @param endsAt no id that is used with it expires sooner
   * @param usedUntil the end of one that came with a restore, or 0
   * @param unsureFrom since when the cluster that was backed up may have had another, or 0
   */
  record Brief(long value, long madeAt, long endsAt, long usedUntil, long unsureFrom)
      implements Secret {
    private static final int TAG = 0;
    private static final long HELD = Long.MAX_VALUE;

    @Override
    public void writeTo(Output out) {
      out.i64(value).varint(madeAt).varint(endsAt);
      if (usedUntil != 0) {
        out.u8(TAG).varint(usedUntil).varint(unsureFrom);
      }
    }

    long lastsUntil() {
      return Math.max(endsAt, usedUntil);
    }

    /**
     * As it comes out of a backup, until it is {@link #released}. Any later backup may have
     * replaced it in the second half of its life, unless it had come with a restore.
     */
    Brief restored() {
      if (usedUntil == HELD) {
        return this;
      }
      long replaceable = usedUntil == 0 ? (madeAt + endsAt) / 2 : lastsUntil();
      return new Brief(value, madeAt, endsAt, HELD, unsureFrom != 0 ? unsureFrom : replaceable);
    }

    boolean isUnsure(long givenAt) {
      return unsureFrom != 0 && unsureFrom <= givenAt && givenAt < usedUntil;
    }

    @Override
    public Brief sure() {
      return new Brief(value, madeAt, endsAt, usedUntil, 0);
    }

    @Override
    public Brief released(long now, long retention) {
      return usedUntil == HELD
          ? new Brief(value, madeAt, endsAt, now + retention, isUnsure(now) ? unsureFrom : 0)
          : this;
    }

    @Override
    public long keepsFrom(long passed) {
      return passed < usedUntil ? endsAt : Long.MAX_VALUE;
    }
  }

  /**
   * The secret of format 3, which is never replaced. Its time is divided into eras, each of which
   * begins where the last ended, so any backup tells what era the cluster was in at any later time.
   *
   * @param from the start of the era
   * @param until its end
   * @param usesExpireAt the expiry of the era's counts of uses
   * @param oldRetention that of the cluster that was backed up, while calls are held since the
   *     restore, or 0
   * @param unsureFrom since when a request may repeat one whose era or count a restore has lost, or
   *     0
   * @param unsureUntil the end of that time
   */
  record Lasting(
      long value,
      long from,
      long until,
      long usesExpireAt,
      long oldRetention,
      long unsureFrom,
      long unsureUntil)
      implements Secret {
    private static final int TAG = 2;

    /** Longer eras keep more counts, and fewer restores span the start of one. */
    private static final int RETENTIONS_AN_ERA = 32;

    static Lasting of(long value, long passed, long retention) {
      return new Lasting(value, passed, passed, 0, 0, 0, 0).at(passed, retention);
    }

    @Override
    public void writeTo(Output out) {
      out.i64(value).varint(from).varint(until).u8(TAG);
      out.varint(usesExpireAt).varint(oldRetention).varint(unsureFrom).varint(unsureUntil);
    }

    private boolean held() {
      return oldRetention != 0;
    }

    /** In the era that holds that time, or in this one if it is earlier. */
    Lasting at(long passed, long retention) {
      if (passed < until) {
        return this;
      }
      long length = RETENTIONS_AN_ERA * (held() ? oldRetention : retention);
      long start = passed - (passed - until) % length;
      return new Lasting(
          value,
          start,
          start + length,
          start + length + retention, // A replica's clock may be ahead of the next leader's.
          oldRetention,
          held() ? start : unsureFrom,
          held() ? start + retention : unsureUntil);
    }

    /**
     * If it is held, takes it that the old cluster may have run until {@code now}. A retention
     * after the backup, that cluster may have forgotten a request that the backup lacks, and
     * counted its id again. Nothing tells a repeat of that second use from one of the first. And if
     * that cluster was itself holding calls, an operator may have sent them under other keys.
     */
    Lasting lost(long backupAt, long now, long retention) {
      long reusable = backupAt + oldRetention;
      if (!held() || (now < reusable && !isUnsure(backupAt))) {
        return this;
      }
      long start = unsureUntil <= backupAt ? reusable : Math.min(unsureFrom, reusable);
      return new Lasting(value, from, until, usesExpireAt, oldRetention, start, now + retention);
    }

    boolean isUnsure(long givenAt) {
      return unsureFrom <= givenAt && givenAt < unsureUntil;
    }

    @Override
    public Lasting sure() {
      return new Lasting(value, from, until, usesExpireAt, oldRetention, 0, 0);
    }

    /**
     * As it comes out of a backup, until it is {@link #released}.
     *
     * @param retention the old cluster's, or 0 to go by the one under which the era began
     */
    Lasting restored(long retention) {
      long old = retention != 0 ? retention : (usesExpireAt - from) / (RETENTIONS_AN_ERA + 1);
      return held()
          ? this
          : new Lasting(value, from, until, usesExpireAt, old, unsureFrom, unsureUntil);
    }

    /**
     * The era lasts while requests may be repeats, and no longer, since it has no count of the uses
     * that were lost.
     */
    @Override
    public Lasting released(long now, long retention) {
      return held()
          ? new Lasting(value, from, now + retention, usesExpireAt, 0, unsureFrom, unsureUntil)
          : this;
    }

    @Override
    public long keepsFrom(long passed) {
      return held() || passed < until ? usesExpireAt : Long.MAX_VALUE;
    }
  }
}
