package dev.skald.core.object;

import dev.skald.core.context.BatchContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.RecordKey;
import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps how far sinks have got, as named lists of marks. The marks are in the shard's own log, so a
 * loss turns them back together with the records' effects. Both halves of a split keep them.
 */
public final class SinkLists {
  private static final int MOST_MARKS = 50_000;

  private record Stored(Mark mark) implements Row {
    static Stored read(Input in) {
      return new Stored(new Mark(in.i64(), in.i64(), in.i64()));
    }

    @Override
    public void writeTo(Output out) {
      out.i64(mark.from()).i64(mark.offset()).i64(mark.time());
    }
  }

  private SinkLists() {}

  /** Moves the list's mark past a record whose effect or refusal has just been stored. */
  static void pass(BatchContext context, String list, RecordKey record) {
    if (context.rows.writes(Format.V7)) {
      Key key = Key.of(prefix(list).string(record.partition()));
      Stored last = context.rows.get(key, Stored::read);
      Mark past = record.past();
      context.rows.put(key, new Stored(last == null ? past : past.max(last.mark)));
    }
  }

  /** A task that was frozen or cut off may still hold records that later settings have taken. */
  static void checkFence(BatchContext context, RecordKey record) throws Failure {
    if (record.namesSink()) {
      Key key = Key.of(prefix(SinkMarks.ofFence(record.sink())).string(SinkMarks.STAMP));
      Stored fence = context.rows.get(key, Stored::read);
      if (fence != null && fence.mark.offset() != record.stamp()) {
        throw new Failure(
            ResultCode.NOT_FOUND,
            "the sink's settings have changed since this task started; restart it");
      }
    }
  }

  public static Response run(BatchContext context, Request.SinkList request) throws Failure {
    int end = context.shard.end();
    if (request.writes()) {
      Map<String, Mark> written = new TreeMap<>();
      request
          .marks()
          .forEach(
              (partition, mark) -> {
                Key key = Key.of(prefix(request.list()).string(partition));
                Stored last = context.rows.get(key, Stored::read);
                Mark joined = last == null ? mark : mark.after(last.mark);
                context.rows.put(key, new Stored(joined));
                written.put(partition, joined);
              });
      return Response.ok(Json.write(Map.of("end", end, "marks", written)));
    }
    Output prefix = prefix(request.list());
    int partitionAt = prefix.size();
    List<Key> keys = context.rows.keys(prefix, MOST_MARKS + 1);
    if (keys.size() > MOST_MARKS) {
      throw new Failure(ResultCode.CONFLICT, "a sink may read " + MOST_MARKS + " partitions");
    }
    Map<String, Mark> marks = new TreeMap<>();
    for (Key key : keys) {
      marks.put(key.from(partitionAt).string(), context.rows.require(key, Stored::read).mark);
    }
    return Response.ok(Json.write(Map.of("end", end, "marks", marks)));
  }

  private static Output prefix(String list) {
    return Table.SINK_MARK.key().string(list);
  }
}
