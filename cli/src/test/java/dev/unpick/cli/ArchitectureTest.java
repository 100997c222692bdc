package dev.unpick.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.local.CurrentCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the layout. It lives here because this module sees all the others. */
class ArchitectureTest {
  private static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("dev.unpick");

  /** What each part may use. A part names only those above it, so there can be no cycle. */
  private static final List<String> LAYERS =
      List.of(
          "testsupport:",
          "sdk:",
          "model: sdk",
          "core: sdk model",
          "storage: sdk model",
          "backup: sdk model storage",
          "replication: sdk model",
          "connectors: sdk model",
          "client: sdk model",
          "terminal: sdk model client",
          "postgres: terminal",
          "attach: sdk model terminal postgres",
          "console:",
          "testkit: sdk model core",
          "oracle: sdk model",
          "examples: sdk",
          "node: sdk model core storage backup replication connectors client console",
          "verify: sdk model core storage backup replication client oracle node postgres attach",
          "lab: sdk model core storage backup replication connectors client terminal testkit"
              + " examples node postgres attach oracle verify",
          "cli: sdk model backup client terminal node postgres attach verify");

  /** As {@code Owner.method}: the ways to learn the time, or chance, or to wait. */
  private static final Pattern IMPURE_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|getenv|getProperty|identityHashCode|out|err)",
              "java\\.lang\\.(Strict)?Math\\.random",
              "java\\.lang\\.Object\\.(wait|notify|notifyAll)",
              "java\\.time\\.\\w+\\.(now|system\\w*)",
              "java\\.util\\.UUID\\.randomUUID",
              "java\\.util\\.Collections\\.shuffle",
              "java\\.util\\.[\\w.]+\\.(parallel|parallelStream)",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout|delayedExecutor)"));

  private static final Pattern IMPURE_CLASS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Thread|ThreadLocal|Runtime|Process\\w*)(\\$.*)?",
              "java\\.(net|nio\\.file|nio\\.channels|util\\.concurrent\\.locks|util\\.random)\\..*",
              "java\\.io\\.(File\\w*|RandomAccessFile|Console)",
              "java\\.security\\.SecureRandom",
              "java\\.util\\.(Random|SplittableRandom|Timer|Date)",
              "java\\.util\\.concurrent\\.(\\w*Executor\\w*|ForkJoin\\w*|ThreadLocalRandom|Semaphore|\\w*Blocking\\w*)",
              "(io\\.vertx|io\\.netty|org\\.rocksdb|io\\.microraft|org\\.slf4j)\\..*"));

  @Test
  void eachFieldOfARepairHasOneWriter() {
    JavaClass repair = ALL.get("dev.unpick.core.coordinator.Repair");

    assertThat(repair.getFields())
        .allSatisfy(
            field ->
                assertThat(
                        field.getAccessesToSelf().stream()
                            .filter(it -> it.getAccessType() == JavaFieldAccess.AccessType.SET)
                            .filter(it -> !it.getOrigin().isConstructor())
                            .map(it -> it.getOriginOwner().getSimpleName())
                            .distinct())
                    .as(field.getName())
                    .hasSizeLessThan(2));
  }

  static Stream<String> layers() {
    return LAYERS.stream();
  }

  @ParameterizedTest
  @MethodSource("layers")
  void importsPointOneWay(String layer) {
    List<String> allowed = List.of(layer.split(":? |:", 0));
    List<String> above = parts().subList(0, LAYERS.indexOf(layer) + 1);
    assertThat(above).containsAll(allowed);
    String[] forbidden =
        parts().stream()
            .filter(part -> !allowed.contains(part))
            .map(ArchitectureTest::packageOf)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(packageOf(allowed.getFirst()))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbidden)
        .check(ALL);
  }

  @Test
  void theEnginesPackagesFormNoCycle() {
    slices()
        .matching("dev.unpick.(**)")
        .should()
        .beFreeOfCycles()
        .check(ALL.that(JavaClass.Predicates.resideInAPackage("dev.unpick.core..")));
  }

  @Test
  void everyClassBelongsToAPart() {
    classes()
        .should()
        .resideInAnyPackage(
            parts().stream().map(ArchitectureTest::packageOf).toArray(String[]::new))
        .check(ALL);
  }

  @Test
  void theEngineHasNoThreadsSocketsFilesClocksOrChance() {
    purity("dev.unpick.core..", "dev.unpick.model..", "dev.unpick.sdk..").check(ALL);
  }

  @Test
  void theRuleOfPurityNoticesAClockAndAFile() {
    for (Class<?> impure : List.of(Identity.class, CurrentCluster.class)) {
      assertThat(
              purity("dev.unpick..")
                  .evaluate(new ClassFileImporter().importClasses(impure))
                  .hasViolation())
          .isTrue();
    }
  }

  @Test
  void theOracleUsesNothingOfTheEngine() {
    noClasses()
        .that()
        .resideInAPackage("dev.unpick.oracle..")
        .should()
        .transitivelyDependOnClassesThat()
        .resideInAPackage("dev.unpick.core..")
        .check(ALL);
  }

  @Test
  void theTopologyUsesNothingOfTheEngineButItsStore() {
    noClasses()
        .that()
        .resideInAPackage("dev.unpick.core.topology..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("dev\\.unpick\\.core\\.(?!topology|state).*")
        .check(ALL);
  }

  @Test
  void onlyTheExamplesAndTheLabMentionTidewell() throws IOException {
    assertThat(filesWith("src/main", Pattern.compile("(?i)tidewell")))
        .isNotEmpty()
        .allMatch(it -> it.startsWith("../lab") || it.startsWith("../examples"));
  }

  @Test
  void everyFileWithTestsHasANameThatTheSuitesPickUp() throws IOException {
    var test = Pattern.compile("(?m)^ *@(Test|ParameterizedTest|RepeatedTest|TestFactory)\\b");

    assertThat(filesWith("src/test/java", test))
        .anyMatch(it -> it.startsWith("../core/partition"))
        .allMatch(it -> it.toString().endsWith("Test.java"));
  }

  /** Those in one folder of any module. */
  private static List<Path> filesWith(String folder, Pattern text) throws IOException {
    var modules = new ArrayList<Path>();
    for (String parent : List.of("..", "../core", "../examples")) {
      try (Stream<Path> children = Files.list(Path.of(parent))) {
        children.map(it -> it.resolve(folder)).filter(Files::isDirectory).forEach(modules::add);
      }
    }
    var found = new ArrayList<Path>();
    for (Path module : modules) {
      try (Stream<Path> files = Files.walk(module)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (text.matcher(Files.readString(file, StandardCharsets.ISO_8859_1)).find()) {
            found.add(file);
          }
        }
      }
    }
    return found;
  }

  private static ArchRule purity(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .dependOnClassesThat(
            DescribedPredicate.<JavaClass>describe(
                "do I/O, run threads or draw lots",
                type -> IMPURE_CLASS.matcher(type.getName()).matches()))
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the target reads a clock, draws lots or waits",
                access ->
                    IMPURE_CALL
                        .matcher(access.getTargetOwner().getName() + "." + access.getName())
                        .matches()));
  }

  private static List<String> parts() {
    return LAYERS.stream().map(layer -> layer.substring(0, layer.indexOf(':'))).toList();
  }

  private static String packageOf(String part) {
    return "dev.unpick." + part + "..";
  }
}
