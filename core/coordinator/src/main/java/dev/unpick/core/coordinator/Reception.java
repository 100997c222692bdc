package dev.unpick.core.coordinator;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;

/** Decodes a partition's report, has it checked, and hands its parts to those who keep them. */
record Reception(
    Reports reports,
    ReportValidator validator,
    RepairStore repairStore,
    Erasures erasures,
    Outputs post)
    implements UnreadReports.Reader {
  @Override
  public void read(int partition, Frame.Control control, long now) {
    Report report = ControlCodec.REPORT.decode(control.bytes());
    Lineage.Footing footing = Lineage.Footing.CODEC.decode(control.lineage());
    if (validator.admit(partition, report, footing, now)) {
      Report last = reports.of(partition);
      reports.take(partition, report, now);
      if (report.equals(reports.of(partition))) {
        erasures.hear(partition, footing);
        repairStore.moves().take(partition, last, report);
        repairStore.questions().take(partition, report.questions(), now);
      }
    }
  }

  @Override
  public void read(int partition, Frame.Unchanged word, long now) {
    if (!reports.take(partition, word, now)) {
      post.send(partition, new Frame.Ping());
    }
  }
}
