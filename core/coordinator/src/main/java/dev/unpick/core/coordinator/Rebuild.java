package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.books.EarlyOrder;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;

/** How far the coordinator has got with its books after its last resume. It is not among them. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Rebuild {
  enum Stage {
    /** {@link Rebuilding} leads. */
    FETCHING,
    /** The {@link Coordinator} has yet to take over from that. */
    APPLIED,
    OVER
  }

  /** That of the resume, or 0. */
  long lineage;

  Stage stage = Stage.OVER;

  /**
   * That of the last restore before the resume. Earlier pages are of a history that was given up on
   * purpose.
   */
  long leastLineage;

  /** Whether an operator has chosen this history over another, whose pages are then not wanted. */
  boolean isChosen;

  /** The lineage and the place of the latest whole page that any partition has had. */
  long latestLineage;

  long latestPlace;

  /** Whether the chain of pages has led to that one. */
  boolean isWhole;

  /** In the sequence in which they came. */
  List<EarlyOrder> orders = new ArrayList<>();

  static Register<Rebuild> in(Staging staging) {
    return staging.register(
        Spaces.CONTROL, Tables.Control.REBUILDING, Codec.json(Rebuild.class), new Rebuild());
  }

  Rebuild over() {
    var next = new Rebuild();
    next.lineage = lineage;
    return next;
  }

  boolean knowsLaterThan(long otherLineage, long place) {
    return latestLineage > otherLineage || (latestLineage == otherLineage && latestPlace > place);
  }
}
