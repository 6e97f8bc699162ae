package dev.skald.core.call;

import dev.skald.core.context.Context;
import dev.skald.core.wire.Format;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Keeps the {@linkplain SavedRequest.Notes notes} on calls' requests between attempts: in their
 * rows from format 3, and until then in the leader's memory.
 */
final class RequestNotes {
  /** A call whose notes are forgotten may leave out no request. */
  private static final int MOST_CALLS = 1000;

  private final Context context;

  /** By the call's idempotency key, and in the order of its requests. */
  private final SequencedMap<String, List<SavedRequest.Notes>> unstored = new LinkedHashMap<>();

  RequestNotes(Context context) {
    this.context = context;
  }

  /** {@code call} with those requests, as it may be stored. */
  Call keep(Call call, List<SavedRequest> requests) {
    if (context.rows.format() >= Format.V3
        || requests.stream().allMatch(each -> each.notes().equals(SavedRequest.Notes.NONE))) {
      return call.with(call.history().sending(requests));
    }
    unstored.putLast(call.idempotencyKey(), requests.stream().map(SavedRequest::notes).toList());
    if (unstored.size() > MOST_CALLS) {
      unstored.pollFirstEntry();
    }
    return call.with(
        call.history()
            .sending(requests.stream().map(each -> each.with(SavedRequest.Notes.NONE)).toList()));
  }

  /** The call's requests, with their notes, for its next attempt. */
  List<SavedRequest> recall(Call call) {
    List<SavedRequest> stored = call.history().requests();
    List<SavedRequest.Notes> notes =
        unstored.isEmpty() ? null : unstored.get(call.idempotencyKey());
    if (notes == null || notes.size() != stored.size()) {
      return stored;
    }
    List<SavedRequest> requests = new ArrayList<>(stored.size());
    for (int i = 0; i < stored.size(); i++) {
      SavedRequest request = stored.get(i);
      boolean noted = !request.notes().equals(SavedRequest.Notes.NONE);
      requests.add(noted ? request : request.with(notes.get(i)));
    }
    return requests;
  }
}
