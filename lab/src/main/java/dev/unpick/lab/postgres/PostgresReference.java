package dev.unpick.lab.postgres;

import dev.unpick.lab.load.PeakSearch;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the most writes a second that PostgreSQL acknowledges with a p99 of 50 ms or less.
 *
 * @param primaries how many share the rows, each with two standbys of its own
 * @param connections sessions on each primary
 * @param trialLength how long each rate is measured
 */
public record PostgresReference(
    Commits commits, int primaries, int connections, Duration trialLength) {
  private static final double MAX_P99_MS = 50;
  private static final long FIRST_RATE_PER_CORE = 2000;
  private static final int ATTEMPTS = 2;
  private static final int CORES_PER_PRIMARY = 2;

  /** The best rate, and how many primaries gave it. */
  public record Peak(long rate, int primaries) {}

  /** With the settings that measured fastest. */
  public static PostgresReference tuned(int primaries, Duration trialLength) {
    // Beyond a dozen, backends queue for the locks on the log, and the rate falls.
    int connections =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / primaries, primaries == 1 ? 4 : 2, 12);
    return new PostgresReference(Commits.GROUPED, primaries, connections, trialLength);
  }

  /** Doubles the primaries for as long as that raises the peak, which one primary has set. */
  public static Peak shardedPeak(
      long ofOne, Duration trialLength, Path folder, int firstPort, Consumer<String> progress)
      throws IOException, InterruptedException {
    var best = new Peak(ofOne, 1);
    int most = Runtime.getRuntime().availableProcessors() / CORES_PER_PRIMARY;
    for (int primaries = 2; primaries <= most && primaries == 2 * best.primaries; primaries *= 2) {
      long rate = tuned(primaries, trialLength).search(best.rate, folder, firstPort, progress);
      best = rate > best.rate ? new Peak(rate, primaries) : best;
    }
    return best;
  }

  public static boolean isInstalled() {
    return Programs.find().isPresent();
  }

  /**
   * Starts three servers for each primary on consecutive ports, searches, and removes them.
   *
   * @param folder where their data goes for the while; if this process is root's, the user {@code
   *     postgres} must be able to enter it
   * @param progress takes a line for each rate tried
   * @return 0 if no rate met the limit
   */
  public long peakRate(Path folder, int firstPort, Consumer<String> progress)
      throws IOException, InterruptedException {
    return search(0, folder, firstPort, progress);
  }

  /** Looks only above a rate, and returns that if nothing higher holds. */
  private long search(long above, Path folder, int firstPort, Consumer<String> progress)
      throws IOException, InterruptedException {
    Programs programs =
        Programs.find()
            .orElseThrow(
                () -> new CommandFailure("PostgreSQL's server programs are not on the PATH."));
    try (var shards = new Shards(Firm.Size.FULL)) {
      shards.start(
          programs,
          folder,
          IntStream.range(firstPort, firstPort + Servers.COUNT * primaries).boxed().toList());
      PeakSearch search =
          above > 0
              ? PeakSearch.above(above)
              : PeakSearch.from(FIRST_RATE_PER_CORE * Runtime.getRuntime().availableProcessors());
      while (!search.isOver()) {
        search.record(holds(shards, search.rate(), progress));
      }
      return search.peak();
    } catch (SQLException | ExecutionException e) {
      if (e.getCause() instanceof CommandFailure explained) {
        throw explained;
      }
      throw new IOException("The PostgreSQL reference failed: " + e.getMessage(), e);
    }
  }

  /** One hiccup of the machine must not cap the reference, so a miss gets another attempt. */
  private boolean holds(Shards shards, long rate, Consumer<String> progress)
      throws SQLException, InterruptedException, ExecutionException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      double p99Ms = shards.measure(commits, connections, rate, trialLength).p99Ms();
      String outcome = Double.isFinite(p99Ms) ? "p99 %.1f ms".formatted(p99Ms) : "fell behind";
      progress.accept(
          "PostgreSQL (primaries: %d) at %,d writes/s: %s".formatted(primaries, rate, outcome));
      if (p99Ms <= MAX_P99_MS) {
        return true;
      }
    }
    return false;
  }
}
