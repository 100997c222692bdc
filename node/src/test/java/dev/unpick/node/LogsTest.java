package dev.unpick.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogsTest {
  /** Logs so many lines, and exits. */
  static final class Talker {
    private Talker() {}

    public static void main(String[] arguments) {
      System.setOut(new PrintStream(new SlowAtFirst(), true, UTF_8));
      Logs.toStandardOutputAsJson();
      NodeMain.stopOnExit(
          () -> LoggerFactory.getLogger(Talker.class).info("The last line"), Duration.ofMinutes(2));
      for (int line = 0; line < Integer.parseInt(arguments[0]); line++) {
        LoggerFactory.getLogger(Talker.class).info("A line");
      }
      Runtime.getRuntime().exit(0);
    }
  }

  /** As slow to take its first line as a busy machine is to make it. */
  private static final class SlowAtFirst extends FilterOutputStream {
    private boolean begun;

    SlowAtFirst() {
      super(System.out);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      if (!begun) {
        begun = true;
        new CompletableFuture<>().completeOnTimeout(true, 1200, TimeUnit.MILLISECONDS).join();
      }
      out.write(bytes, from, length);
    }
  }

  @Test
  void anOutputThatTakesNothingHoldsUpNoThread() throws IOException {
    Process process = talk(20_000);
    try {
      assertThat(process.onExit()).succeedsWithin(Duration.ofSeconds(60));
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void theLastLinesAreWrittenBeforeTheProcessEnds() throws IOException {
    try (var output = talk(3).inputReader()) {
      assertThat(output.lines().toList()).hasSize(4).last().asString().contains("The last line");
    }
  }

  private static Process talk(int lines) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Talker.class.getName(),
            Integer.toString(lines))
        .start();
  }
}
