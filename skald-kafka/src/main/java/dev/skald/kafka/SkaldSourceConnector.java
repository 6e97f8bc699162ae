package dev.skald.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;

/** Writes one type's feed of changes to a topic, with no gap and in each object's order. */
public final class SkaldSourceConnector extends SourceConnector {
  private Map<String, String> settings = Map.of();

  @Override
  public String version() {
    return ClusterConfig.VERSION;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef(SourceConfig.DEFINITION);
  }

  @Override
  public Config validate(Map<String, String> proposed) {
    return ClusterConfig.validate(super.validate(proposed), () -> new SourceConfig(proposed));
  }

  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> proposed) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  @Override
  public void start(Map<String, String> settings) {
    this.settings = settings;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return SkaldSourceTask.class;
  }

  /** One task keeps all the cursors in one offset, so that a split changes them atomically. */
  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return List.of(settings);
  }

  @Override
  public void stop() {}
}
