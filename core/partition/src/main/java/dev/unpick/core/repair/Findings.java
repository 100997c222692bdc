package dev.unpick.core.repair;

import dev.unpick.core.history.CommittedHistory;
import dev.unpick.core.history.Listings;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.CounterChanges;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.Message;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.replay.SerialGrant;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.replay.Visits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ancestry;
import dev.unpick.model.history.Call;
import dev.unpick.model.store.StoreReader;
import java.util.List;

/** Acts, on the partition's thread, on what drafting has found. */
final class Findings {
  private final Parts parts;
  private final RepairQueue queue;
  private final Sweeps sweeps;
  private final Drafts drafts;
  private final Tallies tallies;
  private final Forecasts forecasts;
  private final Notices notices;
  private final Messenger messenger;
  private final Scouting scouting;
  private final ReplaySerials serials;
  private final FenceAdmission fenceAdmission;
  private final Rulings rulings;
  private final MissedOrders missed;
  private final Overtaker overtaker;
  private final HandFixes handFixes;

  Findings(
      Parts parts,
      RepairQueue queue,
      Sweeps sweeps,
      Drafts drafts,
      Tallies tallies,
      Forecasts forecasts,
      Notices notices,
      Messenger messenger,
      Scouting scouting,
      ReplaySerials serials,
      FenceAdmission fenceAdmission,
      Rulings rulings,
      MissedOrders missed,
      Overtaker overtaker,
      HandFixes handFixes) {
    this.handFixes = handFixes;
    this.overtaker = overtaker;
    this.rulings = rulings;
    this.missed = missed;
    this.fenceAdmission = fenceAdmission;
    this.serials = serials;
    this.parts = parts;
    this.queue = queue;
    this.sweeps = sweeps;
    this.drafts = drafts;
    this.tallies = tallies;
    this.forecasts = forecasts;
    this.notices = notices;
    this.messenger = messenger;
    this.scouting = scouting;
  }

  /** Call it before the next job starts. See {@link RunAheadWindow#given}. */
  void pace(Visits visits, int keys, int given) {
    scouting.given(keys, given);
    visits.forEachJudged(scouting::visited);
  }

  /** Call it before a job's findings are taken. */
  void take(Visits visits, long executions) {
    parts.serials().storeDrawn();
    tallies.countExecutions(executions);
    visits.counts().forEach(tallies::count);
    count(visits.counters());
    fenceAdmission.earn(visits.requests());
    visits.forEachRedrafted(drafts::put);
    visits.forEachChange(tallies::countChange);
    visits.forEachRedrafted((position, _, _) -> missed.redrafted(position));
    overtaker.judged(visits);
    queue.used().add(visits.uses());
  }

  private void count(CounterChanges changes) {
    changes
        .sums()
        .forEach(
            (counter, sum) ->
                tallies.countMove(parts.service().cellName(counter.table(), counter.cell()), sum));
  }

  /** For a job's thread: reads what taking its findings will. */
  void prefetch(List<Finding> found, StoreReader store) {
    CommittedHistory history = parts.history().committedIn(store);
    for (Finding finding : found) {
      if (finding instanceof Finding.Drafted draft) {
        forecasts.prefetch(draft, store);
        history.prefetchIndex(draft.action().position(), draft.postings());
      }
    }
  }

  /** The job saw the actions up to a clock value. */
  void take(OpenKey key, Finding finding, long through, long now) {
    switch (finding) {
      case Finding.Drafted draft -> drafted(key, draft, now);
      case Finding.Amended amended -> amend(amended);
      case Finding.Changed changed -> notices.tell(changed.notice(), through);
      case Finding.Answered answered -> notices.answerChanged(answered.position(), answered.hash());
      case Finding.WouldMove move ->
          handFixes.planned(
              move, key.ranThrough > through ? Position.after(through) : Position.END);
      case Finding.WroteText text -> parts.history().willWrite(text.chars());
      case Finding.Send send -> messenger.send(send.to(), send.message());
      case Finding.NeedsSerials need -> grant(key, need);
    }
  }

  private void grant(OpenKey key, Finding.NeedsSerials need) {
    Position position = need.action().position();
    List<SerialGrant> grants = serials.grant(need);
    if (grants.size() < need.guesses().size()) {
      key.indexed(position, parts.staging().openBatch(), parts.staging().committedBatch());
    }
    queue.add(key, position, Visit.of(grants), false);
  }

  private void drafted(OpenKey key, Finding.Drafted draft, long now) {
    Action action = draft.action();
    Position position = action.position();
    long committed = parts.staging().committedBatch();
    forecasts.redrafted(draft, now);
    if (serials.isOutdated(draft)) {
      queue.add(key, position, Visit.PLAIN, false);
    }
    if (draft.postings().length > 0) {
      key.indexed(position, parts.history().index(position, draft.postings()), committed);
    }
    if (draft.postings().length > 0 && (action.hasMoved() || isNamedByAnOrder(action))) {
      // An order about one of its other positions may have come while the index lacked this one.
      key.indexed(position, parts.staging().openBatch(), committed);
      queue.add(key, position, Visit.PLAIN, false);
    }
    if (!draft.lookedUp().isEmpty()) {
      sweeps.indexed();
      // A notice that came while the job ran could not find this draft in the index.
      if (draft.listing() != Listings.WAITING
          && draft.lookedUp().stream().anyMatch(notices::contradict)) {
        queue.add(key, position, Visit.PLAIN, false);
      }
    }
  }

  private boolean isNamedByAnOrder(Action action) {
    return !action.position().isLive() && rulings.haveVerdictOn(action);
  }

  void amend(Finding.Amended amended) {
    Action parent = amended.parent();
    Call call = amended.call();
    int target = parts.catalog().targetOf(call);
    messenger.send(
        target,
        new Message.CallChange(
            parent.position(),
            parent.wallMicros(),
            amended.withdrawn() ? call.withInput("") : call,
            amended.withdrawn(),
            call.wasSentLive() ? scouting.hopsTo(parent.position()) + 1 : parent.depthOfCalls(),
            parts.calls().lastPacketTo(target),
            parent.isPosted(),
            Ancestry.of(call, parent),
            parent.rootEra()));
    tallies.countMessage(target);
  }

  /** A job makes no notices for a table without readers, and one may have registered meanwhile. */
  void tellLateReaders(Segment segment, Position from, Setting setting) {
    if (parts.readers().tables(parts.schema().tableCount()).equals(setting.readTables())) {
      return;
    }
    for (Segment.RowMark mark : segment.rows()) {
      RowRef row = mark.row();
      if (!setting.readTables().get(row.table())
          && parts.readers().isRead(row.table())
          && !Terms.isRange(row)) {
        notices.tellUnknown(row, mark.changed(), from, setting.through());
      }
    }
  }
}
