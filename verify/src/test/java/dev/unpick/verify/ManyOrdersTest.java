package dev.unpick.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Ruling;
import dev.unpick.oracle.GivenOrder;
import dev.unpick.oracle.Scratch;
import dev.unpick.storage.DiskStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What outgrows the heap belongs in the scratch stores. */
@Timeout(300)
final class ManyOrdersTest {
  private static final int ORDERS = 2_000_000;

  @Test
  void millionsOfDecisionsFitInASmallHeap(@TempDir Path folder) throws Exception {
    int exit =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx96m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Replay.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();

    assertThat(folder.resolve("checked-1")).exists();
    assertThat(exit).isZero();
  }

  /** Replays under one order, and then under all. */
  static final class Replay {
    private Replay() {}

    public static void main(String[] arguments) throws IOException {
      Path folder = Path.of(arguments[0]);
      var shop = new Shop();
      shop.unpick.revoke("bot");
      var verifier = new RepairVerifier(shop.copy(), 1, null);
      for (int count : List.of(1, ORDERS)) {
        try (var disk =
            DiskStore.open(folder.resolve("scratch-" + count), LocalCut.storeOptions(1))) {
          verifier
              .oracle()
              .withOrders(_ -> undos(count))
              .within(new Scratch(1 << 20, 1, _ -> disk))
              .check();
        }
        Files.createFile(folder.resolve("checked-" + count));
      }
    }

    /** The list itself takes no memory. */
    private static List<GivenOrder> undos(int count) {
      return new AbstractList<>() {
        @Override
        public GivenOrder get(int index) {
          return new GivenOrder(
              Ruling.Verdict.cancel(ActionId.parse("1-" + (index + 1))), false, List.of(), 0, 0);
        }

        @Override
        public int size() {
          return count;
        }
      };
    }
  }
}
