package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Store;
import dev.unpick.storage.DiskStore;
import dev.unpick.terminal.Terminal;
import dev.unpick.verify.ClusterCopy;
import dev.unpick.verify.RepairVerifier;
import dev.unpick.verify.Verification;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small night on real processes. Its check passes, and fails for each planted fault. */
class PlantedFaultTest {
  private static final Terminal SILENT =
      new Terminal(
          new PrintWriter(Writer.nullWriter()), new PrintWriter(Writer.nullWriter()), false, false);

  @Test
  void eachFaultFailsACheckThatOtherwisePasses(@TempDir Path folder) throws IOException {
    var firm = new Firm(1, new Firm.Size(50, 20, 50, 100), 1);
    var workload = new NightWorkload(firm, BadNight.scaled(firm, 0.01), 2000, Span.nowMicros());
    // Below the ports that the system hands out, and unlikely to meet another build's.
    var site = SiteOptions.in(folder, ThreadLocalRandom.current().nextInt(10_000, 19_000));
    try (var bed = new Testbed(Layout.tidewell(Shape.COMPACT, null), site)) {
      bed.load(workload.history(), false, _ -> {});
      bed.start(SILENT);
      new RepairClock(bed.operator(), SILENT, workload.sinceMicros(), true)
          .await(RepairView::settled);
      var checker = new Checker(bed, SILENT);

      Figures honest = check(checker, null);
      assertThat(honest.exitCode()).as(honest.errorLines()).isZero();
      assertThat(honest.number("compensations_received")).isGreaterThan(200);
      assertFound(check(checker, PlantedFault.SKIPPED_RE_EXECUTION), "wrong_cells");
      assertFound(check(checker, PlantedFault.DOUBLED_COMPENSATION), "duplicate_effects");
      assertFound(check(checker, PlantedFault.CHANGED_OUTSIDE_CELL), "changed_outside_closure");
      assertVerifyFindsThoseInTheStores(bed);
    }
  }

  private static void assertVerifyFindsThoseInTheStores(Testbed bed) {
    try (var stores = new Stores(bed);
        DiskStore coordinator = Stores.openCoordinator(bed)) {
      Function<List<Store>, Verification.Result> verify =
          partitions -> {
            var copy =
                new ClusterCopy(
                    Instant.now(),
                    bed.catalog(),
                    Stream.concat(Stream.of(coordinator), partitions.stream()).toList());
            var verifier = new RepairVerifier(copy, 1, null);
            return verifier.verify(verifier.oracle()).result();
          };
      assertThat(verify.apply(stores.all())).isEqualTo(Verification.Result.VERIFIED);
      for (var fault :
          List.of(PlantedFault.SKIPPED_RE_EXECUTION, PlantedFault.CHANGED_OUTSIDE_CELL)) {
        assertThat(verify.apply(fault.spoil(stores.all()))).isEqualTo(Verification.Result.WRONG);
      }
    }
  }

  private static Figures check(Checker checker, @Nullable PlantedFault fault) throws IOException {
    var figures = new Figures();
    checker.check(new Acknowledgements("none"), fault, figures);
    return figures;
  }

  private static void assertFound(Figures figures, String error) {
    assertThat(figures.number(error)).as(figures.errorLines()).isEqualTo(1);
    assertThat(figures.exitCode()).isOne();
  }
}
