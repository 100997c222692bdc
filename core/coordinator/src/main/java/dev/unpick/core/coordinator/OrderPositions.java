package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Map;
import java.util.TreeMap;

/**
 * Places an order in each partition's own history, without comparing clocks. What the partitions
 * report is stored now and then, so that a new leader knows how far one that is down had got.
 */
final class OrderPositions {
  private static final long SAVE_MICROS = 5_000_000;

  private final Reports reports;
  private final Register<Map<Integer, Long>> stored;
  private final Map<Integer, Long> reported;
  private long savedAt;
  private long notedAt;

  OrderPositions(Staging staging, Reports reports, long now) {
    this.reports = reports;
    stored =
        staging.register(
            Spaces.CONTROL,
            Tables.Control.ORDER_POSITIONS,
            new Codec<>(
                (out, clocks) -> out.map(clocks, Encoder::count, Encoder::number),
                in -> in.map(Decoder::count, Decoder::number)),
            Map.of());
    reported = new TreeMap<>(stored.get());
    savedAt = now;
  }

  void tick(long now) {
    if (Math.abs(now - notedAt) >= Reports.SILENT_MICROS / 2) {
      note(now);
    }
  }

  private void note(long now) {
    notedAt = now;
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      // One that an earlier leader stored may be weeks old.
      if (report != null && !reports.isSilent(partition, now)) {
        reported.put(partition, report.clock());
      }
    }
    if (Math.abs(now - savedAt) >= SAVE_MICROS && !reported.equals(stored.get())) {
      savedAt = now;
      stored.set(new TreeMap<>(reported));
    }
  }

  /** That of an order which is given now, and which some partitions have answered. */
  Ruling.Moment of(Map<Integer, Long> answers, long now) {
    note(now);
    var prior = new TreeMap<>(reported);
    prior.keySet().removeAll(answers.keySet());
    return new Ruling.Moment(
        answers.isEmpty() ? null : new TreeMap<>(answers),
        prior.isEmpty() ? null : prior,
        answers.keySet().containsAll(reports.partitions()) ? null : 0L);
  }
}
