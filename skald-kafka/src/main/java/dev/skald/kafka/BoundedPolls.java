package dev.skald.kafka;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Ends each of Connect's polls at the partitions' ceilings. Connect converts a whole poll before
 * the task sees any of it, and an old converter would fail at records that are for the new one.
 * Only a replay up to a change has ceilings.
 */
final class BoundedPolls implements InvocationHandler {
  private final Object consumer;
  private final ToLongFunction<TopicPartition> ceilings;
  private final Set<TopicPartition> cut = new HashSet<>();

  private BoundedPolls(Object consumer, ToLongFunction<TopicPartition> ceilings) {
    this.consumer = consumer;
    this.ceilings = ceilings;
  }

  /** Connect's API can't bound a poll. ConnectorsIT shows that the fields are still there. */
  static BoundedPolls install(SinkTaskContext context, ToLongFunction<TopicPartition> ceilings) {
    try {
      Object task = Brokers.field(context, "sinkTask").get(context);
      var field = Brokers.field(task, "consumer");
      BoundedPolls polls = new BoundedPolls(field.get(task), ceilings);
      Class<?>[] type = {Consumer.class};
      field.set(task, Proxy.newProxyInstance(Consumer.class.getClassLoader(), type, polls));
      return polls;
    } catch (ReflectiveOperationException hidden) {
      throw new ConnectException(
          "This worker can't be stopped at a change of settings. Replay on one of Kafka 4.4",
          hidden);
    }
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    try {
      Object result = method.invoke(consumer, arguments);
      return result instanceof ConsumerRecords<?, ?> polled ? bounded(polled) : result;
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private <K, V> ConsumerRecords<K, V> bounded(ConsumerRecords<K, V> polled) {
    Map<TopicPartition, List<ConsumerRecord<K, V>>> kept = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>(polled.nextOffsets());
    for (TopicPartition partition : polled.partitions()) {
      long ceiling = ceilings.applyAsLong(partition);
      List<ConsumerRecord<K, V>> all = polled.records(partition);
      List<ConsumerRecord<K, V>> below = all.stream().filter(r -> r.offset() < ceiling).toList();
      if (!below.isEmpty()) {
        kept.put(partition, below);
      }
      if (below.size() < all.size()) {
        cut.add(partition);
        next.remove(partition);
      }
    }
    return new ConsumerRecords<>(kept, next);
  }

  /** The partitions that have been read past their ceilings since it was last asked. */
  Set<TopicPartition> takeCut() {
    Set<TopicPartition> taken = Set.copyOf(cut);
    cut.clear();
    return taken;
  }
}
