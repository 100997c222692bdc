package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StorageFaultTest {
  /** A replica may hear of it from the checkpoint, or first from its next use of the store. */
  @Test
  void aRottenWorkingFileIsNoDamage_whicheverErrorTellsOfIt(@TempDir Path folder)
      throws IOException {
    try (var store = DiskStore.open(folder, StoreOptions.ofMemory(8 << 20))) {
      var machine = new CounterMachine(store, 0, () -> {}, _ -> {});
      for (int ticket = 0; ticket < 40; ticket++) {
        machine.submit(ticket, CounterMachine.command("add", "x".repeat(100_000)), 0);
        store.apply(Objects.requireNonNull(machine.drain(0).batch()));
      }
      store.settle();
      rotHistoryIn(folder);

      Throwable ofCheckpoint = catchThrowable(() -> store.checkpoint(1).join());
      machine.submit(40, CounterMachine.command("add", "x"), 0);
      Throwable ofNextUse =
          catchThrowable(() -> store.apply(Objects.requireNonNull(machine.drain(0).batch())));

      assertThat(List.of(ofCheckpoint, ofNextUse))
          .allMatch(StorageFault::isRot)
          .noneMatch(StorageFault::isDamage);
    }
  }

  private static void rotHistoryIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      Path file = files.filter(it -> it.toString().endsWith(".records")).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[0] ^= 1;
      Files.write(file, bytes);
    }
  }
}
