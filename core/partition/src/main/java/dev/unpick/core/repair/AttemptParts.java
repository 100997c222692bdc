package dev.unpick.core.repair;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Map;

/** What one {@link RepairAttempt} is made of, wired together. */
final class AttemptParts {
  final MemoryBudget memoryBudget;
  final Register<AttemptPhase> phase;
  final Register<Position> frontier;
  final Register<Long> horizon;
  final FenceAdmission fenceAdmission = new FenceAdmission();
  final Jobs jobs;
  final Overtaker overtaker;
  final Neighbours neighbours;
  final Neighbours.Passed passed;

  final Rulings rulings;
  final Tallies tallies;
  final Messenger messenger;
  final Drafts drafts;
  final MissedOrders missed;
  final Forecasts forecasts;
  final OpenKeys keys;
  final RepairQueue queue;
  final Sweeps sweeps;
  final Requeue previews;
  final PatchScan patchScan;
  final Notices notices;
  final Fence fence;
  final Amendments amendments;
  final StuckCalls stuckCalls;
  final Redoing redoing;
  final Arrivals arrivals;
  final Scouting scouting;
  final Publisher publisher;
  final JobPicker picker;
  final LowMarks marks;
  final HandFixes handFixes;

  /** In the order in which they get their turn. Sweeps are not among them, since jobs do those. */
  final List<WorkSource> sources;

  AttemptParts(
      long number,
      Parts parts,
      Outbox outbox,
      Map<Long, RepairAttempt> open,
      OrphanedOrders orphans,
      Repairs.Host host) {
    int space = Spaces.ofEpoch(number);
    Staging staging = parts.staging();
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
    Requeue beforeNewFields =
        Requeue.forNewFields(parts, space, drafts, queue, !phase.get().publishes());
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
    var lookUps = new GuessedLookUps(parts.history(), staging, space, queue, sweeps, said, signs);
    var places = new AddedPlaces(parts.erased(), queue, drafts);
    var guesses = new Guesses(parts, space, queue, drafts, places, signs, lookUps);
    amendments = new Amendments(parts, space, signs, guesses, places);
    stuckCalls = new StuckCalls(parts, amendments, rulings);
    handFixes = new HandFixes(parts, rulings, phase);
    publisher =
        new Publisher(
            parts, number, keys, queue, contexts, outbox, tallies, forecasts, fence, handFixes,
            frontier);
    var surveys =
        new Surveys(parts.history(), parts.readers(), keys, queue, drafts, contexts, publisher);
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
            new Rebaser(parts.history(), drafts, keys, queue, notices, messenger));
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
    var drafter =
        new Drafter(
            parts, number, keys, queue, contexts, findings, publisher, fence.seal(), tallies);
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
  }

  private void review(OpenKey key) {
    queue.review(key);
    publisher.review(key);
  }

  Position queuedFrom() {
    return marks.queuedFrom();
  }
}
