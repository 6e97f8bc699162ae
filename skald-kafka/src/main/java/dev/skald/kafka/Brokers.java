package dev.skald.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.CLIENT_ID_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_ID_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_INSTANCE_ID_CONFIG;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link Topics} with a consumer that has the settings of the task's own, but joins no group.
 * It connects only after a loss, below a floor, or at a change that seems unsafe. Only one thread
 * may use it.
 */
final class Brokers implements Topics {
  private static final String OVERRIDE = "consumer.override.";
  private static final Duration POLL = Duration.ofMillis(200);

  private final SinkTaskContext context;
  private final SinkConfig config;
  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  Brokers(SinkTaskContext context, SinkConfig config) {
    this.context = context;
    this.config = config;
  }

  @Override
  public List<TopicPartition> partitionsOf(String topic) {
    return consumer().partitionsFor(topic).stream()
        .map(each -> new TopicPartition(topic, each.partition()))
        .toList();
  }

  private boolean exists(TopicPartition partition) {
    return partitionsOf(partition.topic()).contains(partition);
  }

  @Override
  public long first(TopicPartition partition) {
    return exists(partition)
        ? consumer().beginningOffsets(List.of(partition)).getOrDefault(partition, 0L)
        : 0;
  }

  @Override
  public long end(TopicPartition partition) {
    return exists(partition)
        ? consumer().endOffsets(List.of(partition)).getOrDefault(partition, 0L)
        : 0;
  }

  @Override
  public long firstAfter(TopicPartition partition, long time) {
    long end = end(partition); // First, or it could pass a record that has just come.
    OffsetAndTimestamp found =
        end == 0 ? null : consumer().offsetsForTimes(Map.of(partition, time + 1)).get(partition);
    return found == null ? end : found.offset();
  }

  @Override
  public void read(
      TopicPartition partition, long from, long to, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    KafkaConsumer<byte[], byte[]> reader = consumer();
    reader.assign(List.of(partition));
    reader.seek(partition, from);
    while (reader.position(partition) < to) {
      reader.poll(POLL).records(partition).stream()
          .filter(record -> record.offset() < to)
          .forEach(each);
    }
  }

  @Override
  public void disconnect() {
    KafkaConsumer<byte[], byte[]> open = consumer;
    consumer = null;
    if (open != null) {
      open.close();
    }
  }

  private KafkaConsumer<byte[], byte[]> consumer() {
    if (consumer == null) {
      Map<String, Object> settings = workersSettings();
      settings.putAll(config.originalsWithPrefix(OVERRIDE));
      List.of(GROUP_ID_CONFIG, GROUP_INSTANCE_ID_CONFIG, CLIENT_ID_CONFIG)
          .forEach(settings::remove);
      settings.put(ENABLE_AUTO_COMMIT_CONFIG, false);
      settings.put(ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
      settings.put(AUTO_OFFSET_RESET_CONFIG, "earliest");
      consumer =
          new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
    return consumer;
  }

  /** Connect's API does not give these. ConnectorsIT shows that the fields are still there. */
  private Map<String, Object> workersSettings() {
    try {
      Object task = field(context, "sinkTask").get(context);
      AbstractConfig worker = (AbstractConfig) field(task, "workerConfig").get(task);
      Map<String, Object> settings = new HashMap<>(worker.originalsWithPrefix("consumer."));
      settings.putIfAbsent(BOOTSTRAP_SERVERS_CONFIG, worker.getList(BOOTSTRAP_SERVERS_CONFIG));
      return settings;
    } catch (ReflectiveOperationException hidden) {
      if (config.originals().containsKey(OVERRIDE + BOOTSTRAP_SERVERS_CONFIG)) {
        return new HashMap<>();
      }
      throw new ConfigException(
          "This worker hides its settings from the sink. Set %s%s, and override any settings for security in the same way"
              .formatted(OVERRIDE, BOOTSTRAP_SERVERS_CONFIG));
    }
  }

  static Field field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
