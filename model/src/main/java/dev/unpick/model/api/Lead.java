package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;

/** Where a search for what hangs on a {@link Source} goes on, perhaps in another partition. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Lead {
  int partition();

  Source source();

  /**
   * An action that awaits a decision, or an outside effect that is not right yet.
   *
   * @param left whether a person has said that the effect stays as it is
   * @param callsOnly whether the search is in the rest of its request, where no write is followed
   */
  record Source(String id, boolean left, boolean callsOnly) {
    @JsonIgnore
    public boolean isAction() {
      return !id.contains(":");
    }

    public Source throughCalls() {
      return new Source(id, left, true);
    }
  }

  /** A call that an action sent live. */
  record LiveCall(int partition, Source source, Position parent, int index) implements Lead {}

  /** A call that only a replay makes, by its {@link Position#name}. */
  record ReplayedCall(int partition, Source source, Position name) implements Lead {}

  /** The action that called a handler. */
  record Parent(int partition, Source source, Position position, String service, String handler)
      implements Lead {}

  /** The look-ups of some cells of a partition's row, between two read points. */
  record LookUps(
      int partition,
      Source source,
      int owner,
      RowRef row,
      long cells,
      Position from,
      Position until)
      implements Lead {}
}
