package dev.unpick.core.control;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.core.question.ListSize;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.Position;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that the coordinator wants of one partition. Each replaces the last, so any may be lost.
 *
 * @param leader the tenure of the partition's latest report. No other leader may obey, since it may
 *     lack the work that the directive rests on
 * @param answeredClock the clock value in that report
 * @param deployment the serial of the last, or 0
 * @param furthestClock of all partitions, as far as they have reported
 * @param revocations the next changes after the version that the partition has reported
 * @param followUpsTaken how many of the partition's verdicts are in a repair
 * @param changedEffects by epoch that has lately been done, the partitions in which it changed
 *     outside effects, if they are several
 * @param nettingLostThrough the last epoch whose netting a partition of the service may have lost
 * @param withheld the repairs whose outside effects must wait
 * @param awaitingResults the repairs whose corrections must wait, though their epochs are released
 * @param reviewedFrom no review of open decisions is, or will be, for an earlier epoch than this
 * @param drafts the open epochs
 * @param questions those of the partition's latest report, which are stored
 * @param callees the digest of the partition's that are stored
 * @param patchesDone the last epoch that is done and may have changed patches. It needed every
 *     partition, as the last done one need not have
 * @param unfinished an overtaker that has ended elsewhere, and that the partition has to publish
 *     before it obeys anything else, or 0
 * @param reportGapMicros the least time between the partition's reports
 * @param movesCopied the end of the moves in its latest report, which are stored
 */
public record Directive(
    Version version,
    long leader,
    long answeredClock,
    long deployment,
    Standing standing,
    long furthestClock,
    List<RevocationLog.Change> revocations,
    long followUpsTaken,
    Map<Long, List<Integer>> changedEffects,
    long nettingLostThrough,
    List<Long> withheld,
    List<Long> awaitingResults,
    long reviewedFrom,
    List<Drive> drafts,
    List<ListSize> questions,
    Lapse lapse,
    long callees,
    long patchesDone,
    long unfinished,
    long reportGapMicros,
    long movesCopied,
    Map<Long, Long> grants) {
  private static final long MINUTE_MICROS = 60_000_000;

  public boolean closes(long epoch) {
    return standing.hasBegun(epoch) && drafts.stream().noneMatch(drive -> drive.epoch == epoch);
  }

  /** What it says to a partition that has no work, so without what moves all the time. */
  public Directive forBystander() {
    return new Directive(
        Version.NONE,
        leader,
        0,
        deployment,
        standing,
        furthestClock / MINUTE_MICROS,
        revocations,
        followUpsTaken,
        changedEffects,
        nettingLostThrough,
        withheld,
        awaitingResults,
        reviewedFrom,
        List.of(),
        questions,
        lapse,
        callees,
        patchesDone,
        unfinished,
        drafts.isEmpty() ? reportGapMicros : 0,
        movesCopied,
        grants);
  }

  /**
   * What holds for the whole cluster.
   *
   * @param blockVersion of the revocation log. A partition obeys nothing until it has got so far
   * @param lastEpoch the last even one that has begun. See {@link Epochs}
   * @param lastDone the last epoch that was published in full
   * @param released corrections of the epochs up to this may leave
   * @param horizon no repair reaches below this clock value
   * @param openRepairs those that are neither done nor discarded
   */
  public record Standing(
      long blockVersion,
      long lastEpoch,
      long lastDone,
      long released,
      long horizon,
      List<Long> openRepairs,
      long lastOddEpoch) {
    public static final Standing NONE = new Standing(0, 0, 0, 0, 0, List.of(), 0);

    public Standing {
      openRepairs = IdRuns.of(openRepairs);
    }

    /**
     * All but the open repairs, which change with every order and have no partition do anything.
     */
    public Standing withoutOpenRepairs() {
      return new Standing(
          blockVersion, lastEpoch, lastDone, released, horizon, IdRuns.NONE, lastOddEpoch);
    }

    /** If so, an epoch that is not open is closed for good. */
    public boolean hasBegun(long epoch) {
      return epoch <= (Epochs.isOdd(epoch) ? lastOddEpoch : lastEpoch);
    }
  }

  /**
   * One attempt at drafting a repair. A plan gets a new epoch whenever history changes under it.
   *
   * @param brief left out if the partition has reported all of its rulings
   * @param frontier everything below is final; the start, unless the repair is being applied
   * @param drafted nothing below was left to draft in the partitions that are heard; advice, which
   *     plans get too
   * @param draftedEverywhere the same, with the absent ones
   * @param clock the furthest clock among the partitions at work, so that none waits for its own
   * @param wideFence fences are to cover all cells in which damage circulates
   * @param reported by peer, the last of this partition's packets that the peer has reported
   * @param mayGuess whether scouts may be followed. A wrong guess can change what is out of an
   *     absent partition's reach
   * @param seal if it is above {@link #UNSEALED}, no live action may join. Each try has its own
   *     number
   * @param comparedThrough see {@link Digests#compared}
   */
  public record Drive(
      long epoch,
      @Nullable Brief brief,
      boolean applying,
      Position frontier,
      Position drafted,
      Position draftedEverywhere,
      long clock,
      boolean wideFence,
      Map<Integer, Long> reported,
      @Nullable Outage outage,
      Guarding guarding,
      boolean mayGuess,
      Overtaking overtaking,
      long seal,
      long comparedThrough) {
    /** Nothing may be published yet, so a stop can still drop the repair. */
    public static final long PRIVATE = 0;

    /** Drafts may become history, ahead of their rows. */
    public static final long UNSEALED = 1;

    /** All partitions have come to rest under a seal, so keys may switch. It is never lifted. */
    public static final long FINAL = Long.MAX_VALUE;

    /** What a partition tells itself, to publish up to a mark without the coordinator. */
    public static Drive alone(long epoch, Position mark) {
      return new Drive(
          epoch,
          null,
          true,
          mark,
          mark,
          mark,
          0,
          true,
          Map.of(),
          null,
          Guarding.NONE,
          false,
          Overtaking.NONE,
          FINAL,
          0);
    }
  }

  /**
   * Some of a repair's rulings, as far as one partition needs them.
   *
   * @param from how many it takes the partition to have. Release 0.3.0 stored none
   * @param rulings how many it has with these
   * @param principals those whose revocations it changes; null for everybody
   * @param inForce their revocations after this repair
   * @param changed the revocations that it adds or ends
   * @param patches those that it makes or ends. Null for none
   * @param redo null unless it also does earlier repairs again, whose rulings then come first
   * @param onRepairs the rulings on this partition's relapses. Null for none
   * @param withheld the repairs whose results no receiver may get yet. Release 0.6.0 stored none
   * @param stopped the repair whose stop it carries out, if any
   */
  @JsonIgnoreProperties({
    "takenBack",
    "shaken",
    "revokesToo",
    "probe"
  }) // Release 0.4.0 stored these.
  public record Brief(
      long repair,
      @Nullable Integer from,
      int rulings,
      @Nullable List<String> principals,
      List<Ruling.Revoke> inForce,
      List<Ruling.Revoke> changed,
      List<VerdictLog.Entry> verdicts,
      @Nullable List<Ruling> patches,
      @Nullable Redo redo,
      @Nullable List<Ruling> onRepairs,
      @Nullable List<Long> withheld,
      @Nullable Long stopped) {
    public int first() {
      return from == null ? 0 : from;
    }

    /** Oldest first. A partition may have some of them already. */
    public List<Redone> patchesByRepair() {
      if (redo == null) {
        return patches == null ? List.of() : List.of(new Redone(repair, patches));
      }
      var all = new ArrayList<>(redo.repairs);
      if (redo.patchings != null) {
        redo.patchings.forEach(it -> all.add(new Redone(it.repair(), it.rulings())));
      }
      return all;
    }
  }

  /**
   * Some partition may have lost what was published from an epoch on.
   *
   * @param repairs in the order of publishing, with the brief's own last
   * @param patchings all in the revocation log, also those whose repairs are lost. Null for none
   * @param givenBy the one whose verdicts the brief has
   * @param lostAfter by partition, the actions that it may have lost
   */
  @JsonIgnoreProperties({"reinstates", "mayHaveLeft"})
  public record Redo(
      long fromEpoch,
      List<Redone> repairs,
      @Nullable List<RevocationLog.Patching> patchings,
      long givenBy,
      @Nullable Losses lostAfter) {}

  /** A repair, and those of its patches that the revocation log lacks. */
  @JsonIgnoreProperties("asked")
  public record Redone(long repair, List<Ruling> patches) {}
}
