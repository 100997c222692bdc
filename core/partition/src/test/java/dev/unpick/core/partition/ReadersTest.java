package dev.unpick.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadersTest {
  private static final RowRef TARIFF = new RowRef(0, "zone-1");

  private final Store store = new MemoryStore();

  @Test
  void thousandsOfReadersOfARowAreKeptExactly_inUnderAByteEach() {
    List<Integer> all = IntStream.rangeClosed(1, 2000).boxed().toList();
    List<Integer> even = all.stream().filter(partition -> partition % 2 == 0).toList();
    var staging = new Staging(store, 1, 16);
    var first = new Readers(staging, new Clock(staging));
    all.forEach(partition -> first.add(TARIFF, Cells.bit(1), partition));
    even.forEach(partition -> first.add(TARIFF, Cells.bit(2), partition));
    assertThat(store.apply(Objects.requireNonNull(staging.seal()))).isTrue();

    var reopened = new Staging(store, 2, 16);
    var readers = new Readers(reopened, new Clock(reopened));
    even.forEach(partition -> readers.add(TARIFF, Cells.bit(1) | Cells.bit(2), partition));

    assertThat(reopened.hasChanges()).isFalse();
    assertThat(readers.toTell(TARIFF, 1).stream().sorted()).isEqualTo(all);
    assertThat(readers.toTell(TARIFF, 2).stream().sorted()).isEqualTo(even);
    assertThat(readers.of(TARIFF, Cells.bit(2) | Cells.bit(3)).stream().sorted()).isEqualTo(even);
    assertThat(readers.toTell(TARIFF, 3)).isEmpty();
    assertThat(store.get(Spaces.READERS, Keys.of(TARIFF))).hasSizeLessThan(all.size());
  }
}
