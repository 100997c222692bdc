package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.RepairView;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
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
