package dev.skald.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Makes each record a call or a saga's start, once in effect and in its key's order. */
public final class SkaldSinkConnector extends SinkConnector {
  private Map<String, String> settings = Map.of();

  @Override
  public String version() {
    return ClusterConfig.VERSION;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef(SinkConfig.DEFINITION);
  }

  @Override
  public Config validate(Map<String, String> proposed) {
    return ClusterConfig.validate(super.validate(proposed), () -> new SinkConfig(proposed));
  }

  @Override
  public void start(Map<String, String> settings) {
    this.settings = settings;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return SkaldSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return IntStream.range(0, maxTasks).mapToObj(this::settingsOf).toList();
  }

  private Map<String, String> settingsOf(int task) {
    Map<String, String> numbered = new HashMap<>(settings);
    numbered.put(SinkConfig.TASK, Integer.toString(task));
    return numbered;
  }

  @Override
  public boolean alterOffsets(Map<String, String> current, Map<TopicPartition, Long> offsets) {
    Loss.expect(new SinkConfig(current), offsets);
    return true;
  }

  @Override
  public void stop() {}
}
