package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/** Times {@code unpick verify}. */
final class VerifyTimer {
  private VerifyTimer() {}

  /** On the running cluster and on its backup. */
  static void time(Testbed bed, long repair, Figures figures)
      throws IOException, InterruptedException {
    String backup = Objects.requireNonNull(bed.cluster().backup()).url();
    timeLive(bed, repair, figures);
    time(bed, "verify_backup", figures, Long.toString(repair), "--from=" + backup);
  }

  static void timeLive(Testbed bed, long repair, Figures figures)
      throws IOException, InterruptedException {
    time(bed, "verify", figures, Long.toString(repair));
  }

  private static void time(Testbed bed, String name, Figures figures, String... own)
      throws IOException, InterruptedException {
    Path folder = bed.folder();
    Stream<String> common =
        Stream.of(
            "verify",
            "--unconfined",
            "--folder=" + folder,
            "--out=" + folder.resolve(name + ".json"));
    long start = Span.nowMicros();
    int exit =
        CommandProcess.start(
                bed,
                folder.resolve(name + ".log"),
                Stream.concat(common, Stream.of(own)).toArray(String[]::new))
            .waitFor();
    figures.put(name + "_s", Span.since(start).seconds()).error("unverified", exit == 0 ? 0 : 1);
  }
}
