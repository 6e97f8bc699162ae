package dev.skald.kafka;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Follows the dead letters that Connect writes when a converter or a transform fails. Connect shows
 * a task neither those records nor their writes, and would commit past them at once. Only the
 * worker's metrics tell of them, so no task starts without those.
 */
final class DeadLetterWatch {
  private final MBeanServer metrics = ManagementFactory.getPlatformMBeanServer();
  private final @Nullable ObjectName task;
  private final @Nullable ObjectName producer;

  DeadLetterWatch(SinkConfig config, boolean keepsDeadLetters) {
    String taskId = "connector=" + quote(config.name) + ",task=" + config.task;
    String clientId = quote("connector-dlq-producer-" + config.name + "-" + config.task);
    task = keepsDeadLetters ? find("kafka.connect:type=task-error-metrics," + taskId) : null;
    producer =
        keepsDeadLetters
            ? find("kafka.producer:type=producer-metrics,client-id=" + clientId)
            : null;
  }

  /** A producer frees a batch's memory only after it has run that batch's callbacks. */
  boolean allEnded() {
    return read(producer, "buffer-available-bytes") == read(producer, "buffer-total-bytes")
        && read(producer, "requests-in-flight") == 0;
  }

  boolean anyFailed() {
    return read(task, "deadletterqueue-produce-failures") > 0;
  }

  private long read(@Nullable ObjectName group, String metric) {
    try {
      return group == null ? 0 : ((Number) metrics.getAttribute(group, metric)).longValue();
    } catch (JMException e) {
      throw new ConnectException("Could not read the worker's metric " + metric, e);
    }
  }

  private ObjectName find(String name) {
    try {
      return metrics.getObjectInstance(new ObjectName(name)).getObjectName();
    } catch (JMException absent) {
      throw new ConnectException(
          "The worker has no MBean "
              + name
              + ", so a dead letter could be lost unseen. Keep JmxReporter in metric.reporters"
              + " and give producers no client.id, or set errors.tolerance to none",
          absent);
    }
  }

  /** As Kafka spells a value in an MBean's name. */
  private static String quote(String value) {
    return value.matches("[-\\w%. \t]*") ? value : ObjectName.quote(value);
  }
}
