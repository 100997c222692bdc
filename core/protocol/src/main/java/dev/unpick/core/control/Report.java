package dev.unpick.core.control;

import dev.unpick.core.flow.Callees;
import dev.unpick.core.question.ListSize;
import dev.unpick.model.Position;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One consistent view of a partition's committed state.
 *
 * @param blockVersion of the list of blocked principals that it enforces
 * @param lastDone the last epoch that it knows to be done
 * @param released the last epoch whose corrections it lets leave
 * @param firstClock of its first action ever
 * @param pinClock history from here on is needed by a decision or a compensation, or may come to be
 * @param withheld the repairs whose effects wait here, and are left out of the counts
 * @param followUps verdicts on results, numbered from {@code firstFollowUp}
 * @param awaitingResults the repairs with a result here that is slow to come, but may come soon
 * @param fences how often the epoch that is being applied has fenced a key here
 * @param questions the sizes of its lists that the coordinator has not confirmed
 * @param callees what its handlers may call, until the coordinator has stored that
 * @param survey its answer to an outage
 * @param obstacles by epoch, why it cannot overtake
 * @param databaseLags whether its attached database has yet to enforce {@code blockVersion}
 * @param postpones no open repair has touched it, and its next leader may lack the latest news of
 *     them. That one still has every block, and knows which epochs are being applied
 * @param withoutSlips the epochs whose revocations mean the same here without their cuts
 * @param lacksRoom its repairs have stood still for some time, since its disks are low
 */
public record Report(
    Version version,
    long clock,
    long blockVersion,
    long lastDone,
    long released,
    long firstClock,
    long pinClock,
    long awaitedResults,
    long unanswered,
    long firstFollowUp,
    List<Ruling.Verdict> followUps,
    List<Progress> drafts,
    List<Long> withheld,
    long fences,
    List<Long> awaitingResults,
    List<ListSize> questions,
    ReviewStatus reviews,
    @Nullable Callees callees,
    Outage.@Nullable Survey survey,
    Map<Long, Overtaking.Obstacle> obstacles,
    boolean databaseLags,
    Map<Long, Claimed> claims,
    MovePage moves,
    boolean postpones,
    List<Long> withoutSlips,
    boolean lacksRoom) {

  /** It asks for nothing to leave. */
  public Report withoutClaims() {
    return with(version, clock, pinClock, Map.of(), MovePage.NONE);
  }

  /** The same at another time. */
  public Report at(long nextClock, long nextPinClock) {
    return with(version, nextClock, nextPinClock, claims, moves);
  }

  /** Whether only time has passed since an earlier one. */
  public boolean repeats(Report earlier) {
    return pinClock >= earlier.pinClock
        && earlier.equals(with(earlier.version, earlier.clock, earlier.pinClock, claims, moves));
  }

  private Report with(
      Version version, long clock, long pinClock, Map<Long, Claimed> claims, MovePage moves) {
    return new Report(
        version,
        clock,
        blockVersion,
        lastDone,
        released,
        firstClock,
        pinClock,
        awaitedResults,
        unanswered,
        firstFollowUp,
        followUps,
        drafts,
        withheld,
        fences,
        awaitingResults,
        questions,
        reviews,
        callees,
        survey,
        obstacles,
        databaseLags,
        claims,
        moves,
        postpones,
        withoutSlips,
        lacksRoom);
  }

  /**
   * Where one epoch stands.
   *
   * @param rulings how many of the repair's rulings it has queued; 0 before its brief
   * @param lowMark nothing below this changes here unless a message arrives; the end if it is idle
   * @param sent by peer
   * @param received by peer, the last packet taken from it
   * @param staging it has drafts to add to history before its keys switch
   * @param restsUnder its seal, if it has nothing left to draft
   * @param unplacedFrom the partitions whose replays have added calls that have no position yet,
   *     since the calls ahead of them have not run
   * @param stage in the round of the report's survey
   */
  public record Progress(
      long epoch,
      int rulings,
      boolean applying,
      Position lowMark,
      Map<Integer, Sent> sent,
      Map<Integer, Long> received,
      Tally tally,
      boolean staging,
      long restsUnder,
      Set<Integer> unplacedFrom,
      Outage.Stage stage,
      Digests digests) {

    /** With what it has sent to some peers counted as not received, whatever they report. */
    public Progress awaiting(Set<Integer> peers) {
      Position least = Sent.least(sent, peers);
      return least.equals(Position.END)
          ? this
          : withLowMark(Position.min(lowMark, least), Directive.Drive.UNSEALED);
    }

    public Progress withLowMark(Position mark, long seal) {
      return new Progress(
          epoch,
          rulings,
          applying,
          mark,
          sent,
          received,
          tally,
          staging,
          seal,
          unplacedFrom,
          stage,
          digests);
    }

    /** Whether only a message can give it work, for good or until its seal is lifted. */
    public boolean isPromise() {
      return applying
          && (isIdle()
              || (restsUnder > Directive.Drive.UNSEALED && restsUnder != Directive.Drive.FINAL));
    }

    /** Whether it has its rulings, and they have given it nothing to do so far. */
    public boolean isUntouched() {
      return rulings > 0
          && isIdle()
          && sent.isEmpty()
          && received.isEmpty()
          && tally.actionCount() == 0;
    }

    public boolean isIdle() {
      return lowMark.equals(Position.END);
    }
  }

  /** The packets to one peer after the {@code forgotten} ones, which the peer has reported. */
  public record Sent(long forgotten, List<Span> spans) {
    /** The number of the last packet. */
    public long last() {
      return spans.isEmpty() ? forgotten : spans.getLast().through();
    }

    /** The least position in those to some peers, or the end. */
    public static Position least(Map<Integer, Sent> sent, Set<Integer> peers) {
      return peers.stream()
          .filter(sent::containsKey)
          .flatMap(peer -> Objects.requireNonNull(sent.get(peer)).spans().stream())
          .map(Span::least)
          .reduce(Position.END, Position::min);
    }
  }

  /** The packets up to a number, and the least position of their messages. */
  public record Span(long through, Position least) {}

  public @Nullable Progress progress(long epoch) {
    for (Progress draft : drafts) {
      if (draft.epoch == epoch) {
        return draft;
      }
    }
    return null;
  }
}
