package dev.unpick.core.outbox;

import dev.unpick.model.history.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A correction that was confirmed. It may turn out to have failed, in any order with others.
 *
 * @param message the key of the message that it corrects
 * @param key its own
 * @param after null if it withdraws the message
 */
record ConfirmedCorrection(
    String message, String key, Run.Effect before, Run.@Nullable Effect after, boolean failed) {
  /** The key of a listing's correction. An earlier release's goes by its repair. */
  static String keyOf(Entry.Listing listing) {
    String key = listing.compensation();
    return key.equals(EarlierCorrections.UNRECORDED) ? key + listing.repair() : key;
  }

  static List<ConfirmedCorrection> about(List<ConfirmedCorrection> all, String message) {
    return all.stream().filter(it -> it.message.equals(message)).toList();
  }

  ConfirmedCorrection failedIf(String failedKey) {
    return new ConfirmedCorrection(message, key, before, after, failed || key.equals(failedKey));
  }

  /** What a message's recipient believes after some corrections, or else if none is about it. */
  static Run.@Nullable Effect belief(
      List<ConfirmedCorrection> all, String message, Run.@Nullable Effect otherwise) {
    List<ConfirmedCorrection> own = about(all, message);
    for (ConfirmedCorrection told : own.reversed()) {
      if (!told.failed) {
        return told.after;
      }
    }
    return own.isEmpty() ? otherwise : own.getFirst().before;
  }
}
