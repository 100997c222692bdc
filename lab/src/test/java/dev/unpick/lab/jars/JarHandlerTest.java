package dev.unpick.lab.jars;

import static dev.unpick.lab.jars.Tills.MENU;
import static dev.unpick.lab.jars.Tills.PRICE;
import static dev.unpick.lab.jars.Tills.SELL;
import static dev.unpick.lab.jars.Tills.SLIP;
import static dev.unpick.lab.jars.Tills.TEXT;
import static dev.unpick.lab.jars.Tills.TILL;
import static dev.unpick.lab.jars.Tills.TOTAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.exec.Watched;
import dev.unpick.lab.jars.library.Seeds;
import dev.unpick.model.Catalog;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.node.services.Fuel;
import dev.unpick.node.services.ServiceJar;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a jar's handler does must follow from its input and its context, and nothing else. */
final class JarHandlerTest {
  @TempDir static Path folder;

  @BeforeAll
  static void pack() throws IOException {
    var types = new ArrayList<>(List.of(Tills.class.getNestMembers()));
    types.add(Seeds.class);
    try (var out = new JarOutputStream(Files.newOutputStream(folder.resolve("tills.jar")))) {
      for (Class<?> type : types) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (var in = type.getClassLoader().getResourceAsStream(name)) {
          in.transferTo(out);
        }
      }
      out.putNextEntry(new JarEntry("META-INF/services/dev.unpick.sdk.ServiceProvider"));
      out.write(Tills.class.getName().getBytes(StandardCharsets.UTF_8));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"constants", "cache", "lazy", "timed", "library", "serial"})
  void constantsLoggersMetersAndPureCachesWorkAndAreRepaired(String way) {
    inShop(
        way,
        shop -> {
          shop.as("bot").set(PRICE, "tea", 1L);
          assertThat(sell(shop, 3)).isEqualTo(3);

          shop.revoke("bot");

          assertThat(shop.get(TOTAL, "front")).isEqualTo(30);
          assertThat(shop.decisions()).isEmpty();
        });
  }

  @Test
  void aJarWithOnlyConstantsRunsItsHandlersOnce() {
    inShop(
        "constants",
        shop -> {
          sell(shop, 3);
          Service service = shop.cluster().catalog().serviceOrThrow("shop").service();
          assertThat(((Watched) service.handlers().getFirst().body()).mayKeepState()).isFalse();
          assertThat(ServiceJar.whyRunTwice(List.of(service))).isEmpty();
        });
  }

  @Test
  void ofAnotherAPersonIsToldWhyTheyRunTwice() {
    inShop(
        "timed",
        shop -> {
          sell(shop, 3);
          Service service = shop.cluster().catalog().serviceOrThrow("shop").service();
          assertThat(ServiceJar.whyRunTwice(List.of(service)).orElseThrow())
              .contains(" uses System.nanoTime");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "millis",
        "instant",
        "date",
        "coin",
        "random",
        "local",
        "uuid",
        "reference",
        "referredClock",
        "constantClock"
      })
  void theClockAndRandomSourcesAreRefusedAndThatCannotBeCaught(String way) {
    inShop(way, shop -> assertFails(shop, 1, "which a replay could not repeat"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"counter", "atomic", "array", "captured", "seeded"})
  void stateThatReachesAResultFailsTheFirstAction(String way) {
    inShop(way, shop -> assertFails(shop, 1, "did two different things"));
  }

  @Test
  void aCacheOfReadsIsRefusedEvenOnceItIsFull() {
    inShop(
        "keptRead",
        shop -> {
          assertFails(shop, 1, "keeps what it has read");
          assertFails(shop, 1, "keeps what it has read");
        });
  }

  @Test
  void soIsOneThatIsFilledBeforeTheActionWaitsForALookUp() {
    inShop("keptBeforeLookUp", shop -> assertFails(shop, 1, "keeps what it has read"));
  }

  @Test
  void aNewCalendarStandsAtTheActionsTime() {
    inShop("calendars", shop -> assertThat(sell(shop, 1)).isZero());
  }

  @Test
  void aRepairAsksAboutAHandlerThatDependsOnTheTimeZone() {
    TimeZone usual = TimeZone.getDefault();
    inShop(
        "zone",
        shop -> {
          shop.as("bot").set(PRICE, "tea", 1L);
          long total = sell(shop, 3);
          TimeZone.setDefault(new SimpleTimeZone(usual.getOffset(0) + 3_600_000, "elsewhere"));
          try {
            shop.revoke("bot");
          } finally {
            TimeZone.setDefault(usual);
          }
          assertThat(shop.get(TOTAL, "front")).isEqualTo(total);
          assertThat(shop.decisions()).hasSize(1);
        });
  }

  @Test
  void aRepairChecksTheRecordOfAJarThatShowsNoSignOfItsProcess() {
    Locale usual = Locale.getDefault(Locale.Category.FORMAT);
    inShop(
        "locale",
        shop -> {
          shop.as("bot").set(PRICE, "tea", 1L);
          long total = sell(shop, 3);
          Locale.setDefault(Locale.Category.FORMAT, total == 3 + '.' ? Locale.GERMAN : Locale.ROOT);
          try {
            shop.revoke("bot");
          } finally {
            Locale.setDefault(Locale.Category.FORMAT, usual);
          }
          assertThat(shop.get(TOTAL, "front")).isEqualTo(total);
          assertThat(shop.decisions()).hasSize(1);
          Service service = shop.cluster().catalog().serviceOrThrow("shop").service();
          assertThat(((Watched) service.handlers().getFirst().body()).mayKeepState()).isFalse();
        });
  }

  @Test
  void aHandlerThatScansARangeWithRowsOfItsOwnReproducesItsRecord() {
    inShop(
        "queue",
        shop -> {
          for (int place = 3; place < 9; place++) {
            shop.as("ann").insert(SLIP, "front/" + place, Map.of());
          }
          shop.as("bot").set(PRICE, "tea", 1L);
          assertThat(sell(shop, 1)).isEqualTo(3);

          shop.revoke("bot");

          assertThat(shop.decisions()).isEmpty();
          assertThat(shop.get(TOTAL, "front")).isEqualTo(30);
        });
  }

  /** Two runs in a row agree, so only the record can show it. */
  @Test
  void aRepairAsksAboutAHandlerThatDependsOnItsProcess() {
    inShop(
        "property",
        shop -> {
          shop.as("bot").set(PRICE, "tea", 1L);
          sell(shop, 3);
          System.setProperty(Tills.SURCHARGE_PROPERTY, "500");
          try {
            shop.revoke("bot");
          } finally {
            System.clearProperty(Tills.SURCHARGE_PROPERTY);
          }

          assertThat(shop.get(TOTAL, "front")).isEqualTo(3);
          assertThat(shop.decisions())
              .singleElement()
              .satisfies(it -> assertThat(it.doubt().detail()).contains("outside its context"));
        });
  }

  @Test
  void setsAndMapsOfTheJdkHaveOneOrderInEveryProcess() {
    inShop("ordered", shop -> assertThat(sell(shop, 1)).isEqualTo(12_345_678_129L));
    inShop("copied", shop -> assertThat(sell(shop, 1)).isEqualTo(12_345_678L));
  }

  /** Repeated, so that the recursion is interpreted at first and compiled later. */
  @Test
  void aRecursionFailsAtTheSameDepthEveryTime() {
    int deepest = 20_000 - 3; // The handler's lambda, the way's, and the last level are calls too.
    inShop(
        "nested",
        shop -> {
          for (int round = 0; round < 3; round++) {
            assertFails(shop, deepest + 1, "nesting 20000 calls");
            assertThat(sell(shop, deepest)).isEqualTo(deepest);
            shop.as("ann").delete(TILL, "front");
          }
        });
  }

  @Test
  void theRowsAtWhichARecursionFailedAreStillThere() {
    inShop(
        "tree",
        shop -> {
          sell(shop, 21_000);
          Group partition = shop.cluster().partitionOf("shop", "front");
          partition.restart();

          assertThatThrownBy(() -> sell(shop, 0)).isInstanceOf(RefusedException.class);

          Run failed = new Archive(partition.store()).actions(0, 10).getLast().run();
          int depth = failed.reads().rows().size();
          assertThat(depth).isGreaterThan(1000);
          for (int level = depth - 2; level <= depth + 2; level++) {
            assertThat(shop.get(TOTAL, "front/" + level)).isEqualTo(1000);
          }
        });
  }

  @Test
  void failuresThatTheJdkCatchesDoNotAddUpToDepth() {
    inShop("swallowed", shop -> assertThat(sell(shop, 11_000)).isEqualTo(11_000));
  }

  @Test
  void aRegularExpressionHasItsOwnDepth() {
    inShop(
        "pattern",
        shop -> {
          assertFails(shop, 100_000, "in a regular expression");
          assertThat(sell(shop, 8000)).isEqualTo(8000);
        });
  }

  @Test
  void oneAllocationBeyondTheHeapFailsTheHandlerAndNotItsReplica() {
    inShop("huge", shop -> assertFails(shop, 1, "allocating 128 MB"));
  }

  /** That depends on what is cached, so a replay would not agree with its record. */
  @Test
  void whatTheEngineLoadsIsNotTheHandlersAllocation() {
    inShop(
        "scan",
        shop -> {
          for (int slip = 0; slip < 40; slip++) {
            shop.as("ann").insert(SLIP, "front/" + slip, Map.of(TEXT.name(), "x".repeat(250_000)));
          }
          assertThat(sell(shop, 25)).isEqualTo(1000);
        });
  }

  private static long sell(TestCluster shop, long count) {
    shop.as("ann").call(SELL, new Tills.Sale("front", count));
    return Objects.requireNonNull(shop.get(TOTAL, "front"));
  }

  private static void assertFails(TestCluster shop, long count, String reason) {
    assertThatThrownBy(() -> sell(shop, count))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(reason);
    assertThat(shop.exists(TILL, "front")).isFalse();
  }

  /** On a thread like a replica's. */
  private static void inShop(String way, Consumer<TestCluster> test) {
    Service service = ServiceJar.load(folder.resolve("tills.jar"), Map.of("way", way)).getFirst();
    var settings = new Settings("test", Duration.ofDays(30), 2048, 32, Fuel::refill);
    CompletableFuture.runAsync(
            () -> {
              var shop =
                  TestCluster.of(
                      new Catalog()
                          .add(service, 1)
                          .add(Service.named("tax").tables(Tills.RATES).build(), 1),
                      settings);
              shop.as("ann").insert(MENU, "tea", Map.of("price", 10));
              test.accept(shop);
            },
            task -> Fuel.thread("test", task).start())
        .join();
  }
}
