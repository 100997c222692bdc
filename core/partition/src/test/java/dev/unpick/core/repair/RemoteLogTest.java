package dev.unpick.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.replay.RemoteValues.Assignment;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RemoteLogTest {
  private static final int SPACE = Spaces.ofEpoch(1);

  private final MemoryStore store = new MemoryStore();
  private final Queue<Sealed> uncommitted = new ArrayDeque<>();
  private List<Assignment> said = new ArrayList<>();
  private List<Assignment> committed = List.of();
  private long term;
  private Staging staging;
  private RemoteValues values;
  private RemoteLog log;

  private record Sealed(Batch batch, List<Assignment> said) {}

  RemoteLogTest() {
    elect();
  }

  @Test
  void theChangedCellsOfALargeRepairAreNotAllKeptInTheHeap() {
    var first = new WeakReference<>(log.assign(assignment(0, 10, 20, 7)));
    for (int row = 1; row < 200_000; row++) {
      log.assign(assignment(row, 10, 20, 7));
      if (row % 1000 == 0) {
        seal(5000);
        commit();
      }
    }
    System.gc();

    assertThat(first.get()).isNull();
    assertThat(valueAt(0, 10)).isEqualTo(Value.ofCount(7));
  }

  @Test
  void eachPointHasWhatWasLastSaidOfIt_throughSavesLateCommitsAndNewLeaders() {
    var random = new SplittableRandom(1);
    for (int step = 0; step < 5000; step++) {
      int from = random.nextInt(2000);
      switch (random.nextInt(10)) {
        case 0, 1 -> seal(random.nextInt(4));
        case 2, 3, 4 -> commit();
        case 5 -> elect();
        default ->
            said.add(
                log.assign(assignment(random.nextInt(6), from, from + random.nextInt(30), step))
                    .assignment());
      }
      for (int row = 0; row < 6; row++) {
        long clock = said.isEmpty() || random.nextBoolean() ? from : said.getLast().last().clock();
        assertThat(valueAt(row, clock)).isEqualTo(lastSaid(row, Position.after(clock)));
      }
    }
  }

  private @Nullable Value lastSaid(int row, Position point) {
    return said.reversed().stream()
        .filter(
            it ->
                it.row().equals(row(row))
                    && !point.isBefore(it.first())
                    && !it.last().isBefore(point))
        .findFirst()
        .map(Assignment::value)
        .orElse(null);
  }

  private @Nullable Value valueAt(int row, long clock) {
    return values.at(1, row(row), 1, Position.after(clock), null, Value::ofCount);
  }

  private static Assignment assignment(int row, long first, long last, long value) {
    return new Assignment(
        1, row(row), 1, Position.after(first), Position.after(last), Value.ofCount(value));
  }

  private static RowRef row(int number) {
    return new RowRef(0, Integer.toString(number));
  }

  private void seal(int mostAssignments) {
    log.flush(mostAssignments);
    Batch batch = staging.seal();
    if (batch != null) {
      uncommitted.add(new Sealed(batch, List.copyOf(said)));
    }
  }

  private void commit() {
    Sealed oldest = uncommitted.poll();
    if (oldest != null) {
      assertThat(store.apply(oldest.batch)).isTrue();
      staging.committed(oldest.batch.id());
      committed = oldest.said;
    }
  }

  private void elect() {
    uncommitted.clear();
    said = new ArrayList<>(committed);
    staging = new Staging(store, ++term, 16);
    values = new RemoteValues(store, SPACE);
    log = new RemoteLog(values, staging, SPACE, it -> it);
  }
}
