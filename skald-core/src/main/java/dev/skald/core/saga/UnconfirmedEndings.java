package dev.skald.core.saga;

import dev.skald.core.request.JsonObject;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import java.util.List;

/**
 * Lists the sagas that a copy of a cluster shows as ended by a batch which may never have
 * committed. The cluster may have lost that batch, and gone on to end them otherwise. Sagas that
 * still run in the copy need no such care, since {@link SagasInDoubt} lists them as they end.
 */
public final class UnconfirmedEndings {
  private static final String REASON =
      " by a write that only one disk of the copy had, so it may have taken another course before the restore: look its calls up at their services by what they do, see that they are in effect only if it has completed, and dismiss this";

  /** An ended saga keeps no record of its calls. */
  private static final byte[] NO_KEYS =
      new JsonObject().array("calls", List.of()).json("incomplete", Json.write(true)).toBytes();

  private UnconfirmedEndings() {}

  /** {@code rows} must have the batch applied. */
  public static void list(byte[] batch, Rows rows, long time) {
    StalledWork stalled = new StalledWork(rows, () -> time);
    for (Key key : CommittedState.keysIn(batch, Table.SAGA)) {
      SagaRow saga = SagaStore.stored(rows, Address.read(key.from(Table.OWNER_AT)));
      if (saga != null && saga.ended()) {
        String reason = "it is " + saga.status.label + REASON;
        Reconciliation.ENDED_SAGA.list(stalled, saga.address, reason, NO_KEYS);
      }
    }
  }
}
