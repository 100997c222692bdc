package dev.unpick.core.machine;

import dev.unpick.core.DiskRoom;
import dev.unpick.core.GossipPeers;
import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Inquiry;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.dependents.PartitionReviews;
import dev.unpick.core.feed.ChangeLog;
import dev.unpick.core.history.Sweeper;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Posting;
import dev.unpick.core.live.Eraser;
import dev.unpick.core.live.Inbox;
import dev.unpick.core.live.LookAhead;
import dev.unpick.core.live.Lookups;
import dev.unpick.core.live.Reading;
import dev.unpick.core.live.Reported;
import dev.unpick.core.live.Reposts;
import dev.unpick.core.live.Requests;
import dev.unpick.core.live.Runner;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.outbox.OutboxHost;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.query.Queries;
import dev.unpick.core.recovery.CallRecovery;
import dev.unpick.core.recovery.Recovery;
import dev.unpick.core.recovery.SentCalls;
import dev.unpick.core.repair.RepairAttempt;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.core.state.Backlog;
import dev.unpick.core.state.ReadSets;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Query;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition's leader. It wires the live path, repair and the outbox together, and routes input.
 */
public final class Partition implements Machine, OutboxHost, Repairs.Host {
  private final Parts parts;
  private final Outbox outbox;
  private final Repairs repairs;
  private final PartitionReviews reviews;
  private final CoordinatorClient coordinatorClient;
  private final Lookups lookups;
  private final LookAhead lookAhead;
  private final Reading reading;
  private final Requests requests;
  private final Reposts reposts;
  private final Eraser eraser;

  /** Null unless the service is an attached database. */
  private final @Nullable Reported reported;

  private final Inbox inbox;
  private final SentCalls sentCalls;
  private final CallRecovery lostCalls;
  private final Recovery recovery;
  private final LastRestore lastRestore;
  private final EffectGate gate;
  private final Queries queries;
  private final Sweeper sweeper;
  private final StartupQueue startupQueue;
  private final CodeWatch codeWatch;
  private final Backlog questions;
  private final ChangeLog changes;
  private final Commands commands;
  private final ReadSets readSets;
  private Supplier<DiskRoom> room = () -> DiskRoom.ENOUGH;

  public Partition(Parts parts, long now) {
    this.parts = parts;
    questions = new Backlog(parts.staging());
    outbox =
        new Outbox(
            parts.staging(), parts.post(), parts.catalog(), parts.id(), parts.settings(), this);
    lastRestore = new LastRestore(parts.staging());
    repairs = new Repairs(parts, outbox, this);
    reviews = new PartitionReviews(parts, outbox);
    gate = new EffectGate(parts, repairs, lastRestore, now);
    outbox.guardWith(gate);
    lookups = new Lookups(parts, repairs);
    reading = new Reading(parts, repairs);
    lookAhead = new LookAhead(parts);
    var runner = new Runner(parts, repairs, lookups, lookAhead, outbox);
    lostCalls = new CallRecovery(parts, () -> repairs.standing().horizon(), this::requestVerdict);
    recovery =
        new Recovery(
            parts,
            lostCalls,
            outbox.links(),
            reviews::links,
            repairs,
            this::doubtUnfinished,
            outbox::mayHaveLeft,
            now);
    parts.clock().skipLost(now);
    outbox.leadAs(recovery.tenure());
    reported =
        Attached.is(parts.service().service())
            ? new Reported(parts, repairs, lookups, runner, outbox, this::requestVerdict)
            : null;
    coordinatorClient =
        new CoordinatorClient(
            parts, reported, repairs, outbox, reviews, recovery, lastRestore, gate);
    inbox = new Inbox(parts, repairs, lookups, runner, outbox, lostCalls);
    sentCalls = new SentCalls(parts, () -> repairs.standing().horizon());
    requests =
        new Requests(
            parts, repairs, lookups, runner, coordinatorClient::isBlocked, this::requestVerdict);
    reposts =
        new Reposts(
            parts.history(),
            parts.settings(),
            parts.staging(),
            requests,
            coordinatorClient::requestVerdict);
    eraser = new Eraser(parts, repairs, lookups, runner, outbox);
    sweeper =
        new Sweeper(
            parts.staging(),
            parts.history(),
            parts.rows(),
            parts.serials(),
            parts.counters(),
            // An open epoch must go on telling whomever it has told.
            (from, limit, before) ->
                repairs.isOpen() ? from : parts.readers().sweep(from, limit, before),
            parts.settings().retention());
    startupQueue = new StartupQueue(parts.post());
    codeWatch = new CodeWatch(parts, coordinatorClient::requestVerdict);
    readSets = new ReadSets(parts.staging());
    changes = new ChangeLog(parts.staging(), parts.erased());
    parts.rows().onRepaired(changes::repaired);
    queries = new Queries(parts, repairs, outbox, changes, coordinatorClient::isBlocked);
    commands =
        new Commands(
            parts,
            coordinatorClient,
            requests,
            inbox,
            reported,
            reading,
            readSets,
            lastRestore,
            outbox,
            queries,
            questions);
  }

  @Override
  public void resumed(long lineage, long partedMicros, long now) {
    recovery.resumed(lineage, partedMicros, lastRestore, now);
  }

  private void doubtUnfinished(HistoryLost loss, long now) {
    outbox.resumed(lastRestore.hasLostAnswers() ? 0 : loss.afterClock());
    inbox.wentBack(now);
    reviews.wentBack();
    gate.mayHaveMissed();
  }

  @Override
  public void rebooted() {
    outbox.rebooted();
  }

  @Override
  public void checkDeploymentsWith(LongPredicate runs) {
    gate.checkDeploymentsWith(runs);
  }

  @Override
  public void checkRoomWith(Supplier<DiskRoom> measure) {
    room = measure;
  }

  @Override
  public void gossipWith(GossipPeers peers) {
    coordinatorClient.gossipWith(peers);
  }

  @Override
  public void submit(long ticket, Command command, long now) {
    if (!letIn(now) && !(command instanceof Query)) {
      startupQueue.hold(ticket, command, now);
    } else {
      commands.serve(ticket, command, now);
    }
  }

  /** Returns whether commands may be served, and if so serves those that have waited for that. */
  private boolean letIn(long now) {
    boolean open = coordinatorClient.mayServe(now);
    if (open && !startupQueue.isEmpty()) {
      startupQueue.letIn((ticket, command) -> commands.serve(ticket, command, now));
    }
    return open;
  }

  @Override
  public void receive(byte[] message, long now) {
    noticePause(now);
    Envelope envelope = Envelope.CODEC.decode(message);
    if (envelope.from() == Catalog.COORDINATOR && !coordinatorClient.takePages(envelope, now)) {
      return;
    }
    // A service that this node has not loaded yet resends.
    if (envelope.from() <= parts.catalog().partitionCount() && recovery.admit(envelope, now)) {
      receive(envelope, now);
    } else if (envelope.from() == Catalog.COORDINATOR) {
      coordinatorClient.reportAgain();
    }
  }

  private void noticePause(long now) {
    if (gate.wasPaused(now)) {
      coordinatorClient.reportAgain();
    }
  }

  private void receive(Envelope envelope, long now) {
    int from = envelope.from();
    for (Frame frame : envelope.frames()) {
      switch (frame) {
        case Frame.Ping _ when from == Catalog.COORDINATOR -> coordinatorClient.reportAgain();
        case Frame.Ping _ -> parts.post().address(from);
        case Frame.Relayed it ->
            recovery.receive(it.message(), now).ifPresent(parcel -> receive(parcel, now));
        case Frame.Callers callers -> sentCalls.serve(from, callers);
        case Frame.LostCallers lost -> lostCalls.receive(from, lost, now);
        case Frame.Packet _ when room.get() == DiskRoom.NONE -> {} // Its sender keeps it.
        case Frame.Packet packet when packet.epoch() == 0 -> {
          if (coordinatorClient.isEnlisted()) {
            inbox.receive(from, packet, now);
          }
        }
        case Frame.Packet packet when packet.epoch() == Outbox.LINK ->
            outbox.links().receive(from, packet);
        case Frame.Packet packet when ReviewScope.isLink(packet.epoch()) ->
            reviews.receive(from, packet, now);
        case Frame.Packet packet -> repairs.receive(from, packet);
        case Frame.Ack ack when ack.epoch() == 0 ->
            parts.calls().acknowledged(from, ack.number(), now);
        case Frame.Ack ack when ack.epoch() == Outbox.LINK ->
            outbox.links().acknowledged(from, ack.number(), now);
        case Frame.Ack ack when ReviewScope.isLink(ack.epoch()) -> reviews.receive(from, ack, now);
        case Frame.Ack ack -> repairs.receive(from, ack, now);
        case Frame.Align align -> recovery.receive(from, align, now);
        case Frame.MissingCalls missing -> sentCalls.serve(from, missing);
        case Frame.FoundCalls page -> {
          if (coordinatorClient.isEnlisted()) {
            inbox.receive(from, page, now);
          }
        }
        case Frame.Hint hint -> repairs.receive(from, hint, now);
        case Frame.Fetch fetch when mayBeErased(fetch.row()) -> {} // Its reader asks again.
        case Frame.Peek peek when mayBeErased(peek.row()) -> {}
        case Frame.Fetch fetch -> reading.serve(from, fetch, now);
        case Frame.Peek peek -> reading.serve(from, peek, now);
        case Frame.Preview preview -> lookAhead.receive(from, preview);
        case Frame.Fetched fetched -> lookups.receive(fetched, now);
        case Frame.Control control -> {
          coordinatorClient.obey(
              ControlCodec.DIRECTIVE.decode(control.bytes()),
              Lineage.Mandate.CODEC.decode(control.lineage()),
              now);
          letIn(now);
        }
        case Frame.Unchanged directive -> coordinatorClient.hear(directive, now);
        case Frame.Store _ -> coordinatorClient.store();
        case Frame.Books _ -> {} // It has been taken before the stamps were checked.
        case Frame.Missed _ -> {} // Only the coordinator is told that.
        case Frame.Recall recall ->
            coordinatorClient.recall(Lineage.Recall.CODEC.decode(recall.bytes()));
        case Frame.Review review ->
            coordinatorClient.review(ReviewMessage.CODEC.decode(review.bytes()), now);
        case Frame.Inquiry inquiry -> answer(Inquiry.CODEC.decode(inquiry.bytes()), now);
        case Frame.Gossip gossip -> {
          coordinatorClient.hear(from, gossip, now);
          letIn(now);
        }
      }
    }
  }

  /** After a loss, a partition has rows whose erasure it has yet to hear of again. */
  private boolean mayBeErased(RowRef row) {
    return parts.loss().awaitsBlocks() || parts.erased().isQueued(row.key());
  }

  private void answer(Inquiry inquiry, long now) {
    Inquiry answered = inquiry.answered((Query.Opens) queries.answer(inquiry.question(), now));
    parts.post().send(Catalog.COORDINATOR, new Frame.Inquiry(Inquiry.CODEC.encode(answered)));
  }

  @Override
  public void tick(long now) {
    coordinatorClient.tick(now);
    letIn(now);
    startupQueue.tick(now);
    requests.tick(now);
    if (reported != null) {
      reported.tick(now);
    }
    reposts.tick();
    inbox.tick(now);
    lookAhead.tick();
    parts.serials().tick(now);
    eraser.tick(
        Math.min(sweeper.swept(), reported == null ? Long.MAX_VALUE : reported.swept()), now);
    changes.tick(now);
    readSets.tick(now);
    codeWatch.tick(repairs.standing().lastDone(), now);
    if (!repairs.isBounding()) {
      sweeper.tick(coordinatorClient.expiredBefore());
    }
  }

  @Override
  public boolean work(long now) {
    lookups.resumeCommitted(now);
    boolean hasRoom = room.get() == DiskRoom.ENOUGH;
    coordinatorClient.noteRoom(hasRoom, now);
    boolean calls = hasRoom && inbox.work(now);
    boolean postings = hasRoom && reposts.work(now);
    boolean receipts = reading.work();
    boolean searches = reviews.work();
    lookups.flush(now);
    return (hasRoom && parts.deployments().canRepair() && repairs.work(now))
        || calls
        || postings
        || receipts
        || searches;
  }

  @Override
  public List<Output.Send> hints() {
    return parts.post().takeHints();
  }

  @Override
  public boolean awaitsHint() {
    return repairs.awaitsHint() || lookups.isInUse() || followsChain();
  }

  @Override
  public boolean followsChain() {
    return lookAhead.awaitsPreview() || reading.isPeekedAt() || outbox.awaitsRoom();
  }

  @Override
  public boolean holdsUpASeal() {
    return repairs.isSealed();
  }

  @Override
  public boolean isDrainDue() {
    return outbox.isPumpDue();
  }

  @Override
  public boolean awaitsActivation() {
    return parts.deployments().isPending();
  }

  @Override
  public void retire() {
    requests.giveUpAll();
  }

  @Override
  public void activate(long now) {
    if (!coordinatorClient.mayActivate()) {
      return;
    }
    parts.deployments().activate(now);
    inbox.activated();
    codeWatch.activated();
  }

  @Override
  public Ready drain(long now) {
    noticePause(now);
    reading.drain(now);
    questions.drain(now);
    requests.drained();
    inbox.drained();
    if (coordinatorClient.isEnlisted()) {
      eraser.work(now);
    }
    outbox.pump(now);
    lookups.flush(now);
    recovery.flush(now);
    parts.calls().flush(now);
    reviews.flush(now);
    coordinatorClient.flush(now);
    parts.tail().flush();
    parts.clock().secure(now);
    recovery.stampMessages();
    return parts.post().drain(changes.record(parts.staging().seal(), now));
  }

  @Override
  public void committed(long batch) {
    parts.staging().committed(batch);
    parts.history().forgetCommitted(parts.workers().memory());
  }

  @Override
  public boolean isApplying(long repair) {
    RepairAttempt attempt = repairs.of(repair);
    return attempt != null && attempt.isApplying();
  }

  @Override
  public long holder(Position action, long earlier) {
    return gate.holder(action, earlier);
  }

  @Override
  public Releases releases() {
    return parts.code().releases();
  }

  @Override
  public long clock() {
    return parts.clock().read();
  }

  @Override
  public Outbox.LostTime lostTime() {
    return parts.loss().time();
  }

  @Override
  public boolean isErased(String key, Position action) {
    return parts.erased().hides(key, action, parts.history()::get);
  }

  @Override
  public long lastErasure() {
    return parts.erased().eras().current().heard();
  }

  @Override
  public Era eraOf(Position action) {
    Revised stored = parts.history().get(action);
    return stored == null ? Era.UNRECORDED.orThatOf(action) : stored.action().rootEra();
  }

  @Override
  public boolean mayHaveErasedData(String key, Position action) {
    return isErased(key, action) || parts.erased().mayHaveRowsOf(action);
  }

  @Override
  public void dispatch(Attempt attempt) {
    if (reported != null) {
      reported.dispatch(attempt);
    } else {
      parts.post().dispatch(attempt);
    }
  }

  @Override
  public void runResult(
      Origin.Result origin, String key, String handler, String input, boolean again, long payer) {
    inbox.add(
        new Delivery(origin, key, handler, input, eraOf(origin.action()))
            .againIf(again)
            .chargedTo(payer));
  }

  @Override
  public String inputOf(Position result) {
    Revised stored = Objects.requireNonNull(parts.history().get(result));
    return (stored.current().isCancelled() ? stored.action().run() : stored.current()).input();
  }

  @Override
  public void repost(Posting posting) {
    reposts.add(posting);
  }

  @Override
  public void requestVerdict(Ruling.Verdict verdict) {
    coordinatorClient.requestVerdict(verdict);
  }
}
