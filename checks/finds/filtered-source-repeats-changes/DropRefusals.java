import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.ConnectRecord;
import org.apache.kafka.connect.transforms.Transformation;

/** Leaves refused calls out of the topic, as any filter on a record's value would. */
public class DropRefusals<R extends ConnectRecord<R>> implements Transformation<R> {
  @Override
  public R apply(R record) {
    return record.value().toString().contains("\"outcome\":\"refused\"") ? null : record;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef();
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
