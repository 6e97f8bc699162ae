package dev.skald.core.saga;

import dev.skald.core.channel.ReplyTo;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import java.util.List;

/** Makes what a saga keeps of the result that its plan has given. */
final class ResultEncoder {
  private ResultEncoder() {}

  /** Call it only as the application's code. */
  static SagaResult encode(SagaReader reader, RunningSaga saga, Object value) throws Failure {
    Catalog catalog = reader.context().catalog;
    byte[] shown = shown(value);
    long typeHash = catalog.answerTypes().hashOfValue(value);
    List<String> classes = catalog.keptResults().namesIn(value);
    return new SagaResult(toStore(reader, saga, value, shown), typeHash, classes, false);
  }

  /** It comes first, since all else reads the whole result, which may not fit in memory. */
  private static byte[] shown(Object result) throws Failure {
    int most = 2 * Request.MAX_BODY; // A near miss is told its size.
    byte[] json = Json.writeAnswerUpTo(result, most);
    if (json == null) {
      throw new Failure(
          ResultCode.TOO_LARGE,
          "the saga's result has over %d bytes, and the limit is %d"
              .formatted(most, Request.MAX_BODY));
    }
    return Planner.checkSize("the saga's result", json);
  }

  /**
   * A callback must get the result as it was, even one that a repeated start brings after the end.
   * Clients get it as its annotations show it. Each form has the limit on size to itself.
   */
  private static byte[] toStore(SagaReader reader, RunningSaga saga, Object value, byte[] shown)
      throws Failure {
    Catalog catalog = reader.context().catalog;
    ReplyTo replyTo = saga.hasCallback ? reader.originOf(saga).replyTo() : null;
    ObjectModel object = replyTo == null ? null : catalog.object(replyTo.object().type());
    Handler callback = replyTo == null || object == null ? null : object.handler(replyTo.handler());
    byte[] stored =
        callback != null
            ? CallbackResults.store(catalog, callback.resultCodec(), value)
            : catalog.storeUndeclared(value);
    boolean onlyShown = callback == null && stored.length > Request.MAX_BODY;
    return Stored.shownAs(
        onlyShown ? Bytes.EMPTY : Planner.checkSize("the saga's result", stored), shown);
  }
}
