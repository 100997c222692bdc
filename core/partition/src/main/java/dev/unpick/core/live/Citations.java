package dev.unpick.core.live;

import dev.unpick.core.exec.Independence;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a request's receipts into the reads that its action depends on. */
final class Citations {
  private final Parts parts;
  private final Lookups lookups;

  Citations(Parts parts, Lookups lookups) {
    this.parts = parts;
    this.lookups = lookups;
  }

  /** The citations, or null if a receipt is no longer right. They hold unless the reader waits. */
  @Nullable List<Reads.Remote> check(List<Receipt> receipts, Run run, Lookups.Reader reader) {
    var citations = new LinkedHashSet<Reads.Remote>();
    for (Receipt receipt : receipts) {
      if (receipt.isOvertaken()) {
        continue;
      }
      long mask = dependedOn(receipt, run);
      Reads.Remote citation = receipt.citation().with(mask, receipt.values().only(mask));
      if (citations.add(citation) && !lookups.isCovered(receipt)) {
        Frame.Fetched source = reader.get(addressOf(citation));
        if (source == null) {
          reader.fetch(addressOf(citation));
        } else if (!source.values().only(mask).equals(citation.values())) {
          return null;
        }
      }
    }
    return List.copyOf(citations);
  }

  static Lookups.Address addressOf(Reads.Remote read) {
    return read.cited()
        ? new Lookups.Address(read.partition(), read.row(), read.mask(), read.point().clock())
        : Lookups.Address.current(read.partition(), read.row());
  }

  /** The receipt's cells, less those that are declared independent of all that the run did. */
  private long dependedOn(Receipt receipt, Run run) {
    Catalog release = Objects.requireNonNullElse(parts.code().active(), parts.catalog());
    return receipt.mask() & ~new Independence(release, parts.id()).waived(receipt.citation(), run);
  }
}
