package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.unpick.model.store.MemoryStore;
import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.values.RocksTables;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
  private static final int BATCHES = 25;
  private static final int FLIPS = Integer.getInteger("flips", 12);

  private final RandomWork work = new RandomWork(1);
  private final MemoryStore reference = work.reference(BATCHES);

  @TempDir Path folder;
  private Checkpoint checkpoint;

  @BeforeEach
  void writeAStore() {
    try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
      work.play(store, BATCHES);
      store.settle();
      checkpoint = store.checkpoint(BATCHES).join();
    }
  }

  @Test
  void aScrubFindsAFlippedBitInAnyFileWithinOneRound() throws IOException {
    var sound = new Scrub(() -> checkpoint);
    IntStream.range(0, 20).forEach(_ -> sound.advance(0.1));
    for (Path file : nonEmptyFiles()) {
      byte[] intact = Files.readAllBytes(file);
      byte[] damaged = intact.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      var scrub = new Scrub(() -> checkpoint);
      assertThatThrownBy(() -> IntStream.range(0, 11).forEach(_ -> scrub.advance(0.1)))
          .isInstanceOf(CorruptStoreException.class)
          .hasMessageContaining(Folders.name(file));
      Files.write(file, intact);
    }
  }

  /** Damage to bytes that no answer depends on may go unnoticed until they are verified. */
  @ParameterizedTest
  @ValueSource(strings = {".records", ".index", ".sst", "MANIFEST", "CURRENT", ".manifest"})
  void aFlippedBitIsReportedAndNeverChangesAnAnswer(String kind) throws IOException {
    var random = new SplittableRandom(2);
    List<Path> files =
        nonEmptyFiles().stream().filter(file -> Folders.name(file).contains(kind)).toList();
    int noticed = 0;
    for (int flip = 0; flip < FLIPS; flip++) {
      Path file = files.get(random.nextInt(files.size()));
      byte[] intact = Files.readAllBytes(file);
      byte[] damaged = intact.clone();
      // Every other flip hits the end, which is where each format keeps its structure.
      int fromEnd = random.nextInt(flip % 2 == 0 ? intact.length : Math.min(intact.length, 80));
      damaged[intact.length - 1 - fromEnd] ^= (byte) (1 << random.nextInt(8));
      Files.write(file, damaged);
      assertThatThrownBy(checkpoint::verify).isInstanceOf(CorruptStoreException.class);
      try {
        readEverything();
      } catch (CorruptStoreException _) {
        noticed++;
      }
      Files.write(file, intact);
    }
    assertThat(noticed).isPositive();
    readEverything();
  }

  @ParameterizedTest
  @ValueSource(strings = {".records", ".index", ".sst"})
  void noCheckpointVouchesForAFileThatRottedBeforeIt(String kind, @TempDir Path fresh)
      throws IOException {
    try (var store = DiskStore.open(fresh, RandomWork.SMALL)) {
      work.play(store, BATCHES);
      store.settle();
      for (Path file : awaitFinished(fresh, kind)) {
        try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
          int first = bytes.read();
          bytes.seek(0);
          bytes.write(first ^ 1);
        }
      }

      assertThatThrownBy(() -> store.checkpoint(BATCHES).join())
          .hasCauseInstanceOf(CorruptStoreException.class);
      assertThat(store.latestCheckpoint()).isNull();
    }
  }

  /** RocksDB writes its tables in the background, and settling does not wait for that. */
  private static List<Path> awaitFinished(Path store, String kind) throws IOException {
    long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (true) {
      try (Stream<Path> files = Files.walk(store)) {
        List<Path> finished =
            files
                .filter(file -> file.toString().endsWith(kind))
                .filter(
                    file ->
                        !kind.equals(".sst")
                            || catchThrowable(() -> RocksTables.verify(file)) == null)
                .toList();
        if (!finished.isEmpty()) {
          return finished;
        }
      }
      assertThat(deadline - System.nanoTime()).as("time left for a %s file", kind).isPositive();
    }
  }

  @Test
  void norForAManifestOfRocksDbThatEndsEarly(@TempDir Path fresh) throws IOException {
    try (var store = DiskStore.open(fresh, RandomWork.SMALL)) {
      Path manifest;
      try (Stream<Path> files = Files.walk(fresh)) {
        manifest =
            files
                .filter(file -> Folders.name(file).startsWith("MANIFEST"))
                .findFirst()
                .orElseThrow();
      }
      long record = Files.size(manifest);
      work.play(store, 1);
      store.checkpoint(1).join();
      try (var bytes = new RandomAccessFile(manifest.toFile(), "rw")) {
        // The high byte of that record's length.
        bytes.seek(record + 5);
        bytes.write(0x40);
      }

      assertThatThrownBy(() -> store.checkpoint(2).join())
          .hasCauseInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  void aTornOrMissingFileIsReportedOnOpening() throws IOException {
    for (Path file : nonEmptyFiles()) {
      byte[] intact = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(intact, intact.length / 2));
      assertOpeningFindsCorruption();
      Files.delete(file);
      assertOpeningFindsCorruption();
      Files.write(file, intact);
    }
    readEverything();
  }

  @Test
  void anIntactPageInTheWrongPlaceIsReported() throws IOException {
    Path run =
        nonEmptyFiles().stream()
            .filter(file -> file.toString().endsWith(".index"))
            .findFirst()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(run);
    System.arraycopy(bytes, 512, bytes, 0, 512);
    Files.write(run, bytes);
    assertThatThrownBy(this::readEverything).isInstanceOf(CorruptStoreException.class);
  }

  /** A power cut may leave anything in files that were never synced. */
  @Test
  void whatFollowedTheCheckpointIsNeverRead() throws IOException {
    Path unfinished = Files.createDirectory(folder.resolve("unfinished.scratch"));
    Files.writeString(unfinished.resolve("torn.manifest"), "torn");
    Files.createDirectory(folder.resolve("checkpoint-000000000000"));
    readEverything();
    assertThat(unfinished).doesNotExist();
  }

  @Test
  void installingACheckpointRebuildsACorruptStore(@TempDir Path elsewhere) throws IOException {
    Checkpoint copy = checkpoint.linkInto(elsewhere);
    Files.delete(nonEmptyFiles().getFirst());
    assertOpeningFindsCorruption();
    DiskStore.install(copy, folder);
    readEverything();
  }

  private void assertOpeningFindsCorruption() {
    assertThatThrownBy(() -> DiskStore.open(folder, RandomWork.SMALL))
        .isInstanceOf(CorruptStoreException.class);
  }

  private List<Path> nonEmptyFiles() {
    return checkpoint.files().stream()
        .filter(file -> file.bytes() > 0)
        .map(file -> checkpoint.directory().resolve(file.name()))
        .toList();
  }

  private void readEverything() {
    try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
      work.assertSameThroughout(store, reference);
    }
  }
}
