package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;

/** Topics of one partition, which all have the same first and last offsets. */
final class FakeTopics implements Topics {
  static final String DEAD = "dead";

  volatile long first;
  volatile long end = 100;
  private final List<ConsumerRecord<byte[], byte[]>> records = new CopyOnWriteArrayList<>();

  void add(SinkRecord record) {
    records.add(stored(record.topic(), record, new RecordHeaders()));
  }

  /** As Connect writes it, with the headers of context unless the sink's name is empty. */
  void addDeadLetter(SinkRecord record, String sink) {
    RecordHeaders headers = new RecordHeaders();
    List<String> context = new ArrayList<>();
    if (!sink.isEmpty()) {
      context.addAll(List.of("topic=" + record.topic(), "partition=0", "stage=TASK_PUT"));
      context.addAll(List.of("offset=" + record.kafkaOffset(), "connector.name=" + sink));
    }
    for (String header : context) {
      String[] parts = header.split("=", 2);
      headers.add("__connect.errors." + parts[0], parts[1].getBytes(UTF_8));
    }
    records.add(stored(DEAD, record, headers));
  }

  void expireDeadLetters() {
    records.removeIf(record -> record.topic().equals(DEAD));
  }

  private static ConsumerRecord<byte[], byte[]> stored(
      String topic, SinkRecord record, RecordHeaders headers) {
    return new ConsumerRecord<>(
        topic,
        0,
        record.kafkaOffset(),
        record.timestamp(),
        TimestampType.CREATE_TIME,
        0,
        0,
        record.key().toString().getBytes(UTF_8),
        record.value().toString().getBytes(UTF_8),
        headers,
        Optional.empty());
  }

  private Stream<ConsumerRecord<byte[], byte[]>> in(TopicPartition partition) {
    return records.stream().filter(record -> record.topic().equals(partition.topic()));
  }

  @Override
  public List<TopicPartition> partitionsOf(String topic) {
    return List.of(new TopicPartition(topic, 0));
  }

  @Override
  public long first(TopicPartition partition) {
    return first;
  }

  @Override
  public long end(TopicPartition partition) {
    return end;
  }

  @Override
  public long firstAfter(TopicPartition partition, long time) {
    return in(partition)
        .filter(record -> record.timestamp() > time)
        .mapToLong(ConsumerRecord::offset)
        .min()
        .orElse(end);
  }

  @Override
  public void read(
      TopicPartition partition, long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    in(partition).filter(record -> from <= record.offset() && record.offset() < to).forEach(each);
  }

  @Override
  public void disconnect() {}
}
