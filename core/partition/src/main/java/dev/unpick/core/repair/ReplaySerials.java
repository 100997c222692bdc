package dev.unpick.core.repair;

import dev.unpick.core.history.Listings;
import dev.unpick.core.history.Serials;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.SerialGrant;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Grants serial numbers to replays. Those that a plan only previewed are drawn again once it is
 * applied.
 */
final class ReplaySerials {
  private final Serials serials;
  private final Serials.Preview preview;
  private final Register<AttemptPhase> phase;

  ReplaySerials(Serials serials, Staging staging, int space, Register<AttemptPhase> phase) {
    this.phase = phase;
    this.serials = serials;
    preview = serials.new Preview(staging, space);
  }

  /** It has fewer than are needed if the open batch has to commit first. */
  List<SerialGrant> grant(Finding.NeedsSerials need) {
    return need.guesses().stream()
        .map(guess -> grant(need.action(), guess.sequence(), guess.name(), need.kind()))
        .filter(Objects::nonNull)
        .toList();
  }

  private @Nullable SerialGrant grant(
      Action action, String sequence, String name, SerialGrant.Kind kind) {
    Long number =
        switch (kind) {
          case PEEKED -> serials.peek(sequence, 0);
          case PREVIEWED ->
              Objects.requireNonNullElseGet(
                  serials.known(action, sequence, name),
                  () -> preview.number(action, sequence, name));
          case ISSUED -> serials.forReplay(action, sequence, name);
        };
    return number == null ? null : new SerialGrant(new Run.Serial(sequence, name, number), kind);
  }

  /**
   * Whether a draft is from a job that began before the plan was applied, and previews a number.
   */
  boolean isOutdated(Finding.Drafted draft) {
    return phase.get().publishes() && (draft.listing() & Listings.PREVIEWS) != 0;
  }
}
