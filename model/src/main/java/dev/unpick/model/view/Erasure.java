package dev.unpick.model.view;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.Enums;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An order to erase some keys, and how far it has got. It never shows the keys.
 *
 * @param keys how many it names, in each of the places
 * @param rows how many it has deleted
 * @param rowless how many times a key had no row in a place
 * @param waitingFor the partitions that have yet to delete their rows, or do not answer
 * @param goneMicros when the last byte has left every node and the backup
 * @param heldBy what keeps history from expiring, and so moves that date, if anything does
 * @param refused why an attached database has kept some of the rows
 * @param unreached where copies may be that Unpick does not delete
 * @param dropped the corrections that it has dropped. Only the answer to the order has them
 */
public record Erasure(
    long id,
    long orderedMicros,
    String principal,
    String reason,
    List<String> places,
    int keys,
    State state,
    long rows,
    int rowless,
    List<String> waitingFor,
    long goneMicros,
    @Nullable String heldBy,
    List<String> refused,
    List<String> unreached,
    List<DroppedCorrection> dropped) {

  public Erasure dropping(List<DroppedCorrection> corrections) {
    return new Erasure(
        id,
        orderedMicros,
        principal,
        reason,
        places,
        keys,
        state,
        rows,
        rowless,
        waitingFor,
        goneMicros,
        heldBy,
        refused,
        unreached,
        corrections);
  }

  /** Only a resume or a restore takes it back, until the order has been repeated. */
  public enum State {
    ERASING,
    /** The rows are deleted, and their history is hidden until it expires. */
    ERASED,
    GONE;

    @JsonValue
    @Override
    public String toString() {
      return Enums.word(this);
    }
  }
}
