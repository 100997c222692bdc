package dev.unpick.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.replay.Uses;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.store.MemoryStore;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UsedCellsTest {
  private static final RowRef ROW = new RowRef(0, "a");

  private final Staging staging = new Staging(new MemoryStore(), 1, 1024);
  private final UsedCells overtaker = new UsedCells(staging, 1);
  private final UsedCells ahead = new UsedCells(staging, 2);

  @Test
  void wideRowsLeaveRoomToTellOtherCellsApart() {
    for (int row = 0; row < 54_000; row++) {
      ahead.add(new Uses().cells(Uses.Way.READ, new RowRef(1, "line" + row), Cells.below(41)));
    }
    overtaker.add(new Uses().cells(Uses.Way.SET, ROW, Cells.below(2)));

    assertThat(overtaker.meets(ahead)).isFalse();
  }

  @Test
  void aJobKeepsOneEntryForAWideRow() {
    var entries = new ArrayList<Long>();
    new Uses()
        .cells(Uses.Way.READ, ROW, Cells.below(41))
        .forEach(Uses.Way.READ, (_, cells) -> entries.add(cells));

    assertThat(entries).containsExactly(Cells.below(41));
  }

  @ParameterizedTest
  @CsvSource({
    "0x1, 0xfff, true",
    "0xfff, 0x1, true",
    "0x4, 0xffe, true",
    "0xffe, 0x4, true",
    "0xffe, 0xffe, true",
    "0x6, 0x4, true",
    "0x3, 0x4, false"
  })
  void aSharedCellIsFoundHoweverWideEitherUseIs(long read, long set, boolean meets) {
    ahead.add(new Uses().cells(Uses.Way.READ, ROW, read));
    overtaker.add(new Uses().cells(Uses.Way.SET, ROW, set));

    assertThat(overtaker.meets(ahead)).isEqualTo(meets);
  }
}
