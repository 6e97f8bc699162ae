package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The manual's recipes run on a real node, with Stripe's own SDK and a real PostgreSQL. */
@Timeout(300)
class RealLibrariesTest {
  private static final Path PAGE = Path.of("../docs/libraries.md");

  @TempDir Path temp;
  @TempDir Path databaseHome;
  private final MockStripe stripe = new MockStripe();
  private Postgres database;
  private RealCluster cluster;

  @BeforeEach
  void start() throws Exception {
    assumeTrue(Postgres.programs().isPresent(), "PostgreSQL is not installed");
    database = new Postgres(databaseHome);
    database.start();
    database.execute(Manual.blocks(PAGE, "sql").getFirst().text());
    database.execute(
        "create table disputes as select 'crook' as customer from generate_series(1, 3)");
    stripe.start();
    Path classes = Files.createDirectory(temp.resolve("classes"));
    Manual.compile(PAGE, classes);
    String libraries =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(jar -> jar.matches(".*/(stripe-java|gson|postgresql)-[^/]*jar"))
            .collect(Collectors.joining(File.pathSeparator));
    cluster =
        RealCluster.up(
            temp.resolve("cluster"),
            "--nodes=1",
            "--shards=1",
            "--main=Examples",
            "--classpath=" + classes + File.pathSeparator + libraries,
            "--app=stripe=" + stripe.url(),
            "--app=database=" + database.url());
  }

  @AfterEach
  void stop() throws Exception {
    stripe.stop();
    if (database != null) {
      database.kill();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void theyKeepTheBooksThroughOutagesAndARestore() throws Exception {
    assertThat(sell("ann", "ok")).isEqualTo("completed");
    assertThat(List.of(sell("bob", "declined"), sell("cy", "unknown"), sell("crook", "ok")))
        .containsOnly("compensated");
    assertThat(stripe.ledger()).containsExactly("charge ann");

    stripeTakesAPaymentAndGoesDown();
    theDatabaseGoesDown();
    aRestoredClusterRepeatsAPurchase();

    assertThat(stripe.ledger())
        .containsExactly(
            "charge ann", "charge dee", "refund dee", "charge fay", "refund fay", "charge gus");
    assertThat(database.execute("select id from orders where not cancelled"))
        .containsExactlyInAnyOrder("ann", "gus");
  }

  @Test
  void anOrderBelongsToTheOneSaleThatPaidForIt() throws Exception {
    assertThat(cluster.runSaga("order/1", "{'id':'o','paid':false}")).isEqualTo("compensated");
    assertThat(cluster.runSaga("order/2", "{'id':'o','paid':true}")).isEqualTo("completed");
    assertThat(cluster.runSaga("order/3", "{'id':'o','paid':false}")).isEqualTo("compensated");
    assertThat(cluster.runSaga("order/4", "{'id':'o','paid':true}")).isEqualTo("compensated");

    assertThat(database.execute("select id from orders where not cancelled")).containsExactly("o");
  }

  @Test
  void aPaymentThatIsProcessingIsLookedUp() throws Exception {
    assertThat(sell("ann", "slow")).isEqualTo("completed");
    assertThat(stripe.ledger()).containsExactly("charge ann");
  }

  /**
   * The JDK would send the first request again by itself, and report only the refused connection.
   */
  private void stripeTakesAPaymentAndGoesDown() throws Exception {
    cluster.insist("PUT", "/v1/sagas/sale/dee", sale("dee", "dies"));
    while (!stripe.ledger().contains("charge dee")) {
      Thread.sleep(20);
    }

    assertThat(sell("eve", "ok")).isEqualTo("compensated");
    assertThat(cluster.insist("GET", "/v1/sagas/sale/dee", "").sagaStatus())
        .isEqualTo("compensating");

    stripe.start();
    assertThat(sell("dee", "dies")).isEqualTo("compensated");
  }

  /** The read takes its default, and the card is refunded while the database is still down. */
  private void theDatabaseGoesDown() throws Exception {
    database.kill();
    assertThat(sell("fay", "ok")).isEqualTo("compensated");
    database.start();
  }

  private void aRestoredClusterRepeatsAPurchase() throws Exception {
    Path backups = temp.resolve("backups");
    Path restored = temp.resolve("restored");
    Cli.succeed("backup", "--dir", cluster.dir(), "--to", backups);
    assertThat(sell("gus", "ok")).isEqualTo("completed");
    cluster.close();

    Cli.succeed("restore", "--from", backups, "--dir", restored);
    Cli.succeed("up", "--dir", restored);
    cluster = new RealCluster(restored);
    Cli.succeed("release-calls", "--same-course", "--dir", restored);

    assertThat(sell("gus", "ok")).isEqualTo("completed");
  }

  private String sell(String customer, String card) throws Exception {
    return cluster.runSaga("sale/" + customer, sale(customer, card));
  }

  private static String sale(String customer, String card) {
    return "{'customer':'%s','card':'%s','cents':100}".formatted(customer, card);
  }
}
