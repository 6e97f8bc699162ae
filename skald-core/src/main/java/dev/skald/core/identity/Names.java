package dev.skald.core.identity;

import dev.skald.core.port.Loop;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.security.MessageDigest;
import java.util.function.Consumer;

/**
 * A shard's record of the sagas' ids and calls' names that have been used, and the keys that follow
 * from them. One name has one key in every history of a cluster, and no history uses a name twice.
 *
 * <p>Both come from a hash of the name and the shard's secret. The secret is made in the shard's
 * first batch, so it is committed before any call or cut. It is never replaced, and both halves of
 * a split keep it. The hashes' inputs are part of the stored format.
 */
public final class Names {
  private static final Key SECRET = Key.of(Table.SECRET.key());

  /** Among a trillion names, even those of one object, two agree with odds of 1 in 150,000. */
  private static final int HASH_BYTES = 12;

  // What is named.
  private static final int SAGA = 0;
  private static final int ONLY_CALL_OF_STEP = 1;
  private static final int NAMED_CALL = 2;
  private static final int PASSED_OVER_SIGNAL = 3;
  private static final int WEBHOOK_EVENT = 4;
  private static final int SIGNAL_OUTSIDE_LEDGER = 5;

  private final Rows rows;
  private final Loop loop;
  private final MessageDigest sha256 = Sha256.newDigest();
  private final Output input = new Output(128);
  private final byte[] secret;

  /** Makes the secret if the shard has none. */
  public Names(Rows rows, Loop loop) {
    this.rows = rows;
    this.loop = loop;
    Row.Raw stored = rows.get(SECRET, Row.Raw::read);
    if (stored == null) {
      stored = new Row.Raw(new Output(16).i64(loop.secret()).i64(loop.secret()).finish());
      rows.put(SECRET, stored);
    }
    secret = stored.bytes();
  }

  /** Whether these rows give every name the key that their shard would go on to give it. */
  public static boolean haveSecret(Rows rows) {
    return rows.get(SECRET, Row.Raw::read) != null;
  }

  /** Whether a saga has ever been started with that id. */
  public boolean wasStarted(Address saga) {
    return isUsed(rowOf(saga));
  }

  /** Names the row that a start of that saga will read. */
  public void listRow(Address saga, Consumer<Key> needed) {
    needed.accept(rowOf(saga));
  }

  /** The row that says that a saga's id is used. */
  public Key rowOf(Address saga) {
    return rowOf(saga, hash(begin(SAGA, saga)));
  }

  /** It goes with its owner in a split, but holds nothing readable of the name. */
  private static Key rowOf(Address owner, byte[] hash) {
    return rowIn(Table.USED_NAME, owner.hash(), hash);
  }

  private static Key rowIn(Table table, int owner, byte[] hash) {
    return Key.of(table.key(Table.OWNER_AT + HASH_BYTES).i32(owner).raw(hash, 0, HASH_BYTES));
  }

  /** The row that says that a saga has passed over a signal with that value. */
  public Key rowOfPassedOver(Address saga, String signal, long valueHash) {
    return rowOf(saga, hash(begin(PASSED_OVER_SIGNAL, saga).string(signal).i64(valueHash)));
  }

  /** The row that says that a saga has taken a signal from an event with no id. */
  public Key rowOfSignalOutsideLedger(Address saga, String signal) {
    return rowOf(saga, hash(begin(SIGNAL_OUTSIDE_LEDGER, saga).string(signal)));
  }

  /** A row about a webhook's event, which goes with the hash {@code owner}. */
  public Key rowOfEvent(int owner, byte[] name) {
    return rowIn(
        Table.WEBHOOK_EVENT, owner, hash(input.clear().raw(secret).u8(WEBHOOK_EVENT).raw(name)));
  }

  public boolean isUsed(Key row) {
    return rows.get(row, in -> Row.Raw.EMPTY) != null;
  }

  /** Marks a name as used, for ever. */
  public void use(Key row) {
    rows.put(row, Row.Raw.EMPTY);
  }

  /** The key of the call of a step that can have only one. */
  public CallKey ofOnlyCall(Address saga, String step) {
    return keyOf(hash(begin(ONLY_CALL_OF_STEP, saga).string(step)));
  }

  /** The key of one of a step's calls. The caller sees that no other in that step has its name. */
  public CallKey ofCallInStep(
      Address saga, String step, String service, String action, String name) {
    return keyOf(hashOfCall(saga, step, service, action, name));
  }

  /** Uses up the name of a handler's call, and gives its key. A second use gets a random one. */
  public CallKey takeForCall(Address object, String service, String action, String name) {
    byte[] hash = hashOfCall(object, "", service, action, name);
    Key row = rowOf(object, hash);
    if (isUsed(row)) {
      return ofUnnamedCall().with(CallKey.Status.NAME_TAKEN);
    }
    use(row);
    return keyOf(hash);
  }

  public CallKey ofUnnamedCall() {
    return new CallKey(loop.random().nextInt(), loop.random().nextLong(), 0, CallKey.Status.SOLE);
  }

  private byte[] hashOfCall(
      Address owner, String step, String service, String action, String name) {
    return hash(begin(NAMED_CALL, owner).string(step).string(service).string(action).string(name));
  }

  /** From other bytes than the name's row has, so that a store's keys don't list a service's. */
  private static CallKey keyOf(byte[] hash) {
    return new CallKey(
        Bytes.getInt(hash, HASH_BYTES),
        Bytes.getLong(hash, HASH_BYTES + 4),
        0,
        CallKey.Status.SOLE);
  }

  private Output begin(int kind, Address owner) {
    return owner.writeTo(input.clear().raw(secret).u8(kind));
  }

  private byte[] hash(Output parts) {
    sha256.update(parts.array(), 0, parts.size());
    return sha256.digest();
  }
}
