package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Outage;
import dev.unpick.core.control.Overtaking;
import dev.unpick.core.control.Report;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.history.Holdings;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.scout.Signal;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Position;
import dev.unpick.model.api.Tally;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at one repair in one partition. Until it is applied, it is a plan. It starts jobs and
 * merges them, and the heavy work is all in those.
 */
public final class RepairAttempt {
  static final Codec<Boolean> FLAG = new Codec<>(Encoder::flag, Decoder::flag);

  private final long number;
  private final Parts parts;
  private final AttemptParts own;
  private final QuotaMeter growth = new QuotaMeter();
  private final LiveGuard guard;

  private boolean news = true;
  private boolean touched;

  RepairAttempt(
      long number,
      Parts parts,
      Outbox outbox,
      Map<Long, RepairAttempt> open,
      OrphanedOrders orphans,
      Repairs.Host host) {
    this.number = number;
    this.parts = parts;
    own = new AttemptParts(number, parts, outbox, open, orphans, host);
    guard =
        new LiveGuard(
            this,
            number,
            parts,
            own.keys,
            own.queue,
            own.notices,
            own.publisher,
            own.handFixes,
            own.frontier);
    List.copyOf(own.keys.all()).forEach(own.queue::review);
    touched = hasTakenPart();
  }

  /** 0 until the coordinator's brief arrives. */
  public long repair() {
    return own.rulings.repair();
  }

  Patches patches() {
    return own.rulings.patches();
  }

  public @Nullable Holdings holdingsAt(Position position) {
    return own.forecasts.holdingsAt(position);
  }

  void forecastAgain(List<Position> actions, long now) {
    for (List<Position> some :
        List.of(actions, own.forecasts.takeRestated(parts.erased().eras().taken()))) {
      some.forEach(action -> news |= own.forecasts.again(action, own.drafts, now));
    }
  }

  public Drafts drafts() {
    return own.drafts;
  }

  Links<?> links() {
    return own.messenger.links();
  }

  /** Whether waiting calls are to run as it has amended them. */
  boolean correctsCalls() {
    return own.phase.get() == AttemptPhase.APPLYING;
  }

  Amendments amendments() {
    return own.amendments;
  }

  public boolean isApplying() {
    return own.phase.get().publishes();
  }

  boolean isFinal(Position position) {
    return position.isBefore(own.publisher.frontier());
  }

  LiveGuard guard() {
    return guard;
  }

  Fence fence() {
    return own.fence;
  }

  /** Once a partition has been seen idle, only a repair message may make it active again. */
  boolean isActive() {
    return own.rulings.count() == 0 || (touched && hasWork());
  }

  private boolean hasWork() {
    return !own.queuedFrom().equals(Position.END)
        || !own.scouting.lowMark().equals(Position.END)
        || (isAlone()
            ? own.arrivals.isBusy()
            : !own.amendments.isEmpty() || own.arrivals.hasFreshNotice())
        || own.keys.hasDrafts();
  }

  /** Whether it has never had anything to do. */
  boolean isBystander() {
    return !touched && own.rulings.count() > 0;
  }

  /** Call it whenever anything but a directive may give it work. */
  void touch() {
    touched = true;
  }

  private boolean hasTakenPart() {
    return hasWork()
        || own.arrivals.isBusy()
        || !own.tallies.get().equals(Tally.EMPTY)
        || !own.messenger.links().received().isEmpty()
        || own.publisher.partial().outage() != null
        || own.publisher.partial().guard().isOn()
        || own.rulings.redoes()
        || !own.rulings.changedPatches().isEmpty();
  }

  boolean hasNoSlips() {
    return own.rulings.haveNoSlips();
  }

  void drive(Directive.Drive drive, Set<Integer> silent, long horizon, long now) {
    if (!isApplying()) {
      own.overtaker.follow(drive.overtaking());
    }
    if (drive.brief() != null) {
      boolean first = own.rulings.count() == 0;
      own.rulings.take(drive.brief(), horizon, own.sweeps);
      if (own.rulings.count() > 0) {
        own.missed.take(drive.brief().verdicts(), horizon);
        own.overtaker.ordered(drive.brief().verdicts(), horizon);
      }
      if (first) {
        own.tallies.compareThrough(drive.comparedThrough());
        own.queue.used().begin();
        own.patchScan.begin(horizon);
        own.horizon.set(horizon);
        Directive.Redo redo = drive.brief().redo();
        if (redo != null) {
          own.redoing.begin(redo, horizon);
        }
      }
      news = true;
    }
    own.messenger.forget(drive.reported(), silent);
    own.publisher.partial().follow(drive.outage(), drive.guarding());
    news |= own.fence.seal().follow(drive);
    own.scouting.allow(drive.mayGuess());
    own.scouting.safeUpTo(drive.drafted());
    news |= !drive.applying() && own.tallies.draftedBefore(drive.drafted());

    if (drive.applying() && !isApplying()) {
      own.phase.set(own.phase.get().to(AttemptPhase.APPLYING));
      own.fence.seal().appliedBy(Math.max(parts.clock().advance(now), drive.clock()));
      own.previews.begin();
      parts.questions().dropPlanned(repair());
      news = true;
    }
    if (own.frontier.get().isBefore(drive.frontier())) {
      own.frontier.setLazily(drive.frontier());
      own.fenceAdmission.frontierMoved(now);
      news |= own.arrivals.frontierAt(drive.frontier());
    }
    touched = touched || hasTakenPart();
    if (drive.applying() && (isActive() || drive.outage() != null)) {
      parts.clock().advance(drive.clock());
    }
    own.fence.drive(drive, now);
  }

  /**
   * The coordinator has given it up, or thinks it done. If it has published only a part of its
   * drafts, history is ahead of the rows. So it publishes all that it can work out alone, and a
   * {@linkplain Directive.Redo redo} sees to the rest. Returns whether it is still at that.
   */
  boolean endAlone() {
    if (!isAlone() && own.publisher.hasPublished() && isActive()) {
      own.phase.set(own.phase.get().to(AttemptPhase.ENDING_ALONE));
    }
    return (isAlone() && isActive()) || !own.publisher.isCommitted();
  }

  /** It overtakes, and has ended everywhere else. Returns whether it is still publishing. */
  boolean publishAsVoted(long now) {
    if (isApplying()) {
      driveAlone(Overtaking.DRAFTED, now);
    }
    return isApplying() && isActive();
  }

  private void driveAlone(Position mark, long now) {
    drive(Directive.Drive.alone(number, mark), Set.of(), 0, now);
  }

  boolean isAlone() {
    return own.phase.get() == AttemptPhase.ENDING_ALONE;
  }

  void receive(int from, Frame.Packet packet) {
    touch();
    // Its sender keeps it, and tries again.
    if (own.messenger.links().arrivedBytes() <= own.memoryBudget.packets()
        && !own.publisher.partial().defers(from)) {
      own.messenger.links().receive(from, packet);
    }
  }

  void receive(int from, Frame.Hint hint, long now) {
    touch();
    // A guess notes the real input, which an overtaker may be about to change.
    if (!own.neighbours.pause(number)) {
      own.scouting.receive(from, Signal.CODEC.decode(hint.signal()), now);
      news = true;
    }
  }

  boolean awaitsHint() {
    return own.scouting.isUnderway();
  }

  void callRan(Delivery.Lane lane) {
    if (!own.amendments.isEmpty() && !isAlone()) {
      own.amendments.callRan(lane);
    }
  }

  void erased(String key) {
    if (!isAlone()) {
      own.amendments.erased(key);
    }
  }

  void callsArrived() {
    if (!isAlone()) {
      own.amendments.callsArrived();
    }
  }

  void acknowledged(int by, long packet, long now) {
    own.messenger.links().acknowledged(by, packet, now);
  }

  /** One slice. Returns whether there is more to do before the next drain. */
  boolean work(long now) {
    own.jobs.releaseCommitted();
    if (!touched
        || own.rulings.count() == 0
        || growth.isFull()
        || own.neighbours.obstacle() != null) {
      return false;
    }
    if (!isAlone()) {
      own.amendments.takeNewsOfErasures();
    }
    if (own.jobs.hasFinished()) {
      // A quiet partition's clock lags, and would make old notices look recent.
      parts.clock().advance(now);
      long before = parts.staging().heldBytes();
      own.jobs.mergeOne(now, this::draftOn);
      growth.add(parts.staging().heldBytes() - before);
      news = true;
    }
    if (own.neighbours.pause(number)) {
      return own.jobs.hasFinished() && !growth.isFull();
    }
    if (own.scouting.hasWork()) {
      own.scouting.work(parts.settings().sliceSteps(), now);
      news = true;
    }
    boolean scanned = own.sources.stream().anyMatch(source -> source.work(own.picker.isFull()));
    long held = parts.staging().heldBytes();
    scanned |= correctsCalls() && own.stuckCalls.work(own.publisher.frontier(), now);
    growth.add(parts.staging().heldBytes() - held);
    news |= scanned;
    for (Jobs.Job job;
        own.jobs.hasRoom()
            && (job = own.picker.next(own.frontier.get(), isAlone(), now)) != null; ) {
      own.jobs.start(job, job.isUrgent() || overtakes());
    }
    Jobs.Job awaited = own.jobs.hasRoomForAwaited() ? own.picker.nextAwaited() : null;
    if (awaited != null) {
      own.jobs.start(awaited);
    }
    return (scanned || own.jobs.hasFinished() || own.scouting.hasWork()) && !growth.isFull();
  }

  boolean hasBacklog() {
    return !own.jobs.isIdle() && own.picker.hasBacklog();
  }

  private void draftOn() {
    Jobs.Job job = own.neighbours.pause(number) ? null : own.picker.nextDraft(own.frontier.get());
    if (job != null) {
      own.jobs.start(job, job.isUrgent() || overtakes());
    }
  }

  boolean overtakes() {
    return own.neighbours.overtakes();
  }

  Neighbours neighbours() {
    return own.neighbours;
  }

  Neighbours.Passed passed() {
    return own.passed;
  }

  /** Whether a partition has yet to be made to take part. */
  boolean mustJoin(int partition) {
    return own.rulings.areLocal() && !own.messenger.hasWrittenTo(partition);
  }

  /** Whether an action's outside effects must wait. */
  boolean holds(Position position) {
    return own.queue.holds(position) || own.forecasts.has(position);
  }

  /** Whether drafting has yet to get as far as a position. */
  boolean isBehind(Position position) {
    return !position.isBefore(own.queuedFrom());
  }

  /** Returns whether the coordinator should hear of this epoch soon. */
  boolean flush(long now, boolean sends) {
    growth.drained();
    if (isAlone()) {
      own.scouting.giveUp();
      Position mark = Position.min(lowMark(now), Position.before(parts.clock().read() + 1));
      driveAlone(mark, now);
    } else {
      own.scouting.tick(now);
    }
    if (sends && !isAlone()) {
      own.messenger.links().flush(now, own.memoryBudget.packets());
    } else {
      own.messenger.links().store();
    }
    own.keys.flush();
    news |= own.neighbours.compare(own.queue.used(), isApplying());
    own.queue.flush();
    own.sweeps.flush();
    own.scouting.flush();
    own.notices.flush();
    news |= own.publisher.partial().takeNews();
    if (news) {
      own.tallies.flush();
    }
    return news;
  }

  /** Drops all of it but what history points into. */
  void close() {
    own.jobs.close();
    own.neighbours.closed(number, own.queue.used(), own.publisher.hasPublished());
    parts.serials().stopSharing();
    parts.questions().epochClosed(repair(), isApplying());
    parts.staging().drop(Spaces.ofEpoch(number));
    // The listing of a kept epoch counts as published, so one with only drafts must go.
    boolean onlyNotes = isApplying() && !own.keys.hasDrafts() && own.redoing.trail().hasNotes();
    if (own.publisher.hasPublished() || onlyNotes) {
      parts.erased().progress().blocksKept(parts.clock().read());
      parts.history().revisions().keep(number, repair(), parts.clock().read());
    } else {
      parts.history().revisions().drop(number);
    }
  }

  private Position lowMark(long now) {
    Position lowMark = own.marks.ofWork(isAlone());
    if (overtakes() && isApplying()) {
      return own.neighbours.mark(
          isActive(), lowMark.equals(Position.END) && own.amendments.isEmpty());
    }
    return isApplying() && isActive()
        ? Position.min(lowMark, Position.before(parts.clock().advance(now) + 1))
        : lowMark;
  }

  Outage.@Nullable Survey survey(UnaryOperator<Set<Integer>> unconfirmed, long now) {
    Outage outage = own.publisher.partial().outage();
    if (outage == null) {
      return null;
    }
    Position mark = own.marks.inOutage(outage.absent(), unconfirmed, now);
    return new Outage.Survey(outage.round(), mark, parts.flows().since(outage.since()));
  }

  /** Whether it has done all that the cluster waits for under a seal. */
  boolean isThroughWithSeal() {
    Seal seal = own.fence.seal();
    return seal.isFinal() ? !isActive() : seal.holds() && restsUnder() != Directive.Drive.UNSEALED;
  }

  private long restsUnder() {
    return own.fence
        .seal()
        .restsUnder(own.marks.ofWork(isAlone()), !own.amendments.addingSources().isEmpty());
  }

  Report.Progress progress(long now) {
    if (!touched && hasWork()) {
      throw new IllegalStateException("Epoch " + number + " has got work unnoticed");
    }
    news = false;
    return new Report.Progress(
        number,
        own.rulings.count(),
        isApplying(),
        lowMark(now),
        own.messenger.sent(),
        own.messenger.links().received(),
        own.tallies.get(),
        own.publisher.isStaging(),
        restsUnder(),
        own.amendments.addingSources(),
        own.publisher.partial().stage(own.marks::restWithout),
        own.tallies.digests());
  }
}
