package dev.unpick.core.coordinator;

import dev.unpick.core.control.Epochs;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.coordinator.HeededLosses.Heeded;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.loss.HistoryCheck;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.loss.LeaderTerms;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Spaces;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Lets a partition's reports in, and lets it obey this leader, only if all that it has from the
 * coordinator is in this history. Otherwise a resume or a restore has lost some, and what the
 * partition has is taken over first. It also finds out if the partition has lost something.
 *
 * <p>A leader that has been replaced finds partitions ahead too. It commits nothing.
 */
final class ReportValidator {
  private final RepairStore repairStore;
  private final LastRestore lastRestore;
  private final Erasures erasures;
  private final Redos redos;
  private final Reports reports;
  private final RollCall rollCall;
  private final Catalog catalog;
  private final Outputs post;
  private final HistoryCheck check;
  private final LeaderTerms tenures;
  private final LostRevocations lostRevocations;
  private final HeededLosses heeded;
  private final Map<Integer, Lineage.Stamp> vetted = new HashMap<>();
  private final Map<Integer, Survey> surveys = new HashMap<>();
  private final LossReports lossReports = new LossReports();

  /** A partition's latest word, and its revocation log as far as that has been read. */
  private record Survey(Report report, Lineage.Footing footing, LostRevocations.Reading log) {}

  ReportValidator(
      Staging staging,
      LastRestore lastRestore,
      Erasures erasures,
      RepairStore repairStore,
      Redos redos,
      Reports reports,
      RollCall rollCall,
      Outputs post,
      long term,
      long now) {
    this.lastRestore = lastRestore;
    this.erasures = erasures;
    this.redos = redos;
    this.reports = reports;
    this.rollCall = rollCall;
    catalog = reports.catalog();
    this.repairStore = repairStore;
    this.post = post;
    var issued =
        new LeaderTerms.Issued(
            repairStore.coordinatorState().lastEpoch, repairStore.coordinatorState().lastRepair, 0);
    tenures = new LeaderTerms(staging, Spaces.CONTROL, term, issued, now);
    check =
        new HistoryCheck(
            staging,
            post,
            tenures,
            () -> repairStore.coordinatorState().lastRepair,
            new HistoryCheck.Listener() {
              // A keeper may have heard of an order that no directive has followed.
              @Override
              public void lost(int witness, Lineage.Stamp heard, long now) {
                doubtTheBooks();
              }
            });
    heeded = repairStore.heededLosses();
    lostRevocations = new LostRevocations(staging, repairStore.revocations());
  }

  /** Call it once after a resume, when the pages that are left have been applied. */
  void resumed(long lineage, boolean isWhole) {
    boolean wasWhole = rollCall.isWhole();
    lostRevocations.resumed(lineage);
    repairStore.amend().lineage = lineage;
    rollCall.openFor(lineage);
    rollCall.open().followsAResume = true;
    rollCall.open().isWhole = isWhole && wasWhole;
  }

  private void doubtTheBooks() {
    if (rollCall.isOpen()) {
      rollCall.open().isWhole = false;
    }
  }

  /** Its first stamp changes the books, so this must come before a leader's first seal. */
  long beginTenure() {
    return tenures.stamp(0).tenure();
  }

  Lineage.Mandate mandateFor(int partition) {
    Heeded loss = heeded.of(partition);
    return new Lineage.Mandate(
        tenures.stamp(repairStore.coordinatorState().lastRepair),
        vetted.get(partition),
        loss.foundAt(),
        repairStore.questions().isOpen(LossQuestions.of(loss.redo())),
        lastRestore.forNewcomers(),
        erasures.nextFor(partition),
        erasures.takenBy(partition),
        erasures.lastStamp(),
        erasures.firstLiveStamp(),
        erasures.purges(),
        erasures.endings.purgedPages());
  }

  HistoryCheck check() {
    return check;
  }

  boolean admit(int partition, Report report, Lineage.Footing footing, long now) {
    if (!isAhead(footing) && lostRevocations.knows(footing.digest())) {
      vetted.put(partition, footing.obeyed());
      closeStrayEpochs(report);
      rollCall.hear(partition);
      if (!rollCall.isOpen()) {
        erasures.askAboutLost(footing, repairStore, now);
      }
      if (footing.lossFoundAt() > heeded.of(partition).foundAt()) {
        doubtTheBooks(); // The last pages may have been only there.
        lossReports.add(new LossReports.Loss(partition, report, footing), now);
        heedLosses(now);
      }
      return footing.lossFoundAt() <= heeded.of(partition).foundAt();
    }
    Survey last = surveys.get(partition);
    LostRevocations.Reading log =
        last != null && last.footing.digest() == footing.digest()
            ? last.log
            : lostRevocations.new Reading();
    surveys.put(partition, new Survey(report, footing, log));
    ask(partition, footing, log);
    return false;
  }

  /** Call it in each step. No leader of those partitions has obeyed a directive since its loss. */
  void heedLosses(long now) {
    if (rollCall.isOpen()) {
      return;
    }
    Repair open = repairStore.applying();
    List<LossReports.Loss> due = lossReports.takeDue(open != null && open.redo != null, now);
    if (due.isEmpty()) {
      return;
    }
    repairStore.amend().losses++;
    var losses = new TreeMap<Integer, HistoryLost>();
    long lastDone = Long.MAX_VALUE;
    for (LossReports.Loss loss : due) {
      forgetLost(loss.partition(), loss.report(), loss.footing());
      losses.put(loss.partition(), loss.footing().lost());
      lastDone = Math.min(lastDone, loss.footing().left().lastDone());
    }
    Repair redo = redos.partitionsWentBack(losses, lastDone, now);
    var questions = new LossQuestions(repairStore, catalog);
    for (LossReports.Loss loss : due) {
      Lineage.Footing footing = loss.footing();
      questions.ask(redo, loss.partition(), footing.lost(), footing.left(), now);
      heeded.put(loss.partition(), new Heeded(footing.lossFoundAt(), redo.id));
    }
  }

  private void forgetLost(int partition, Report report, Lineage.Footing footing) {
    CoordinatorState coordinatorState = repairStore.amend();
    Report last = reports.of(partition);
    if (last == null || last.version().tenure() != report.version().tenure()) {
      coordinatorState.followUpsTaken.put(
          partition, report.firstFollowUp()); // Later numbers are used again.
      coordinatorState.followUpsUnderWay.remove(partition);
    }
    if (footing.left().lastDone() < coordinatorState.lastDone || report.unanswered() > 0) {
      abandonNetting(partition);
    }
  }

  /** Its service's partitions may no longer agree on the rounds of the epochs that are done. */
  private void abandonNetting(int partition) {
    var service = partition <= catalog.partitionCount() ? catalog.ofPartition(partition) : null;
    if (service != null && service.partitions() > 1) {
      CoordinatorState state = repairStore.amend();
      for (int index = 0; index < service.partitions(); index++) {
        state.nettingLostThrough.put(service.firstPartition() + index, state.lastDone);
      }
    }
  }

  /** A partition may know of a lost epoch only from a peer. Passing its number closes it there. */
  private void closeStrayEpochs(Report report) {
    for (Report.Progress each : report.drafts()) {
      long epoch = each.epoch();
      boolean odd = Epochs.isOdd(epoch);
      CoordinatorState state = repairStore.coordinatorState();
      if (epoch > (odd ? state.lastOddEpoch() : state.lastEpoch)) {
        repairStore.amend().begun(odd ? 0 : epoch, odd ? epoch : 0);
      }
    }
  }

  /** The numbers count too, since a store of value format 2 has no stamp. */
  private boolean isAhead(Lineage.Footing footing) {
    return !tenures.includes(footing.obeyed())
        || footing.standing().lastEpoch() > repairStore.coordinatorState().lastEpoch
        || footing.standing().lastDone() > repairStore.coordinatorState().lastDone;
  }

  private void ask(int partition, Lineage.Footing footing, LostRevocations.Reading log) {
    var question = new Lineage.Recall(footing.digest(), log.version(), List.of());
    post.send(partition, new Frame.Recall(Lineage.Recall.CODEC.encode(question)));
  }

  void take(int partition, Lineage.Recall page, long now) {
    Survey survey = surveys.get(partition);
    if (survey == null
        || survey.footing.digest() != page.digest()
        || survey.log.version() != page.after()) {
      return;
    }
    page.changes().forEach(survey.log::take);
    if (survey.log.version() < survey.report.blockVersion()) {
      ask(partition, survey.footing, survey.log);
      return;
    }
    surveys.remove(partition);
    long lastKept = rollCall.lastKeptRepair();
    var lost =
        new LostOrders(repairStore, lastKept, survey.report, survey.footing, survey.log, now);
    lost.takeOverDiscards();
    long lastDone = repairStore.coordinatorState().lastDone;
    boolean published = false;
    boolean wasAhead = isAhead(survey.footing);
    if (wasAhead) {
      repairStore.amend().losses++;
      published = lost.takeOverNumbers(tenures.shared(survey.footing.obeyed()));
      tenures.adopt(survey.footing.obeyed());
      catalog.services().forEach(service -> abandonNetting(service.firstPartition()));
    }
    Revocations before = repairStore.revocations().current();
    LostRevocations.Merge merge = survey.log.merge(survey.footing.digest());
    List<PrincipalState> changed =
        Stream.concat(merge.changed().stream(), merge.overruled().stream()).distinct().toList();
    lost.takeOverRevocations(changed, merge.finished());
    lost.ask(merge.overruled());
    if (!wasAhead && changed.isEmpty() && !merge.patched()) {
      return;
    }
    repairStore.amend().wentBackMicros = now;
    RollCall.Findings findings = rollCall.open(); // Nobody may have announced the loss.
    findings.lastKeptRepair = lastKept;
    findings.isWhole = false;
    changed.forEach(state -> findings.principals.add(state.principal()));
    // Gossip may have brought this partition the rulings of repairs that it has not seen.
    boolean ruled =
        merge.patched()
            || !merge.overruled().isEmpty()
            || changed.stream()
                .anyMatch(state -> !state.inForce().equals(before.of(state.principal()).inForce()));
    if (published || ruled) {
      // Decisions may have been done without this partition.
      long from = Math.min(lastDone, survey.report.lastDone()) + 1;
      findings.redoFrom = Math.min(from, Objects.requireNonNullElse(findings.redoFrom, from));
      findings.unrecorded |= ruled || lastDone < repairStore.coordinatorState().lastDone;
    }
  }
}
