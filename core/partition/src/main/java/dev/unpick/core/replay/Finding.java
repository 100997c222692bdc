package dev.unpick.core.replay;

import dev.unpick.core.history.Listings;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.List;

/** Something that a job has found, for the partition's thread to act on. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Finding {
  /**
   * An action has another draft, with new terms, outside effects or a previewed serial number.
   *
   * @param listing its {@link Listings} mask, or 0 if it is no longer listed
   * @param postings the terms that its first run did not have, each followed by its mask
   * @param lookedUp the remote reads of a run with such terms
   * @param published its outside effects as they stand
   * @param drafted those of its draft
   */
  record Drafted(
      Action action,
      long listing,
      long[] postings,
      List<Reads.Remote> lookedUp,
      List<Run.Effect> published,
      List<Run.Effect> drafted,
      boolean hadEffects)
      implements Finding {}

  /** A plan would move a counter in this way. */
  record WouldMove(long epoch, MovedCounter counter) implements Finding {}

  /** An action makes a call differently, newly, or no more. */
  record Amended(Action parent, Call call, boolean withdrawn) implements Finding {}

  /** For the readers of its table. If it has no end, the job saw no later set. */
  record Changed(Message.Notice notice) implements Finding {}

  /** A request has another answer, with this hash. */
  record Answered(Position position, Value hash) implements Finding {}

  /** A replay has written a longer text than any before it. */
  record WroteText(int chars) implements Finding {}

  record Send(int to, Message message) implements Finding {}

  /** The replay of an action waits for numbers that its first run did not take, and has guessed. */
  record NeedsSerials(Action action, List<Run.Serial> guesses, SerialGrant.Kind kind)
      implements Finding {}
}
