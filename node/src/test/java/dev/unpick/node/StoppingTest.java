package dev.unpick.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.StopLimits;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StoppingTest {
  @Test
  void systemdWaitsAsLongAsAStopMayTake() {
    assertThat(Path.of("../deploy/unpick@.service"))
        .content()
        .contains("\nTimeoutStopSec=" + StopLimits.KILL.toSeconds() + "\n");
  }

  /** Exits, with a handler that never returns, as RocksDB's does not while its disk hangs. */
  static final class HungExit {
    private HungExit() {}

    @SuppressWarnings("restricted")
    public static void main(String[] arguments) throws Throwable {
      Linker linker = Linker.nativeLinker();
      SymbolLookup libc = linker.defaultLookup();
      linker
          .downcallHandle(
              libc.findOrThrow("__cxa_atexit"),
              FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS))
          .invokeExact(libc.findOrThrow("pause"), MemorySegment.NULL, MemorySegment.NULL);
      NodeMain.stopOnExit(() -> {}, Duration.ofSeconds(2));
      Runtime.getRuntime().exit(0);
    }
  }

  @Test
  void theProcessEndsAlthoughANativeExitHandlerHangs() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HungExit.class.getName())
            .start();
    try {
      assertThat(process.onExit()).succeedsWithin(Duration.ofSeconds(60));
      int sigalrm = 14;
      assertThat(process.exitValue()).isEqualTo(128 + sigalrm);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void theProcessWaitsForAStopButNotForEver() {
    var closed = new AtomicBoolean();
    NodeMain.stop(() -> closed.set(true), StopLimits.EXIT);
    assertThat(closed).isTrue();

    var stuck = new CompletableFuture<Boolean>();
    assertThat(CompletableFuture.runAsync(() -> NodeMain.stop(stuck::join, Duration.ZERO)))
        .succeedsWithin(StopLimits.EXIT);
    stuck.complete(true);
  }
}
