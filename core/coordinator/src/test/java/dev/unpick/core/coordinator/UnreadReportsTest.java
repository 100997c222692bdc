package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Frame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UnreadReportsTest implements UnreadReports.Reader {
  private final UnreadReports unread = new UnreadReports(this);
  private final List<String> read = new ArrayList<>();

  @Test
  void onlyTheNewestOfEachPartitionIsRead_inWhateverOrderTheyCame() {
    List.of(1, 3, 2).forEach(count -> unread.add(1, report(7, count), 0));
    unread.add(2, report(8, 1), 0);
    unread.add(1, new Frame.Unchanged(new Version(7, 3), 10, 0), 0);
    unread.add(1, new Frame.Unchanged(new Version(7, 3), 20, 0), 0);

    unread.readAll(0);
    unread.readAll(0);

    assertThat(read).containsExactly("1: 7/3", "1: unchanged at 20", "2: 8/1");
  }

  /** Only their stamps, which were checked in the order of arrival, say which is the later. */
  @Test
  void twoLeadersReportsAreReadInTheOrderOfArrival() {
    unread.add(1, report(9, 5), 0);
    unread.add(1, report(7, 1), 0);

    unread.readAll(0);

    assertThat(read).containsExactly("1: 9/5", "1: 7/1");
  }

  private static Frame.Control report(long tenure, long count) {
    return new Frame.Control(ControlCodec.VERSION.encode(new Version(tenure, count)), new byte[0]);
  }

  @Override
  public void read(int partition, Frame.Control report, long now) {
    Version version = ControlCodec.VERSION.decode(report.bytes());
    read.add(partition + ": " + version.tenure() + "/" + version.count());
  }

  @Override
  public void read(int partition, Frame.Unchanged word, long now) {
    read.add(partition + ": unchanged at " + word.clock());
  }
}
