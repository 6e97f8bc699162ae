package dev.skald.kafka;

import dev.skald.client.ClientOptions;
import dev.skald.client.SagaStarter;
import dev.skald.client.Transport;
import dev.skald.kafka.EarlierDeadLetters.Match;
import dev.skald.model.json.Json;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Shares a task's records among lanes by their keys, and knows how far each partition is done. */
final class Pipeline implements AutoCloseable {
  private static final int LANES = 4;

  private static final String MAY_BE_DEAD =
      "A dead letter has its key, value and timestamp, but no headers that name its record, and Skald"
          + " may have lost that refusal. Skip the record with PATCH /connectors/NAME/offsets. If it"
          + " was never a dead letter of this sink, name another dead-letter topic instead";

  private final Map<TopicPartition, Backlog> backlogs = new HashMap<>();

  /** The offset that each assigned partition has been read up to. */
  private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();

  /** Partitions with an unreadable record and nowhere to put it. Nothing after it is sent. */
  private final Set<TopicPartition> halted = new HashSet<>();

  /** Partitions that have been read past their ceilings, though no record may lie just below. */
  private final Set<TopicPartition> exhausted = new HashSet<>();

  /**
   * A record that waits for its fields' types or its partition's admission, and all that came after
   * it.
   */
  private final Deque<SinkRecord> unread = new ArrayDeque<>();

  private final List<Lane> lanes = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Semaphore progress = new Semaphore(0);
  private final @Nullable ErrantRecordReporter deadLetters;
  private final DeclaredFields fields;
  private final MessageReader reader;
  private final Transport transport;
  private final HistoryWatch history;
  private final Admission admission;
  private final SettledMarks marks;
  private final DeadLetterWatch writes;
  private final int bufferBytes;
  private volatile @Nullable Throwable crash;

  Pipeline(
      SinkConfig config,
      @Nullable ErrantRecordReporter deadLetters,
      DeadLetterWatch writes,
      Topics topics,
      InstantSource clock) {
    this.deadLetters = deadLetters;
    this.writes = writes;
    bufferBytes = config.getInt(SinkConfig.BUFFER);
    ClientOptions options = config.options();
    transport = new Transport(options);
    String type = config.getString(config.startsSagas() ? SinkConfig.SAGA : ClusterConfig.OBJECT);
    fields = new DeclaredFields(transport, type);
    reader = new MessageReader(config.getList(SinkConfig.HANDLER), fields::formAt);
    SinkNotes notes = new SinkNotes(transport, config.name);
    history = new HistoryWatch(transport, notes);
    admission = new Admission(config, notes, history, topics);
    marks = new SettledMarks(transport, history, config, clock);
    CallKeys keys = new CallKeys(config, admission::stamp);
    Target target =
        config.startsSagas()
            ? new SagaTarget(
                new SagaStarter(transport, options),
                history,
                new UpgradeWatch(transport),
                keys,
                type)
            : new ObjectTarget(transport, history, keys, type, deadLetters != null);
    ReplayGuard guard = new ReplayGuard(transport, config, clock);
    Thread.Builder builder =
        Thread.ofPlatform()
            .daemon()
            .name("skald-sink-", 1)
            .uncaughtExceptionHandler((thread, e) -> crash = e);
    threads.add(builder.start(history::run));
    threads.add(builder.start(admission::run));
    threads.add(builder.start(marks::run));
    for (int i = 0; i < LANES; i++) {
      Lane lane =
          new Lane(
              target, guard, new UpgradeWatch(transport), deadLetters != null, progress::release);
      lanes.add(lane);
      threads.add(builder.start(lane::run));
    }
  }

  /** Until this holds, the partition must stay where it is, for {@link #settled} to see. */
  boolean admits(TopicPartition partition) {
    return admission.admits(partition);
  }

  /** Where Connect must move those admitted partitions to, past records of earlier settings. */
  Map<TopicPartition, Long> takeFloors(List<TopicPartition> partitions) {
    Map<TopicPartition, Long> floors = new HashMap<>();
    partitions.forEach(partition -> floors.put(partition, admission.takeFloorOf(partition)));
    floors.values().removeIf(floor -> floor == 0);
    return floors;
  }

  boolean hasCeilings() {
    return admission.hasCeilings();
  }

  long ceilingOf(TopicPartition partition) {
    return admission.ceilingOf(partition);
  }

  /** Hears that every record below the partition's ceiling has been added. */
  void exhaust(TopicPartition partition) {
    exhausted.add(partition);
  }

  void add(SinkRecord record) {
    TopicPartition partition = partitionOf(record);
    admission.isAt(partition, record.originalKafkaOffset());
    positions.put(partition, new OffsetAndMetadata(record.originalKafkaOffset() + 1));
    fields.mayHaveChanged();
    unread.add(record);
    readAll();
  }

  /** Returns false if some must wait. */
  private boolean readAll() {
    try {
      while (!unread.isEmpty() && admits(partitionOf(unread.getFirst()))) {
        read(unread.getFirst());
        unread.removeFirst();
      }
      return unread.isEmpty();
    } catch (DeclaredFields.NotYet waiting) {
      return false;
    }
  }

  private static TopicPartition partitionOf(SinkRecord record) {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }

  private void read(SinkRecord record) {
    TopicPartition partition = partitionOf(record);
    if (halted.contains(partition) || admission.isForOtherSettings(partition, record)) {
      return;
    }
    Backlog backlog = backlogs.computeIfAbsent(partition, unused -> new Backlog(deadLetters));
    Match dead = admission.deadLetterAt(partition, record.originalKafkaOffset());
    if (dead == Match.ALIKE) {
      backlog.add(record, sizeOfBad(record)).stuck(MAY_BE_DEAD);
      halted.add(partition);
      return;
    }
    try {
      if (dead == Match.NAMED) {
        throw new DataException("It became a dead letter in the time that Skald has lost");
      }
      Message message = reader.read(record);
      send(new Delivery(backlog.add(record, message.body().length), message, null));
    } catch (DataException bad) {
      Backlog.Entry entry = backlog.add(record, sizeOfBad(record));
      String flaw = String.valueOf(bad.getMessage());
      // Other settings may read it, before or after. So Skald must refuse it first.
      Message standIn = deadLetters == null ? null : reader.standIn(record);
      if (standIn != null) {
        send(new Delivery(entry, standIn, flaw));
        return;
      }
      entry.rejected(flaw);
      if (entry.isStuck()) {
        halted.add(partition);
      }
    }
  }

  private void send(Delivery delivery) {
    lanes.get(Math.floorMod(delivery.message().key().hashCode(), LANES)).add(delivery);
  }

  private static int sizeOfBad(SinkRecord record) {
    return switch (record.value()) {
      case null -> 0;
      case byte[] bytes -> bytes.length;
      case String text -> text.length();
      default -> Json.MAX_BYTES;
    };
  }

  /** Returns whether there is room for more records. Throws if the task can't go on. */
  boolean awaitRoom(Duration patience) {
    return await(
        patience,
        () -> {
          boolean allRead = readAll();
          long bytes = advance();
          if (writes.allEnded() && !writes.anyFailed()) {
            Map<TopicPartition, OffsetAndMetadata> safe = safeOffsets(positions);
            mark(safe);
            failIfAllAtCeilings(safe);
          }
          history.failIfChanged();
          admission.failIfRefused();
          if (crash != null) {
            throw new ConnectException("A record could not be delivered", crash);
          }
          backlogs.values().forEach(Backlog::failIfStuck);
          if (!writes.anyFailed()) {
            return allRead && bytes < bufferBytes;
          } else if (bytes > 0) {
            return false; // If the dead letter is one of these, its backlog can name it.
          }
          throw new ConnectException(
              "Connect could not write a record to the dead-letter topic, and the worker's log says"
                  + " why. No offset has been committed since. Mend the cause and restart the task");
        });
  }

  /** The offsets that are safe to commit, after a wait for the records that are under way. */
  Map<TopicPartition, OffsetAndMetadata> settled(
      Map<TopicPartition, OffsetAndMetadata> read, Duration patience) {
    read.forEach((partition, next) -> admission.isAt(partition, next.offset()));
    if (!await(patience, writes::allEnded) || writes.anyFailed()) {
      return new HashMap<>();
    }
    await(patience, () -> readAll() && advance() == 0);
    positions.putAll(read);
    Map<TopicPartition, OffsetAndMetadata> safe = safeOffsets(read);
    mark(safe);
    return safe;
  }

  private void mark(Map<TopicPartition, OffsetAndMetadata> safe) {
    safe.forEach(
        (partition, next) -> {
          if (admits(partition)) {
            marks.offer(partition, admission.startOf(partition), next.offset());
          }
        });
  }

  /** It waits for the marks, by which the change will be judged. */
  private void failIfAllAtCeilings(Map<TopicPartition, OffsetAndMetadata> safe) {
    if (!safe.isEmpty()
        && safe.entrySet().stream()
            .allMatch(each -> each.getValue().offset() >= admission.ceilingOf(each.getKey()))
        && marks.allWritten()) {
      throw new ConnectException(admission.adviceAtCeilings());
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> safeOffsets(
      Map<TopicPartition, OffsetAndMetadata> read) {
    Map<TopicPartition, OffsetAndMetadata> safe = new HashMap<>(read);
    for (TopicPartition partition : exhausted) {
      safe.replace(partition, new OffsetAndMetadata(ceilingOf(partition)));
    }
    backlogs.forEach(
        (partition, backlog) ->
            safe.computeIfPresent(partition, (unused, end) -> backlog.resumeAt(end)));
    for (SinkRecord record : unread) {
      safe.computeIfPresent(
          partitionOf(record),
          (unused, end) ->
              new OffsetAndMetadata(Math.min(end.offset(), record.originalKafkaOffset())));
    }
    safe.replaceAll((partition, end) -> withinTenure(partition, end.offset()));
    return safe;
  }

  /** Connect takes an offset that it was moved to for committed, unless the metadata differs. */
  private OffsetAndMetadata withinTenure(TopicPartition partition, long offset) {
    long floor = admission.floorOf(partition);
    return floor > 0 && offset <= floor
        ? new OffsetAndMetadata(floor, "Earlier records were for earlier settings")
        : new OffsetAndMetadata(Math.min(offset, ceilingOf(partition)));
  }

  void revoke(TopicPartition partition) {
    admission.revoke(partition);
    marks.revoke(partition);
    positions.remove(partition);
    halted.remove(partition);
    exhausted.remove(partition);
    unread.removeIf(record -> partitionOf(record).equals(partition));
    Backlog backlog = backlogs.remove(partition);
    if (backlog != null) {
      backlog.revoke();
    }
  }

  private long advance() {
    return backlogs.values().stream().mapToLong(Backlog::advance).sum();
  }

  private boolean await(Duration patience, BooleanSupplier condition) {
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      progress.drainPermits();
      while (!condition.getAsBoolean()) {
        if (System.nanoTime() - deadline >= 0) {
          return false;
        }
        progress.tryAcquire(20, TimeUnit.MILLISECONDS); // A dead letter's write gives no signal.
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    marks.flush();
    transport.close();
  }
}
