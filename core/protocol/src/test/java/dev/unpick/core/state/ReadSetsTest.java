package dev.unpick.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.MemoryStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadSetsTest {
  private final MemoryStore store = new MemoryStore();
  private Staging staging = new Staging(store, 1, 64);
  private ReadSets sets = new ReadSets(staging);
  private long now;

  @Test
  void allOfEqualReadsReachANewLeader() {
    List<Read> reads = List.of(read("t", "tea"), read("t", "tea"), read("t", "tea"));
    read("t2", "jam");

    store.apply(requireNonNull(staging.seal()));
    staging = new Staging(store, 2, 64);
    sets = new ReadSets(staging);

    assertThat(list("t")).containsExactlyInAnyOrderElementsOf(reads);
  }

  @Test
  void tooManyReadsLeaveAGap_whichGoesOnlyOnceItIsMarked() {
    List<Read> reads =
        IntStream.rangeClosed(0, ReadSets.MAX_READS)
            .mapToObj(row -> read("t", "row" + row))
            .toList();
    sets.submit(new ReadSetCommand.DropStale("t", Set.of(Read.GAP.source()), Cells.ALL), now);
    assertThat(list("t")).contains(Read.GAP);

    sets.submit(new ReadSetCommand.MarkStale("t", List.of(Read.GAP.id())), now);
    sets.submit(new ReadSetCommand.DropStale("t", Set.of(Read.GAP.source()), Cells.ALL), now);

    assertThat(Set.copyOf(list("t")))
        .isEqualTo(Set.copyOf(reads.subList(ReadSets.MAX_READS / 2 + 1, reads.size())));
  }

  @Test
  void anIdleTaskShrinksToAGapAfterADay_andEndsAfterAMonth() {
    Read read = read("idle", "tea");
    read("second", "tea");
    assertThat(list("idle")).containsExactly(read);

    now += TimeUnit.DAYS.toMicros(2);
    read("third", "tea");
    assertThat(list("idle")).containsExactly(Read.GAP);

    now += TimeUnit.DAYS.toMicros(30);
    read("fourth", "tea");
    assertThat(list("idle")).isEmpty();
  }

  @Test
  void aRestoreLeavesOneGapInEveryTask_alsoInOneThatItHasLostWhole() {
    Read kept = read("known", "tea");
    long restored = ++now;

    now += TimeUnit.DAYS.toMicros(29);
    for (String task : List.of("known", "lost")) {
      sets.submit(new ReadSetCommand.ListReads(task), restored, now);
      assertThat(list(task)).contains(Read.GAP);
      sets.submit(new ReadSetCommand.MarkStale(task, List.of(Read.GAP.id())), restored, now);
      sets.submit(
          new ReadSetCommand.DropStale(task, Set.of(Read.GAP.source()), Cells.ALL), restored, now);
      sets.submit(new ReadSetCommand.ListReads(task), restored, now);
    }

    assertThat(list("known")).containsExactly(kept);
    assertThat(list("lost")).isEmpty();
  }

  private Read read(String task, String key) {
    var read =
        new Read(
            new Receipt(1, new RowRef(0, key), ++now, Cells.EXISTENCE, Cells.EMPTY, 0, false),
            now,
            0);
    sets.submit(new ReadSetCommand.AddRead(task, read, List.of()), now);
    return read;
  }

  private List<Read> list(String task) {
    return ((Reply.ReadSet) sets.submit(new ReadSetCommand.ListReads(task), now)).reads();
  }
}
