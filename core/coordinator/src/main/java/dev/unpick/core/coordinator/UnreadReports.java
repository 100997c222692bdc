package dev.unpick.core.coordinator;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Frame;
import dev.unpick.model.codec.Decoder;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reports that have arrived since the last step, still encoded. A newer one replaces an older
 * one of the same leader, as if that had been lost. So a coordinator that is late has no more to
 * read than one report for each partition.
 */
final class UnreadReports {
  interface Reader {
    void read(int partition, Frame.Control report, long now);

    void read(int partition, Frame.Unchanged word, long now);
  }

  private static final class Unread {
    final Version version;
    final Frame.Control report;

    /** The last word since. */
    Frame.@Nullable Unchanged word;

    Unread(Version version, Frame.Control report) {
      this.version = version;
      this.report = report;
    }
  }

  private final Reader reader;
  private final Map<Integer, Unread> byPartition = new LinkedHashMap<>();

  UnreadReports(Reader reader) {
    this.reader = reader;
  }

  void add(int partition, Frame.Control report, long now) {
    Version version = ControlCodec.VERSION.reader().apply(new Decoder(report.bytes()));
    Unread last = byPartition.get(partition);
    if (last != null && last.version.tenure() != version.tenure()) {
      read(partition, now);
    }
    if (last == null || version.replaces(last.version)) {
      byPartition.put(partition, new Unread(version, report));
    }
  }

  void add(int partition, Frame.Unchanged word, long now) {
    Unread last = byPartition.get(partition);
    if (last != null && last.version.equals(word.last())) {
      last.word = word;
    } else {
      read(partition, now);
      reader.read(partition, word, now);
    }
  }

  void read(int partition, long now) {
    Unread unread = byPartition.remove(partition);
    if (unread != null) {
      read(partition, unread, now);
    }
  }

  void readAll(long now) {
    if (!byPartition.isEmpty()) {
      byPartition.forEach((partition, unread) -> read(partition, unread, now));
      byPartition.clear();
    }
  }

  private void read(int partition, Unread unread, long now) {
    reader.read(partition, unread.report, now);
    if (unread.word != null) {
      reader.read(partition, unread.word, now);
    }
  }
}
