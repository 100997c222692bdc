package dev.unpick.model.history;

import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One atomic step in one partition.
 *
 * @param wallMicros when it ran; a replay-only call has its parent's time
 * @param version 0 if no handler took it
 * @param run how it first ran; {@link Run#CANCELLED} for a call that exists only in a replay, and
 *     for one that a repair withdrew before it ran
 * @param era as it was recorded. Use {@link #rootEra}
 * @param erased its request came before its key's erasure, and it runs after that. It finds no row
 *     under its key, and loses its writes
 */
public record Action(
    Position position,
    long wallMicros,
    Origin origin,
    String key,
    String handler,
    int version,
    Run run,
    Era era,
    boolean erased) {
  /** The built-in handler of direct edits. Its input is an {@link EditInput}. */
  public static final String EDIT = "$edit";

  /** The built-in handler of a {@link Bundle}, which is also its input. */
  public static final String CITE = "$cite";

  /** The handler and the principal of an erasure. It deletes rows, and no order is about it. */
  public static final String ERASE = "$erase";

  /** The input of an erasure that leaves no row under its key, whatever a repair has put there. */
  public static final String WHOLE_KEY = "{\"whole\":true}";

  public Action(
      Position position,
      long wallMicros,
      Origin origin,
      String key,
      String handler,
      int version,
      Run run) {
    this(position, wallMicros, origin, key, handler, version, run, Era.UNRECORDED, false);
  }

  /** The era of the request at its root, which it hands on to its calls, results and postings. */
  public Era rootEra() {
    Era root =
        era.isRecorded() ? era : era.orThatOf(Objects.requireNonNullElse(origin.cause(), position));
    return erased ? root.past(hashOfTarget()) : root;
  }

  private long hashOfTarget() {
    return Hashes.of(Hashes.of(Hashes.of(0, partition()), key), handler);
  }

  public Action in(Era otherEra) {
    return new Action(position, wallMicros, origin, key, handler, version, run, otherEra, erased);
  }

  public Action asErased() {
    return new Action(position, wallMicros, origin, key, handler, version, run, era, true);
  }

  /**
   * What counts of a run of this action. An erased one cannot keep count in its rows. So if it has
   * come of another with its key and handler, it leads to nothing, or their loop might never end.
   */
  public Run admit(Run made) {
    if (!erased) {
      return made;
    }
    List<Reads.Remote> ofOthers =
        made.reads().remotes().stream().filter(it -> !owns(it.partition(), it.row())).toList();
    var lookUps = new Reads(List.of(), List.of(), List.of(), ofOthers);
    boolean loops = era.late().contains(hashOfTarget());
    return new Run(
        made.status(),
        made.input(),
        made.answer(),
        lookUps,
        List.of(),
        loops ? List.of() : made.calls(),
        loops ? List.of() : made.effects(),
        made.serials());
  }

  /** Whether a row of some partition is under this action's own key. */
  public boolean owns(int owner, RowRef row) {
    return owner == partition()
        && row.table() != RowRef.ANSWERS
        && RowRef.partitionKey(row.key()).equals(key);
  }

  private int partition() {
    return !position.isLive() && origin instanceof Origin.Called call
        ? call.target()
        : position.partition();
  }

  public boolean isErasure() {
    return handler.equals(ERASE);
  }

  public Action with(Run other) {
    return new Action(position, wallMicros, origin, key, handler, version, other, era, erased);
  }

  /** The same action, run by another version of its handler. */
  public Action at(int otherVersion) {
    return new Action(position, wallMicros, origin, key, handler, otherVersion, run, era, erased);
  }

  /** Whether a run of it is a failure that no client hears of. */
  public boolean failsUnseen(Run one) {
    return one.status() == Run.Status.FAILED && !(origin instanceof Origin.Request);
  }

  /** The depth of any calls that it makes only in a replay. */
  public int depthOfCalls() {
    return (origin instanceof Origin.Called call ? call.depth() : 0) + 1;
  }

  /** Where a replay sees a row that it looks up. */
  public Position readPoint(int partition, RowRef row) {
    return Objects.requireNonNullElse(run.reads().lookupPoint(partition, row), position);
  }

  /** Whether it is a call that a replay has moved here from another position. */
  public boolean hasMoved() {
    return origin instanceof Origin.Called call && call.home() != null;
  }

  /** See {@link Ancestry#aliases}. */
  public List<Position> aliases() {
    return origin instanceof Origin.Called call && call.ancestry() != null
        ? call.ancestry().aliases()
        : List.of();
  }

  /** All by which an order on a plan may know it. */
  public Stream<Position> names() {
    return Stream.concat(Stream.of(position.name()), aliases().stream());
  }

  /** Whether it or an ancestor has had another place, which a scout's guess at it cannot know. */
  public boolean isKnownElsewhere() {
    return hasMoved() || !aliases().isEmpty();
  }

  /** The clock value whose release it runs. A call that has moved keeps its own. */
  public long codeClock() {
    return origin instanceof Origin.Called call && call.home() != null
        ? call.home().position().clock()
        : position.clock();
  }

  /** What it shares with the same call at any other position. */
  public Origin.Home home() {
    if (!(origin instanceof Origin.Called call)) {
      return new Origin.Home(position, position.hash());
    }
    if (call.home() != null) {
      return call.home();
    }
    long parent = call.ancestry() == null ? call.parent().hash() : call.ancestry().parentSeed();
    long seed = Hashes.of(Hashes.of(Hashes.of(parent, call.name()), handler), key);
    return new Origin.Home(position, call.target() == 0 ? seed : Hashes.of(seed, call.target()));
  }

  /**
   * The same call, as the successor of one at another position. It keeps that one's time and
   * version.
   */
  public Action movedFrom(Action former) {
    var call = (Origin.Called) origin;
    var moved =
        new Origin.Called(
            call.source(),
            call.parent(),
            call.name(),
            call.index(),
            call.depth(),
            call.target(),
            former.home(),
            call.posted() || former.isPosted(),
            call.ancestry());
    return new Action(
        position,
        former.wallMicros,
        moved,
        key,
        handler,
        former.version,
        run,
        era,
        erased || former.erased);
  }

  /** What {@code Context.random} returns. It does not depend on where a call lands. */
  public long random(String name) {
    return Hashes.of(home().seed(), name);
  }

  /** What {@code Context.id} returns. */
  public UUID id(String name) {
    long high = (random(name + "#high") & ~0xF000L) | 0x8000L;
    return new UUID(high, (random(name + "#low") >>> 2) | Long.MIN_VALUE);
  }

  /** Whether an {@code into} effect made it. Only its sender's outbox takes such an action back. */
  public boolean isPosting() {
    return origin instanceof Origin.Request request && request.isPosting();
  }

  /** See {@link Origin.Request#reported}. */
  public boolean isReported() {
    return origin instanceof Origin.Request request && request.isReported();
  }

  /** Whether it is a posting, or a call that one has led to. The reversal takes back both. */
  public boolean isPosted() {
    return isPosting() || (origin instanceof Origin.Called call && call.posted());
  }

  public boolean isRefusedRequest() {
    return origin instanceof Origin.Request && !run.isDone();
  }
}
