import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Usage: Remake BROKER TOPIC. Deletes the topic, and makes it again with one partition. */
public class Remake {
  public static void main(String[] args) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
      admin.deleteTopics(List.of(args[1])).all().get();
      Thread.sleep(1000);
      admin.createTopics(List.of(new NewTopic(args[1], 1, (short) 1))).all().get();
    }
  }
}
