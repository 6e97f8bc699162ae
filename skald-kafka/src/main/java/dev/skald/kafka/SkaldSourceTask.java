package dev.skald.kafka;

import static java.util.Objects.requireNonNull;

import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** Turns a {@link Feed} into records, whose offset is the whole set of its cursors. */
@SuppressWarnings("NullAway.Init") // Connect calls start first.
public final class SkaldSourceTask extends SourceTask {
  private static final String CURSORS = "cursors";
  private static final String HEARTBEAT = "{}";

  private final Outflow outflow = new Outflow();
  private SourceConfig config;
  private String type;
  private Map<String, String> partition;
  private @Nullable Transport transport;
  private @Nullable Feed feed;

  /** That of the last record, or empty before there is a place. */
  private Map<String, String> offset = Map.of();

  private long heartbeatAt = System.nanoTime();
  private volatile boolean heartbeatDropped;

  @Override
  public String version() {
    return ClusterConfig.VERSION;
  }

  @Override
  public void start(Map<String, String> settings) {
    config = new SourceConfig(settings);
    type = config.type();
    partition = Map.of("type", type);
    transport = new Transport(config.options());
  }

  @Override
  public @Nullable List<SourceRecord> poll() throws InterruptedException {
    if (!outflow.awaitWritten()) {
      return null;
    }
    if (heartbeatDropped) {
      throw new ConnectException(
          "A transform drops the records for %s, without which the connector can't save its place"
              .formatted(config.getString(SourceConfig.HEARTBEAT_TOPIC)));
    }
    if (feed == null) {
      begin(requireNonNull(transport));
    } else if (outflow.isEmpty()) {
      follow(feed);
    }
    if (outflow.isEmpty()) {
      return null;
    }
    heartbeatAt =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(config.getInt(SourceConfig.HEARTBEAT_INTERVAL));
    return outflow.next();
  }

  @Override
  public void commitRecord(SourceRecord record, @Nullable RecordMetadata written) {
    if (written != null) {
      outflow.written();
      return;
    }
    if (HEARTBEAT.equals(record.value())) {
      heartbeatDropped = true;
    }
    outflow.filteredOut();
  }

  /**
   * Opens the feed only at a place that Connect has saved. If changes went out before that, a crash
   * would have the next task begin at a later present, and leave a gap.
   */
  private void begin(Transport cluster) throws InterruptedException {
    Map<String, Object> saved = context.offsetStorageReader().offset(partition);
    if (saved != null) {
      if (!(saved.get(CURSORS) instanceof String cursors) || cursors.isBlank()) {
        throw new ConnectException("The saved offset must have \"cursors\", separated by spaces");
      }
      feed = new Feed(cluster, type, List.of(cursors.strip().split("\\s+")));
      offset = offsetAt(feed.place());
      outflow.add(List.of(heartbeat())); // Shows how Connect writes, before any change is at stake.
      return;
    }
    List<String> end = offset.isEmpty() ? Feed.end(cluster, type) : List.of();
    if (end.isEmpty()) {
      Thread.sleep(200);
      return;
    }
    offset = offsetAt(end);
    outflow.add(List.of(heartbeat()));
  }

  private void follow(Feed changes) throws InterruptedException {
    if (outflow.isTransactional()) {
      changes.trustSavedPlace();
    }
    List<Feed.Entry> entries = changes.read();
    if (entries.isEmpty() && System.nanoTime() - heartbeatAt < 0) {
      return;
    }
    Map<String, String> before = offset;
    offset = offsetAt(changes.place());
    if (entries.isEmpty()) {
      outflow.add(List.of(heartbeat()));
      return;
    }
    String topic = config.getString(SourceConfig.TOPIC);
    int left = entries.size();
    for (List<Feed.Entry> group : outflow.divide(entries)) {
      List<SourceRecord> wave = new ArrayList<>(group.size() + 1);
      for (Feed.Entry entry : group) {
        // No cursor points inside a page, so only the last record may move the offset.
        wave.add(record(--left == 0 ? offset : before, topic, entry.key(), entry.json()));
      }
      if (left == 0 && config.hasTransforms) {
        wave.add(heartbeat()); // Connect saves no offset for a record that a transform drops.
      }
      outflow.add(wave);
    }
  }

  private static Map<String, String> offsetAt(List<String> cursors) {
    return Map.of(CURSORS, String.join(" ", cursors));
  }

  /** Connect saves an offset only with a record, and a cursor that is never renewed expires. */
  private SourceRecord heartbeat() {
    return record(offset, config.getString(SourceConfig.HEARTBEAT_TOPIC), type, HEARTBEAT);
  }

  private SourceRecord record(Map<String, String> at, String topic, String key, String json) {
    return new SourceRecord(
        partition, at, topic, Schema.STRING_SCHEMA, key, Schema.STRING_SCHEMA, json);
  }

  @Override
  public void stop() {
    if (transport != null) {
      transport.close();
    }
  }
}
