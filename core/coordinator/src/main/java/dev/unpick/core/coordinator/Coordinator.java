package dev.unpick.core.coordinator;

import dev.unpick.core.Machine;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.books.EarlyOrder;
import dev.unpick.core.control.Inquiry;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.link.Bundle;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.link.RelayMessage;
import dev.unpick.core.link.RelayStore;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.state.ReadSets;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.TopologyStore;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.store.Store;
import dev.unpick.model.topology.Safeguards;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The coordinator's leader. It is on no live write's path. */
public final class Coordinator implements Machine {
  private static final long STEP_MICROS = 2_000;

  /** A step visits every partition, and must leave time for taking their reports. */
  private static final long STEP_MICROS_PER_PARTITION = 3;

  /** It adds up the counts of those that a repair has touched. */
  private static final long STEP_MICROS_PER_TOUCHED = 20;

  /** For each so many partitions its caches are larger by the usual size, to hold a row of each. */
  private static final int PARTITIONS_PER_CACHE = 500;

  private static final long QUIET_MICROS_PER_PARTITION = 50;
  private static final long QUIET_STEP_MICROS = 50_000;

  private final Catalog catalog;
  private final Staging staging;
  private final Outputs post = new Outputs(Catalog.COORDINATOR);
  private final RelayStore relayStore;
  private final RepairStore repairStore;
  private final SecondApproval second;
  private final Endorsements endorsements;
  private final Accounts accounts;
  private final Scheduler scheduler;
  private final PlanSlots slots;
  private final Overtakers overtakers;
  private final BlockWatch blocks;
  private final OutdatedPlans outdated;
  private final StoredProgress storedProgress;
  private final Reports reports;
  private final UnreadReports unread;
  private final Nodes nodes;
  private final OrderPositions moments;

  private final Orders orders;
  private final ControlDesk desk;
  private final RepairSteps steps;
  private final Reversals reversals;
  private final Redos redos;
  private final RepairViews views;
  private final Maintenance maintenance;
  private final ReportValidator reportValidator;
  private final DirectiveSender directiveSender;
  private final AuditTrail trail;
  private final StandingOrders standing;
  private final ReadSets readSets;
  private final WebhookStore webhooks;
  private final TopologyStore topology;
  private final LastRestore lastRestore;
  private final Erasures erasures;
  private final ErasureOrders erasureOrders;
  private final EffectOrders effectOrders;
  private final RollCall rollCall;
  private final EarlyBlocks earlyBlocks;

  /** Null in a reader, whose answers wait for nothing. */
  private final @Nullable Copying copying;

  /** By epoch. */
  private final Map<Long, RepairProgress> courses = new TreeMap<>();

  private long steppedAt;

  private boolean news;

  /** It answers questions about a store in its first drain. Its batches must not be applied. */
  public static Machine reader(Catalog catalog, Settings settings, Store store, long now) {
    return new Coordinator(catalog, settings, store, 0, now, false);
  }

  public Coordinator(Catalog catalog, Settings settings, Store store, long term, long now) {
    this(catalog, settings, store, term, now, true);
  }

  private Coordinator(
      Catalog catalog, Settings settings, Store store, long term, long now, boolean leads) {
    this.catalog = catalog;
    int caches = 1 + catalog.partitionCount() / PARTITIONS_PER_CACHE;
    staging = new Staging(store, term, Math.multiplyExact(caches, settings.cacheEntries()));
    relayStore = new RelayStore(staging, post);
    staging.relyOnlyOn(Books::include);
    repairStore = new RepairStore(staging);
    topology =
        new TopologyStore(staging, Safeguards.of(settings.approvals(), settings.retention()));
    second =
        new SecondApproval(
            topology::safeguards, repairStore, new LoneSpending(staging, () -> steppedAt));
    endorsements = new Endorsements(staging, topology::safeguards, repairStore);
    slots = new PlanSlots(repairStore);
    scheduler = new Scheduler(staging, repairStore, second, slots, topology::holdsRepairs);
    outdated = new OutdatedPlans(repairStore);
    storedProgress = new StoredProgress(staging);
    trail = new AuditTrail(staging);
    standing = new StandingOrders(staging, trail);
    readSets = new ReadSets(staging);
    lastRestore = new LastRestore(staging);
    reports = new Reports(staging, catalog);
    rollCall = new RollCall(staging, repairStore, reports);
    earlyBlocks = new EarlyBlocks(staging, repairStore);
    var answers = new FirstAnswers(staging, repairStore, rollCall);
    webhooks = new WebhookStore(staging, repairStore, trail, answers);
    effectOrders = new EffectOrders(answers, endorsements, standing, trail);
    nodes = new Nodes(reports);
    accounts = new Accounts(repairStore, reports, second);
    moments = new OrderPositions(staging, reports, now);

    reversals = new Reversals(repairStore);
    blocks = new BlockWatch(catalog, repairStore, reports, this::courseOf);
    overtakers = new Overtakers(repairStore, reports, second, slots, scheduler, this::courseOf);
    redos = new Redos(staging, repairStore, reversals);
    views =
        new RepairViews(
            catalog, repairStore, this::courseOf, blocks, redos, reversals, overtakers, second);
    orders =
        new Orders(
            staging,
            repairStore,
            answers,
            earlyBlocks,
            reversals,
            second,
            standing,
            moments,
            catalog,
            repair -> views.view(repair, List.of(), steppedAt));
    steps =
        new RepairSteps(
            repairStore,
            reports,
            post,
            second,
            overtakers,
            orders,
            redos,
            reversals,
            new TreeMap<>());
    erasures = new Erasures(staging);
    desk =
        new ControlDesk(repairStore, orders, endorsements, slots, views, erasures, post::respond);
    erasureOrders = new ErasureOrders(staging, catalog, erasures, answers, endorsements, standing);
    maintenance = new Maintenance(staging, repairStore, reports, post, topology::safeguards, now);
    reportValidator =
        new ReportValidator(
            staging, lastRestore, erasures, repairStore, redos, reports, rollCall, post, term, now);
    unread =
        new UnreadReports(new Reception(reports, reportValidator, repairStore, erasures, post));
    repairStore.open().stream()
        .filter(plan -> plan.kind == Repair.Kind.PROBE)
        .forEach(repairStore::discard);
    redos.redraftEarlier(staging, now);
    RestoredOrders.takeOver(lastRestore, repairStore, now);
    new RunningRelease(staging).note(catalog.fingerprint());
    directiveSender = new DirectiveSender(post, reports, reportValidator, rollCall);
    if (lastRestore.wasUneven() && lastRestore.holdsEffects()) {
      rollCall.openFor(lastRestore.lineage());
    }
    copying =
        leads
            ? new Copying(
                staging, post, reports, reportValidator.beginTenure(), lastRestore.lineage(), now)
            : null;
    if (copying != null) {
      erasures.endings.placePagesWith(copying::nextPlace);
    }
    takeOver(Rebuild.in(staging), now);
    schedule();
  }

  /** The first leader after {@link Rebuilding} opens the roll call, and gives the saved orders. */
  private void takeOver(Register<Rebuild> stored, long now) {
    Rebuild rebuild = stored.get();
    if (rebuild.stage != Rebuild.Stage.APPLIED) {
      return;
    }
    long lastLineage = repairStore.coordinatorState().lineage;
    reportValidator.resumed(Math.max(rebuild.lineage, lastLineage + 1), rebuild.isWhole);
    for (EarlyOrder early : rebuild.orders) {
      try {
        // The pages have those of an earlier resume, if they have that resume.
        if (early.lineage() == rebuild.lineage || early.lineage() > lastLineage) {
          var _ = orders.take(early.order(), now);
        }
      } catch (Refusal _) {
        // It waits for the end of the roll call, or its refusal is stored under its key.
      }
    }
    stored.set(rebuild.over());
  }

  @Override
  public void submit(long ticket, Command command, long now) {
    reports.listening().advance(now);
    unread.readAll(now);
    if (copying != null) {
      copying.expect(ticket, command);
    }
    if (command instanceof Control control) {
      long before = repairStore.revocations().lastBlockChange();
      if (desk.submit(ticket, control, now)) {
        long version = repairStore.revocations().lastBlockChange();
        if (copying != null && version != before && control instanceof Control.Revoke order) {
          copying.noteBlock(order, version, now);
        }
        schedule();
      }
      return;
    }
    Reply reply;
    try {
      reply =
          switch (command) {
            case Command.ListVerdicts list ->
                repairStore
                    .verdicts()
                    .list(
                        repairStore.findOrThrow(list.repair()),
                        list.action(),
                        list.paging(),
                        erasures::shown);
            case ReadSetCommand reads -> readSets.submit(reads, now);
            case WebhookCommand webhook -> webhooks.submit(webhook, now);
            case ErasureCommand erasure ->
                erasureOrders.submit(erasure, topology.safeguards(), maintenance.expiry, now);
            case RestoreCommand.ReleaseRestore _ when rollCall.isOpen() ->
                throw rollCall.notYet("Until then outside effects stay held");
            case RestoreCommand restore ->
                lastRestore.submit(
                    restore,
                    repairStore.revocations().current(),
                    repairStore.openRevocations(),
                    RestoredOrders.unrecorded(repairStore));
            case Command.Endorse order -> effectOrders.endorse(order, now);
            case AuditCommand.Note note -> effectOrders.record(note, now);
            case AuditCommand.Admit _ when rollCall.isOpen() ->
                throw rollCall.notYet("Until then it cannot say who is revoked");
            case AuditCommand.Admit(Caller caller) ->
                new Command.Vouch(caller).answer(repairStore.revocations().current()::isBlocked);
            case AuditCommand audit -> trail.submit(audit, now);
            case Command.SaveTopology save ->
                topology.save(save.topology(), save.basedOn(), this::isAtRest);
            case Query.ShowRepairWaits query ->
                new Waits(catalog, repairStore, blocks, this::courseOf)
                    .answer(query, maintenance.expiry, now);
            case Query.ShowStanding query ->
                new Query.Stands(repairStore.standing(query.principal()));
            case Query.ListQuestions _ -> new Query.Questions(repairStore.questions().open());
            case Query.ListItems list -> repairStore.questions().items(list);
            case Command.Vouch vouch ->
                vouch.answer(repairStore.revocations().current()::isBlocked);
            default -> Reply.refuse(Problem.BAD_REQUEST, "That is a command for a partition");
          };
    } catch (Refusal e) {
      reply = e.refusal();
    }
    post.respond(ticket, reply);
  }

  /** Whether no partition is publishing a repair, or has yet to hear of one's end. */
  private boolean isAtRest() {
    return repairStore.inHand(repair -> repair.phase().isApplying()).isEmpty()
        && reports.all(report -> report.lastDone() == repairStore.coordinatorState().lastDone);
  }

  private @Nullable RepairProgress courseOf(Repair repair) {
    return repair.attempt == null ? null : courses.get(repair.epoch());
  }

  @Override
  public void receive(byte[] message, long now) {
    reports.listening().advance(now);
    if (Bundle.is(message)) {
      Bundle bundle = Bundle.CODEC.decode(message);
      nodes.take(bundle, now);
      for (Bundle.Item item : bundle.items()) {
        receive(Envelope.CODEC.decode(item.envelope()), bundle.node(), now);
      }
      if (copying != null) {
        bundle.leading().forEach(partition -> copying.hear(partition, bundle.node(), now));
      }
    } else {
      receive(Envelope.CODEC.decode(message), "", now);
    }
  }

  private void receive(Envelope envelope, String node, long now) {
    if (copying != null) {
      copying.take(envelope, node, now);
    }
    if (!reportValidator.check().admit(envelope, now)) {
      return;
    }
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Control report) {
        unread.add(envelope.from(), report, now);
        news = true;
      } else if (frame instanceof Frame.Unchanged word) {
        unread.add(envelope.from(), word, now);
      } else if (frame instanceof Frame.Ping) {
        post.address(envelope.from());
        directiveSender.askedBy(envelope.from());
      } else {
        unread.read(envelope.from(), now);
        receive(envelope.from(), frame, now);
      }
    }
  }

  private void receive(int from, Frame frame, long now) {
    if (frame instanceof Frame.Missed) {
      directiveSender.missedBy(from);
      news = true;
    } else if (frame instanceof Frame.Recall page) {
      reportValidator.take(from, Lineage.Recall.CODEC.decode(page.bytes()), now);
      schedule();
    } else if (frame instanceof Frame.Relayed(RelayMessage message)) {
      relayStore.take(from, message);
    } else if (frame instanceof Frame.Review review) {
      maintenance.receive(from, ReviewMessage.CODEC.decode(review.bytes()), now);
      news = true;
    } else if (frame instanceof Frame.Inquiry answer) {
      steps.take(from, Inquiry.CODEC.decode(answer.bytes()));
    }
  }

  @Override
  public void checkBacklogWith(LongSupplier unreadMicros) {
    reports.listening().checkBacklogWith(unreadMicros);
  }

  @Override
  public void tick(long now) {
    readSets.tick(now);
  }

  @Override
  public boolean work(long now) {
    return false;
  }

  @Override
  public Ready drain(long now) {
    reports.listening().advance(now);
    // However long a step takes, all that had arrived before it is read before the next.
    if (now < steppedAt
        || reports.listening().readThrough() - steppedAt >= pauseMicros()
        || (desk.hasOrders() && staging.hasChanges())) {
      unread.readAll(now);
      step(now);
    }
    desk.answerOrders(now);
    if (copying == null) {
      return post.drain(staging.seal());
    }
    long lineage = Math.max(repairStore.coordinatorState().lineage, lastRestore.lineage());
    return nodes.bundle(copying.drain(lineage, reportValidator.check()::stampMessages, now), now);
  }

  private long pauseMicros() {
    boolean quiet = courses.isEmpty() && !news;
    return Math.max(
        quiet
            ? QUIET_STEP_MICROS
            : Math.max(STEP_MICROS, STEP_MICROS_PER_TOUCHED * reports.touched()),
        (quiet ? QUIET_MICROS_PER_PARTITION : STEP_MICROS_PER_PARTITION)
            * catalog.partitionCount());
  }

  private void step(long now) {
    steppedAt = now;
    news = false;
    RollCall.Findings findings = rollCall.close();
    if (findings != null) {
      new AfterRollCall(repairStore, redos, reportValidator, earlyBlocks, orders, webhooks)
          .run(findings, now);
      endorsements.dropRevoked();
      // What a report sets off has waited, and an unchanged one would not be sent again.
      reports.partitions().forEach(partition -> post.send(partition, new Frame.Ping()));
    }
    if (!rollCall.isOpen()) {
      advanceRepairs(now);
    } else if (rollCall.hasHeardAny()) {
      earlyBlocks.enforce(now);
    }
    schedule();
    direct(now);
  }

  private void advanceRepairs(long now) {
    reportValidator.heedLosses(now);
    repairStore.moves().listSome(now);
    schedule();
    blocks.confirmBlocks(now);
    for (Repair repair : repairStore.openInHand()) {
      RepairProgress course = courseOf(repair);
      if (course != null) {
        steps.advance(repair, course, now);
      }
      outdated.review(repair, course, now);
      second.review(repair, course, now);
    }
    outdated.discardContradicted(now);
    blocks.confirmEnds();
    redos.release();
    new Relapses(repairStore).releasePublished(second, now);
    accounts.run(now);
    settleResumed();
    slots.observe(views::isReadable, now);
    scheduler.timePlans(views::isReadable, now);
    maintenance.run(now);
    erasures.tidy(repairStore, reports, now);
    overtakers.run(now);
  }

  private void direct(long now) {
    reports.save(now);
    moments.tick(now);
    reports.enlist();
    directiveSender.direct(repairStore, courses, topology.deployment(), now);
    relayStore.run(
        courses.isEmpty() ? List.of() : reports.partitions(),
        reports::peersOf,
        partition -> reports.isSilent(partition, now),
        now);
  }

  private void settleResumed() {
    List<Repair> lifted = repairStore.inHand(repair -> repair.hold == Repair.Hold.LIFTED);
    List<Long> withheld = repairStore.withheld();
    if (!lifted.isEmpty()
        && repairStore.applying() == null
        && reports.all(
            report ->
                report.lastDone() == repairStore.coordinatorState().lastDone
                    && report.withheld().equals(withheld)
                    && report.unanswered() == 0
                    && report.followUps().isEmpty())) {
      lifted.forEach(repair -> repairStore.hold(repair, Repair.Hold.NONE));
    }
  }

  private void schedule() {
    if (rollCall.isOpen()) {
      courses.clear();
      steps.keepCascadesOf(List.of());
      return;
    }
    new Relapses(repairStore).dropOutdatedDrafts();
    overtakers.dropOrphans();
    scheduler.run();
    var epochs = new HashSet<Long>();
    for (Repair repair : repairStore.openInHand()) {
      if (repair.attempt != null) {
        epochs.add(repair.epoch());
        courses.computeIfAbsent(
            repair.epoch(), _ -> new RepairProgress(repair, repairStore, reports, storedProgress));
      }
    }
    courses.keySet().retainAll(epochs);
    steps.keepCascadesOf(repairStore.openInHand());
  }

  @Override
  public void committed(long batch) {
    staging.committed(batch);
    if (copying != null) {
      copying.committed(batch);
    }
  }
}
