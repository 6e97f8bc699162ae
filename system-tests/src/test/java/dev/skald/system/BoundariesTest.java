package dev.skald.system;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which code may use which. */
class BoundariesTest {
  private static final JavaClasses SKALD =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.skald");
  private static final String[] CORE = {"dev.skald.model..", "dev.skald.core.."};
  private static final Pattern KAFKA = Pattern.compile("(?i)kafka|skald\\.former");

  /** Without one, an async method runs on the common pool's threads. */
  private static final DescribedPredicate<JavaAccess<?>> TAKES_AN_EXECUTOR =
      DescribedPredicate.describe(
          "it takes an executor",
          access -> access.getTarget().getFullName().endsWith(".Executor)"));

  @Test
  void theClientNeedsOnlyTheModel() {
    classes()
        .that()
        .resideInAPackage("dev.skald.client..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "java..",
            "javax..",
            "org.jspecify..",
            "tools.jackson..",
            "io.opentelemetry.api..",
            "io.opentelemetry.context..",
            "dev.skald.api",
            "dev.skald.client",
            "dev.skald.model.json",
            "dev.skald.model.catalog")
        .check(SKALD);
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("dev.skald.(**)").should().beFreeOfCycles().check(SKALD);
  }

  /** So {@code legacy} may migrate the rows of {@code saga}, which then can't use it. */
  @Test
  void theCoresFeaturesFormNoCycleWithTheirSubpackagesCounted() {
    slices().matching("dev.skald.core.(*)..").should().beFreeOfCycles().check(SKALD);
  }

  @ParameterizedTest
  @CsvSource({
    "api, api",
    "model, api model",
    "core, api model core",
    "node, api model core node",
    "s3, node s3",
    "client, api model client",
    "testkit, api model core testkit",
    "cli, api model core node client cli"
  })
  void aModuleOfTheRuntimeUsesOnlyThoseBelowIt(String module, String allowed) {
    String[] packages =
        Stream.of(allowed.split(" "))
            .map(name -> "dev.skald." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("dev.skald." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.skald..").and(not(resideInAnyPackage(packages))))
        .check(SKALD);
  }

  @Test
  void theApiAndTidewellsDomainNeedOnlyTheJdk() {
    classes()
        .that()
        .resideInAnyPackage("dev.skald.api", "dev.skald.tidewell")
        .and()
        .doNotBelongToAnyOf(dev.skald.tidewell.Main.class)
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "java..",
            "javax.crypto..",
            "javax.net.ssl",
            "org.jspecify..",
            "dev.skald.api",
            "dev.skald.tidewell")
        .check(SKALD);
  }

  /** A class file holds its names and its strings, with the constants that it uses. */
  @Test
  void theCoreKnowsNothingOfKafka() throws IOException {
    for (JavaClass type : SKALD.that(resideInAnyPackage("dev.skald.core.."))) {
      try (InputStream file = type.getSource().orElseThrow().getUri().toURL().openStream()) {
        boolean namesKafka = KAFKA.matcher(new String(file.readAllBytes(), ISO_8859_1)).find();
        assertThat(namesKafka)
            .as("%s names Kafka or a connector's setting", type.getName())
            .isFalse();
      }
    }
  }

  @Test
  void theCoreHasNoSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.net..",
                    "javax.net..",
                    "java.nio.file..",
                    "java.nio.channels..",
                    "io.netty..",
                    "com.sun.jna..",
                    "org.rocksdb..")
                .and(not(belongToAnyOf(URI.class))))
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.(RandomAccess)?File.*")
        .check(SKALD);
  }

  @Test
  void theCoreStartsNoThreadsAndNeverSleeps() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(lang\\.Thread|util\\.Timer|util\\.concurrent\\."
                + "(Executors|ForkJoinPool|\\w*ThreadPoolExecutor|locks\\.LockSupport))")
        .orShould()
        .accessTargetWhere(
            named(
                "java\\.util\\.concurrent\\.Completa?\\w+\\.(\\w+Timeout|de(layed|fault)Executor)"))
        .orShould()
        .accessTargetWhere(named("java\\..*Async").and(not(TAKES_AN_EXECUTOR)))
        .orShould()
        .accessTargetWhere(named("java\\..*\\.(parallel\\w*|sleep)"))
        .check(SKALD);
  }

  @Test
  void theCoreReadsNoClockAndNoUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .accessTargetWhere(named("java\\.lang\\.System\\.(currentTimeMillis|nanoTime)"))
        .orShould()
        .accessTargetWhere(named("java\\.time\\.\\w+\\.(now|system\\w*)"))
        .orShould()
        .accessTargetWhere(named("java\\.(lang\\.Math\\.random|util\\.UUID\\.randomUUID)"))
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(".*\\.(ThreadLocalRandom|SecureRandom)")
        .check(SKALD);
  }

  @Test
  void nothingUsesJavaSerialization() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.Object(In|Out)putStream")
        .check(SKALD);
  }

  private static DescribedPredicate<JavaAccess<?>> named(String pattern) {
    Pattern names = Pattern.compile(pattern);
    return DescribedPredicate.describe(
        "the target matches " + pattern,
        access ->
            names.matcher(access.getTargetOwner().getName() + "." + access.getName()).matches());
  }
}
