package dev.skald.kafka;

import dev.skald.model.wire.SinkMarks.Mark;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * What Kafka holds now, which Connect does not tell a task. A partition that does not exist is
 * empty at offset 0. Any method may throw a {@code KafkaException}.
 */
interface Topics {
  List<TopicPartition> partitionsOf(String topic);

  /** The earliest offset that has not left the partition. */
  long first(TopicPartition partition);

  long end(TopicPartition partition);

  /** The offset of the first record whose timestamp is later than that, or else the end. */
  long firstAfter(TopicPartition partition, long time);

  /** Gives the records from one offset up to another, as they are stored. */
  void read(
      TopicPartition partition, long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> each);

  /**
   * Where the records that a mark covers end. It covers none that is dated after it, so one that
   * was made for an earlier topic of that name covers nothing.
   */
  default long endOf(TopicPartition partition, Mark mark) {
    long later = mark.offset() == 0 ? 0 : firstAfter(partition, mark.time());
    if (later >= mark.offset()) {
      return mark.offset();
    }
    return later > first(partition) ? later : 0;
  }

  /** The mark's offset, or 0 if it was made for an earlier topic of that name. */
  default long offsetOf(TopicPartition partition, Mark mark) {
    return endOf(partition, mark) == 0 ? 0 : mark.offset();
  }

  /** Closes any connections. The next question opens them again. */
  void disconnect();

  /** Undoes {@link TopicPartition#toString}. */
  static TopicPartition partitionNamed(String name) {
    int dash = name.lastIndexOf('-');
    return new TopicPartition(name.substring(0, dash), Integer.parseInt(name.substring(dash + 1)));
  }
}
