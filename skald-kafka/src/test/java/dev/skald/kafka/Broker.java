package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;

import dev.skald.testsupport.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker, in a process of its own. */
final class Broker implements AutoCloseable {
  /** It has nothing that the plugin must bring. */
  static final String CLASS_PATH =
      Programs.classPath(
          entry -> !entry.matches(".*/(target|dev/skald|tools/jackson|io/opentelemetry)/.*"));

  static final int PARTITIONS = 4;

  final String address;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;

  Broker(Programs programs) throws Exception {
    int port = Ports.freeRow();
    address = "127.0.0.1:" + port;
    Path settings =
        Files.writeString(
            programs.dir.resolve("broker.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$s
            controller.quorum.voters=1@127.0.0.1:%2$s
            controller.listener.names=CONTROLLER
            log.dirs=%3$s
            log.retention.ms=-1
            broker.session.timeout.ms=120000
            group.initial.rebalance.delay.ms=0
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            """
                .formatted(address, port + 1, programs.dir.resolve("broker")));
    programs.run(
        "broker",
        CLASS_PATH,
        "kafka.tools.StorageTool",
        "format",
        "-t",
        Uuid.randomUuid(),
        "-c",
        settings);
    programs.start("broker", CLASS_PATH, "kafka.Kafka", settings);
    admin =
        Admin.create(
            Map.<String, Object>of(
                "bootstrap.servers", address, "default.api.timeout.ms", 240_000));
    admin.describeCluster().nodes().get();
    producer = producer(Map.of("batch.size", 1 << 17));
  }

  KafkaProducer<String, String> producer(Map<String, Object> more) {
    Map<String, Object> settings = new HashMap<>(more);
    settings.put("bootstrap.servers", address);
    settings.put("max.in.flight.requests.per.connection", 1); // A new topic may refuse the first.
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  void create(String... topics) throws Exception {
    admin
        .createTopics(
            Stream.of(topics).map(topic -> new NewTopic(topic, PARTITIONS, (short) 1)).toList())
        .all()
        .get();
  }

  void send(String topic, String key, String value) {
    send(new ProducerRecord<>(topic, key, value));
  }

  void send(ProducerRecord<String, String> record) {
    producer.send(record);
  }

  void flush() {
    producer.flush();
  }

  /** The sum of the offsets that a sink has committed. */
  long committed(String connector) throws Exception {
    return admin
        .listConsumerGroupOffsets("connect-" + connector)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  /** Reads a topic's committed records from its start. */
  private KafkaConsumer<String, String> reader(String topic) {
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                address,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        IntStream.range(0, PARTITIONS).mapToObj(i -> new TopicPartition(topic, i)).toList());
    return consumer;
  }

  /** Gives a topic's records to {@code each} until it has had at least {@code count}. */
  void read(String topic, long count, Consumer<ConsumerRecord<String, String>> each)
      throws Exception {
    AtomicLong seen = new AtomicLong();
    try (KafkaConsumer<String, String> consumer = reader(topic)) {
      while (seen.get() < count) {
        eventually(
            "more than " + seen + " records in " + topic,
            () -> {
              var records = consumer.poll(Duration.ofSeconds(1));
              records.forEach(each);
              seen.addAndGet(records.count());
              return !records.isEmpty();
            });
      }
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
  }
}
