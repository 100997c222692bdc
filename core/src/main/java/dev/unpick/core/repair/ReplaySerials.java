package dev.unpick.core.repair;

import dev.unpick.core.history.Listings;
import dev.unpick.core.history.Serials;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.SerialGrant;
import dev.unpick.core.state.Register;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.Objects;

/**
 * Grants serial numbers to replays. Those that a plan only previewed are drawn again once it is
 * applied.
 */
final class ReplaySerials {
  private final Serials serials;
  private final Serials.Preview preview;
  private final Register<Boolean> applying;

  ReplaySerials(Parts parts, int space, Register<Boolean> applying) {
    this.applying = applying;
    serials = parts.serials();
    preview = serials.new Preview(parts.staging(), space);
  }

  SerialGrant grant(Finding.NeedsSerial need) {
    Action action = need.action();
    long number =
        switch (need.kind()) {
          case PEEKED -> serials.peek(need.sequence(), 0);
          case PREVIEWED ->
              Objects.requireNonNullElseGet(
                  serials.known(action, need.sequence(), need.name()),
                  () -> preview.number(action, need.sequence(), need.name()));
          case ISSUED -> serials.forReplay(action, need.sequence(), need.name());
        };
    return new SerialGrant(new Run.Serial(need.sequence(), need.name(), number), need.kind());
  }

  /**
   * Whether a draft is from a job that began before the plan was applied, and previews a number.
   */
  boolean isOutdated(Finding.Drafted draft) {
    return applying.get() && (draft.listing() & Listings.PREVIEWS) != 0;
  }
}
