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
import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.scout.Signal;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.api.Tally;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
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
  private final MemoryBudget memoryBudget;
  private final Register<AttemptPhase> phase;
  private final Register<Position> frontier;
  private final Register<Long> horizon;
  private final QuotaMeter growth = new QuotaMeter();
  private final FenceAdmission fenceAdmission = new FenceAdmission();
  private final Jobs jobs;
  private final Overtaker overtaker;
  private final Neighbours neighbours;
  private final Neighbours.Passed passed;

  private final Rulings rulings;
  private final Tallies tallies;
  private final Messenger messenger;
  private final Drafts drafts;
  private final MissedOrders missed;
  private final Forecasts forecasts;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final Sweeps sweeps;
  private final Requeue previews;
  private final PatchScan patchScan;
  private final Notices notices;
  private final Fence fence;
  private final Amendments amendments;
  private final StuckCalls stuckCalls;
  private final Redoing redoing;
  private final Arrivals arrivals;
  private final Scouting scouting;
  private final Publisher publisher;
  private final JobPicker picker;
  private final LowMarks marks;
  private final LiveGuard guard;

  /** In the order in which they get their turn. Sweeps are not among them, since jobs do those. */
  private final List<WorkSource> sources;

  private boolean news = true;
  private boolean touched;

  RepairAttempt(
      long number,
      Parts parts,
      Outbox outbox,
      Map<Long, RepairAttempt> open,
      OrphanedOrders orphans,
      Repairs.Host host) {
    int space = Spaces.ofEpoch(number);
    Staging staging = parts.staging();
    this.number = number;
    this.parts = parts;
    phase = AttemptPhase.stored(staging, number);
    frontier = staging.register(space, Tables.Epoch.FRONTIER, Codec.POSITION, Position.START);
    horizon = staging.register(space, Tables.Epoch.HORIZON, Codec.NUMBER, 0L);
    jobs = new Jobs(staging, parts.workers());
    rulings = new Rulings(parts, space);
    tallies = new Tallies(staging, space);
    messenger = new Messenger(parts.post(), staging, space, number);
    drafts = new Drafts(parts.history(), staging, number);
    overtaker = new Overtaker(staging, space, parts.history(), drafts);
    neighbours = new Neighbours(open, overtaker, frontier);
    memoryBudget = new MemoryBudget(parts.settings(), parts.workers(), neighbours::memoryShares);
    missed = new MissedOrders(parts.history(), parts.questions(), staging, space, rulings, drafts);
    forecasts = new Forecasts(staging, space, number, outbox, tallies, rulings);
    keys = new OpenKeys(staging, space, parts.clock(), parts.settings(), memoryBudget);
    queue = new RepairQueue(staging, number, keys, parts.settings(), memoryBudget);
    sweeps =
        new Sweeps(
            parts.history(), parts.settings(), staging, space, queue, drafts, jobs, overtaker);
    var serials = new ReplaySerials(parts.serials(), staging, space, phase);
    previews = Requeue.ofPreviews(parts, space, drafts, queue);
    Requeue beforeNewFields = Requeue.forNewFields(parts, space, drafts, queue, !isApplying());
    patchScan = new PatchScan(parts, space, rulings, queue);
    var remote = new RemoteValues(staging.store(), space);
    fence =
        new Fence(parts.clock(), parts.history(), staging, space, keys, frontier, fenceAdmission);
    var contexts = new JobContexts(parts, space, number, rulings, remote, phase, fence.seal());
    var said =
        new RemoteCellCache(
            parts.history(), staging, space, number, remote, contexts, memoryBudget);
    notices = new Notices(parts, messenger, tallies, drafts, queue, sweeps, said);
    var signs = new ChainSigns();
    var pace = new RunAheadWindow(parts.settings().sliceSteps());
    var guesses = new Guesses(parts, space, queue, drafts, signs);
    amendments = new Amendments(parts, space, signs, guesses);
    stuckCalls = new StuckCalls(parts, amendments, rulings);
    var handFixes = new HandFixes(parts, rulings, phase);
    publisher =
        new Publisher(
            parts, number, keys, queue, contexts, outbox, tallies, forecasts, fence, handFixes,
            frontier);
    var surveys = new Surveys(parts.history(), keys, queue, drafts, contexts, publisher);
    scouting =
        new Scouting(parts, number, guesses, surveys, signs, pace, tallies, this::queuedFrom);
    var findings =
        new Findings(
            parts,
            queue,
            sweeps,
            drafts,
            tallies,
            forecasts,
            notices,
            messenger,
            scouting,
            serials,
            fenceAdmission,
            rulings,
            missed,
            overtaker,
            handFixes);
    passed =
        new Neighbours.Passed(
            jobs,
            keys,
            new Collisions(parts.history(), queue.used(), rulings, drafts),
            new Rebaser(
                parts.history(), drafts, keys, queue, notices, messenger, findings, tallies));
    var losses = new LossScan(parts, space, rulings, queue, messenger, notices, host);
    var trail = new OrderTrail(parts.settings(), staging, number, drafts, messenger);
    var recheck =
        new Recheck(
            parts, space, rulings, drafts, queue, messenger, notices, findings, guesses, trail,
            horizon);
    redoing = new Redoing(recheck, losses, trail, orphans);
    arrivals =
        new Arrivals(
            parts, space, number, messenger.links(), amendments, notices, redoing, overtaker);
    var drafter = new Drafter(parts, number, keys, queue, contexts, findings, publisher, tallies);
    var draftSpiller =
        new DraftSpiller(keys, contexts, OpenKeys.pageSteps(parts.settings()), this::review);
    sources = List.of(previews, beforeNewFields, patchScan, redoing);
    picker =
        new JobPicker(
            parts.history(),
            parts.clock(),
            queue,
            scouting,
            draftSpiller,
            arrivals,
            surveys,
            publisher,
            sweeps,
            drafter);
    marks =
        new LowMarks(
            parts.clock(), queue, sweeps, sources, scouting, amendments, arrivals, messenger);
    guard =
        new LiveGuard(this, number, parts, keys, queue, notices, publisher, handFixes, frontier);
    List.copyOf(keys.all()).forEach(queue::review);
    touched = hasTakenPart();
  }

  private void review(OpenKey key) {
    queue.review(key);
    publisher.review(key);
  }

  /** 0 until the coordinator's brief arrives. */
  public long repair() {
    return rulings.repair();
  }

  Patches patches() {
    return rulings.patches();
  }

  public @Nullable Holdings holdingsAt(Position position) {
    return forecasts.holdingsAt(position);
  }

  void forecastAgain(List<Position> actions, long now) {
    for (List<Position> some : List.of(actions, forecasts.takeRestated(parts.erased().taken()))) {
      some.forEach(action -> news |= forecasts.again(action, drafts, now));
    }
  }

  public Drafts drafts() {
    return drafts;
  }

  Links<?> links() {
    return messenger.links();
  }

  /** Whether waiting calls are to run as it has amended them. */
  boolean correctsCalls() {
    return phase.get() == AttemptPhase.APPLYING;
  }

  Amendments amendments() {
    return amendments;
  }

  public boolean isApplying() {
    return phase.get().publishes();
  }

  boolean isFinal(Position position) {
    return position.isBefore(publisher.frontier());
  }

  LiveGuard guard() {
    return guard;
  }

  Fence fence() {
    return fence;
  }

  /** Once a partition has been seen idle, only a repair message may make it active again. */
  boolean isActive() {
    return rulings.count() == 0 || (touched && hasWork());
  }

  private boolean hasWork() {
    return !queuedFrom().equals(Position.END)
        || !scouting.lowMark().equals(Position.END)
        || (isAlone() ? arrivals.isBusy() : !amendments.isEmpty() || arrivals.hasFreshNotice())
        || keys.hasDrafts();
  }

  /** Whether it has never had anything to do. */
  boolean isBystander() {
    return !touched && rulings.count() > 0;
  }

  /** Call it whenever anything but a directive may give it work. */
  void touch() {
    touched = true;
  }

  private boolean hasTakenPart() {
    return hasWork()
        || arrivals.isBusy()
        || !tallies.get().equals(Tally.EMPTY)
        || !messenger.links().received().isEmpty()
        || publisher.partial().outage() != null
        || rulings.redoes()
        || !rulings.changedPatches().isEmpty();
  }

  boolean hasNoSlips() {
    return rulings.haveNoSlips();
  }

  private Position queuedFrom() {
    return marks.queuedFrom();
  }

  void drive(Directive.Drive drive, Set<Integer> silent, long horizon, long now) {
    if (!isApplying()) {
      overtaker.follow(drive.overtaking());
    }
    if (drive.brief() != null) {
      boolean first = rulings.count() == 0;
      rulings.take(drive.brief(), horizon, sweeps);
      if (rulings.count() > 0) {
        missed.take(drive.brief().verdicts(), horizon);
        overtaker.ordered(drive.brief().verdicts(), horizon);
      }
      if (first) {
        tallies.compareThrough(drive.comparedThrough());
        queue.used().begin();
        patchScan.begin(horizon);
        this.horizon.set(horizon);
        Directive.Redo redo = drive.brief().redo();
        if (redo != null) {
          redoing.begin(redo, horizon);
        }
      }
      news = true;
    }
    messenger.forget(drive.reported(), silent);
    publisher.partial().follow(drive.outage());
    news |= fence.seal().follow(drive);
    scouting.allow(drive.mayGuess());
    scouting.safeUpTo(drive.drafted());
    news |= !drive.applying() && tallies.draftedBefore(drive.drafted());

    if (drive.applying() && !isApplying()) {
      phase.set(phase.get().to(AttemptPhase.APPLYING));
      fence.seal().appliedBy(Math.max(parts.clock().advance(now), drive.clock()));
      previews.begin();
      parts.questions().dropPlanned(repair());
      news = true;
    }
    if (frontier.get().isBefore(drive.frontier())) {
      frontier.setLazily(drive.frontier());
      fenceAdmission.frontierMoved(now);
      news |= arrivals.frontierAt(drive.frontier());
    }
    touched = touched || hasTakenPart();
    if (drive.applying() && (isActive() || drive.outage() != null)) {
      parts.clock().advance(drive.clock());
    }
    fence.drive(drive, now);
  }

  /**
   * The coordinator has given it up, or thinks it done. If it has published only a part of its
   * drafts, history is ahead of the rows. So it publishes all that it can work out alone, and a
   * {@linkplain Directive.Redo redo} sees to the rest. Returns whether it is still at that.
   */
  boolean endAlone() {
    if (!isAlone() && publisher.hasPublished() && isActive()) {
      phase.set(phase.get().to(AttemptPhase.ENDING_ALONE));
    }
    return (isAlone() && isActive()) || !publisher.isCommitted();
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
    return phase.get() == AttemptPhase.ENDING_ALONE;
  }

  void receive(int from, Frame.Packet packet) {
    touch();
    // Its sender keeps it, and tries again.
    if (messenger.links().arrivedBytes() <= memoryBudget.packets()) {
      messenger.links().receive(from, packet);
    }
  }

  void receive(int from, Frame.Hint hint, long now) {
    touch();
    // A guess notes the real input, which an overtaker may be about to change.
    if (!neighbours.pause(number)) {
      scouting.receive(from, Signal.CODEC.decode(hint.signal()), now);
      news = true;
    }
  }

  boolean awaitsHint() {
    return scouting.isUnderway();
  }

  void callRan(Delivery.Lane lane) {
    if (!amendments.isEmpty() && !isAlone()) {
      amendments.callRan(lane);
    }
  }

  void callsArrived() {
    if (!isAlone()) {
      amendments.callsArrived();
    }
  }

  void acknowledged(int by, long packet, long now) {
    messenger.links().acknowledged(by, packet, now);
  }

  /** One slice. Returns whether there is more to do before the next drain. */
  boolean work(long now) {
    jobs.releaseCommitted();
    if (!touched || rulings.count() == 0 || growth.isFull() || neighbours.obstacle() != null) {
      return false;
    }
    if (jobs.hasFinished()) {
      // A quiet partition's clock lags, and would make old notices look recent.
      parts.clock().advance(now);
      long before = parts.staging().heldBytes();
      jobs.mergeOne(now, this::draftOn);
      growth.add(parts.staging().heldBytes() - before);
      news = true;
    }
    if (neighbours.pause(number)) {
      return jobs.hasFinished() && !growth.isFull();
    }
    if (scouting.hasWork()) {
      scouting.work(parts.settings().sliceSteps(), now);
      news = true;
    }
    boolean scanned = sources.stream().anyMatch(source -> source.work(picker.isFull()));
    long held = parts.staging().heldBytes();
    scanned |= correctsCalls() && stuckCalls.work(publisher.frontier(), now);
    growth.add(parts.staging().heldBytes() - held);
    news |= scanned;
    for (Jobs.Job job;
        jobs.hasRoom() && (job = picker.next(frontier.get(), isAlone(), now)) != null; ) {
      jobs.start(job, job.isUrgent() || overtakes());
    }
    return (scanned || jobs.hasFinished() || scouting.hasWork()) && !growth.isFull();
  }

  boolean hasBacklog() {
    return !jobs.isIdle() && picker.hasBacklog();
  }

  private void draftOn() {
    Jobs.Job job = neighbours.pause(number) ? null : picker.nextDraft(frontier.get());
    if (job != null) {
      jobs.start(job, overtakes());
    }
  }

  boolean overtakes() {
    return neighbours.overtakes();
  }

  Neighbours neighbours() {
    return neighbours;
  }

  Neighbours.Passed passed() {
    return passed;
  }

  /** Whether a partition has yet to be made to take part. */
  boolean mustJoin(int partition) {
    return rulings.areLocal() && !messenger.hasWrittenTo(partition);
  }

  /** Whether an action's outside effects must wait. */
  boolean holds(Position position) {
    return queue.holds(position) || forecasts.has(position);
  }

  /** Whether drafting has yet to get as far as a position. */
  boolean isBehind(Position position) {
    return !position.isBefore(queuedFrom());
  }

  /** Returns whether the coordinator should hear of this epoch soon. */
  boolean flush(long now, boolean sends) {
    growth.drained();
    if (isAlone()) {
      scouting.giveUp();
      Position mark = Position.min(lowMark(now), Position.before(parts.clock().read() + 1));
      driveAlone(mark, now);
    } else {
      scouting.tick(now);
    }
    if (sends && !isAlone()) {
      messenger.links().flush(now, memoryBudget.packets());
    } else {
      messenger.links().store();
    }
    keys.flush();
    news |= neighbours.compare(queue.used(), isApplying());
    queue.flush();
    sweeps.flush();
    notices.flush();
    news |= publisher.partial().takeNews();
    if (news) {
      tallies.flush();
    }
    return news;
  }

  /** Drops all of it but what history points into. */
  void close() {
    jobs.close();
    neighbours.closed(number, queue.used(), publisher.hasPublished());
    parts.serials().stopSharing();
    parts.questions().epochClosed(repair(), isApplying());
    parts.staging().drop(Spaces.ofEpoch(number));
    // The listing of a kept epoch counts as published, so one with only drafts must go.
    boolean onlyNotes = isApplying() && !keys.hasDrafts() && redoing.trail().hasNotes();
    if (publisher.hasPublished() || onlyNotes) {
      parts.erased().blocksKept(parts.clock().read());
      parts.history().revisions().keep(number, repair(), parts.clock().read());
    } else {
      parts.history().revisions().drop(number);
    }
  }

  private Position lowMark(long now) {
    Position lowMark = marks.ofWork(isAlone());
    if (overtakes() && isApplying()) {
      return neighbours.mark(isActive(), lowMark.equals(Position.END) && amendments.isEmpty());
    }
    return isApplying() && isActive()
        ? Position.min(lowMark, Position.before(parts.clock().advance(now) + 1))
        : lowMark;
  }

  Outage.@Nullable Survey survey(UnaryOperator<Set<Integer>> unconfirmed, long now) {
    Outage outage = publisher.partial().outage();
    if (outage == null) {
      return null;
    }
    Position mark = marks.inOutage(outage.absent(), unconfirmed, now);
    return new Outage.Survey(outage.round(), mark, parts.flows().since(outage.since()));
  }

  Report.Progress progress(long now) {
    if (!touched && hasWork()) {
      throw new IllegalStateException("Epoch " + number + " has got work unnoticed");
    }
    news = false;
    return new Report.Progress(
        number,
        rulings.count(),
        isApplying(),
        lowMark(now),
        messenger.sent(),
        messenger.links().received(),
        tallies.get(),
        publisher.isStaging(),
        fence.seal().restsUnder(marks.ofWork(isAlone()), !amendments.addingSources().isEmpty()),
        amendments.addingSources(),
        publisher.partial().stage(marks::restWithout),
        tallies.digests());
  }
}
