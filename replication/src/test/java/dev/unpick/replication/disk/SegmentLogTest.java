package dev.unpick.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.replication.Await;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LaterFormatException;
import dev.unpick.testsupport.Descriptors;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
  private static final int RECORD_BYTES = 8 + 4;
  private static final Path OWN_COUNTERS = Path.of("/proc/thread-self/io");

  @TempDir Path folder;

  @Test
  void itAgreesWithAMapThroughRandomChangesAndReopenings() throws IOException {
    var random = new Random(1);
    var expected = new TreeMap<Long, String>();
    long next = 1;
    SegmentLog log = open(200);
    for (int step = 0; step < 400; step++) {
      long first = expected.isEmpty() ? next : expected.firstKey();
      switch (random.nextInt(12)) {
        case 0 -> {
          next = random.nextLong(first, next + 1);
          expected.tailMap(next).clear();
          log.dropAfter(next - 1);
        }
        case 1 -> {
          long kept = random.nextLong(first, next + 3);
          expected.headMap(kept).clear();
          next = Math.max(next, kept);
          log.dropBefore(kept);
        }
        case 2 -> {
          log.close();
          log = open(200);
        }
        default -> {
          String text = step + "x".repeat(random.nextInt(80));
          expected.put(next++, text);
          log.append(List.of(text.getBytes(UTF_8)));
        }
      }
      assertThat(log.lastIndex()).as("step %d", step).isEqualTo(next - 1);
      assertThat(log.read(next)).isNull();
      for (var entry : expected.entrySet()) {
        assertThat(log.read(entry.getKey())).asString(UTF_8).isEqualTo(entry.getValue());
      }
    }
    log.close();
  }

  /** A node reads all of its logs before it can vote. */
  @Test
  void openingReadsManyRecordsWithEachSystemCall() throws IOException {
    assumeTrue(Files.isReadable(OWN_COUNTERS));
    try (SegmentLog log = open(1 << 20)) {
      log.append(Collections.nCopies(10_000, new byte[] {1, 2, 3, 4}));
    }
    long before = ownReads();

    try (SegmentLog log = open(1 << 20)) {
      assertThat(ownReads() - before).isLessThan(1000);
      assertThat(log.lastIndex()).isEqualTo(10_000);
    }
  }

  private static long ownReads() throws IOException {
    return Files.readAllLines(OWN_COUNTERS).stream()
        .filter(line -> line.startsWith("syscr: "))
        .mapToLong(line -> Long.parseLong(line.substring("syscr: ".length())))
        .sum();
  }

  @Test
  void largeAndSmallRecordsCanShareAnAppend() throws IOException {
    var random = new Random(1);
    var records = new ArrayList<byte[]>();
    for (int length : new int[] {3 << 20, 5, 7, (1 << 20) + 1, 2 << 20, 9}) {
      records.add(new byte[length]);
      random.nextBytes(records.getLast());
    }
    try (SegmentLog log = open(8 << 20)) {
      log.append(records);
    }

    try (SegmentLog log = open(8 << 20)) {
      for (int index = 0; index < records.size(); index++) {
        assertThat(log.read(index + 1)).isEqualTo(records.get(index));
      }
    }
  }

  @Test
  void aRecordAfterATornOneNeverComesBack() throws IOException {
    write(1000, "aaaa", "bbbb", "cccc");
    flipByte(1, RECORD_BYTES + 9);
    write(1000, "BBBB");

    List<String> found = new ArrayList<>();
    new SegmentLog(folder, 1000, bytes -> found.add(new String(bytes, UTF_8))).close();
    assertThat(found).containsExactly("aaaa", "BBBB");
  }

  @Test
  void damageInAnOlderSegmentMakesTheLogStartAfterIt() throws IOException {
    write(2 * RECORD_BYTES, "aaaa", "bbbb", "cccc", "dddd", "eeee");
    flipByte(3, 9);
    try (SegmentLog log = open(1000)) {
      assertThat(List.of(log.firstIndex(), log.lastIndex())).containsExactly(5L, 5L);
      assertThat(log.read(1)).isNull();
    }
  }

  @Test
  void damageAfterOpeningIsReportedOnReading() throws IOException {
    write(1000, "aaaa");
    try (SegmentLog log = open(1000)) {
      flipByte(1, 9);
      assertThatThrownBy(() -> log.read(1)).isInstanceOf(CorruptionException.class);
    }
  }

  @Test
  void aNewerFormatIsRefusedAndNotTakenForDamage() throws IOException {
    Files.createFile(folder.resolve("00000000000000000001.log2"));
    assertThatThrownBy(() -> open(1000))
        .isExactlyInstanceOf(LaterFormatException.class)
        .hasMessageContaining("format");
  }

  @Test
  void aSegmentThatWasNamedInAnotherLocalesDigitsOpens() throws IOException {
    write(RECORD_BYTES, "aaaa", "bbbb");
    Files.move(Segment.pathOf(folder, 1), folder.resolve("۰".repeat(19) + "۱.log1"));
    try (SegmentLog log = open(1000)) {
      assertThat(log.read(1)).asString(UTF_8).isEqualTo("aaaa");
      assertThat(log.read(2)).asString(UTF_8).isEqualTo("bbbb");
    }
  }

  @Test
  void aLogOfSmallRecordsMovesOnToAFileThatIsAlreadyFullOfZeros() throws IOException {
    int segmentBytes = 1 << 20;
    byte[] record = "x".repeat(20_000).getBytes(UTF_8);
    long count = 0;
    try (SegmentLog log = open(segmentBytes)) {
      for (; count < 20; count++) {
        log.append(List.of(record));
      }
      Await.until(
          "the spare is written",
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(it -> it.getName().equals("log-zeros")));
      for (; !Files.exists(Segment.pathOf(folder, Math.max(2, count))); count++) {
        log.append(List.of(record));
      }
      assertThat(Segment.pathOf(folder, count)).hasSize(segmentBytes);
    }
    try (SegmentLog log = open(segmentBytes)) {
      assertThat(log.firstIndex()).isEqualTo(1);
      assertThat(log.lastIndex()).isEqualTo(count);
      assertThat(log.read(count)).isEqualTo(record);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyTheLastSegmentKeepsItsFileOpen() throws IOException {
    write(RECORD_BYTES, Collections.nCopies(20, "text").toArray(String[]::new));
    try (SegmentLog log = open(RECORD_BYTES)) {
      for (int more = 0; more < 20; more++) {
        log.append(List.of("text".getBytes(UTF_8)));
      }
      for (long index = 1; index <= 40; index++) {
        assertThat(log.read(index)).asString().isEqualTo("text");
      }

      assertThat(Descriptors.under(folder)).filteredOn(it -> it.endsWith(".log1")).hasSize(2);
    }
  }

  private SegmentLog open(long segmentBytes) throws IOException {
    return new SegmentLog(folder, segmentBytes, _ -> {});
  }

  private void write(long segmentBytes, String... texts) throws IOException {
    try (SegmentLog log = open(segmentBytes)) {
      for (String text : texts) {
        log.append(List.of(text.getBytes(UTF_8)));
      }
    }
  }

  private void flipByte(long segment, long offset) throws IOException {
    try (var file =
        new RandomAccessFile(folder.resolve("%020d.log1".formatted(segment)).toFile(), "rw")) {
      file.seek(offset);
      int old = file.read();
      file.seek(offset);
      file.write(old ^ 1);
    }
  }
}
