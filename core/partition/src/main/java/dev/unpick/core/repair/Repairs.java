package dev.unpick.core.repair;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Epochs;
import dev.unpick.core.control.Outage;
import dev.unpick.core.control.Overtaking;
import dev.unpick.core.control.Report;
import dev.unpick.core.exec.Source;
import dev.unpick.core.history.PastValues;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Posting;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.outbox.OutboxHost;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Message;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Problem;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's open epochs, and what they mean for live traffic. */
public final class Repairs {
  /** What a redo leaves for its partition to do. */
  public interface Host {
    /** Has the coordinator apply a verdict in a follow-up repair. */
    void requestVerdict(Ruling.Verdict verdict);

    /** Runs a posting again, unless it is in this history. */
    void repost(Posting posting);
  }

  private final Host host;
  private final Parts parts;
  private final Outbox outbox;

  private final OrphanedOrders orphans;
  private final Register<Directive.Standing> standing;
  private final Register<List<Long>> epochs;
  private final Register<Long> lostThrough;
  private final Map<Long, RepairAttempt> open = new TreeMap<>();

  /** Whether the coordinator has checked this leader's history. */
  private boolean directed;

  public Repairs(Parts parts, Outbox outbox, Host host) {
    this.host = host;
    orphans =
        new OrphanedOrders(parts.history(), parts.id(), parts.staging(), host::requestVerdict);
    this.parts = parts;
    this.outbox = outbox;

    standing =
        parts
            .staging()
            .register(
                Spaces.META, Tables.Meta.STANDING, ControlCodec.STANDING, Directive.Standing.NONE);
    epochs =
        parts.staging().register(Spaces.META, Tables.Meta.OPEN_EPOCHS, Codec.NUMBERS, List.of());
    lostThrough =
        parts
            .staging()
            .register(Spaces.PACKETS, Tables.Packets.EPOCHS_LOST_THROUGH, Codec.NUMBER, 0L);
    epochs
        .get()
        .forEach(
            epoch -> open.put(epoch, new RepairAttempt(epoch, parts, outbox, open, orphans, host)));
  }

  public Directive.Standing standing() {
    return standing.get();
  }

  /** The epoch that drafts a repair here, if there is one. */
  public @Nullable RepairAttempt of(long repair) {
    return open.values().stream().filter(each -> each.repair() == repair).findFirst().orElse(null);
  }

  /** Null if the epoch is closed. Peers may speak of an epoch before the coordinator does. */
  private @Nullable RepairAttempt epoch(long epoch) {
    if (!standing.get().hasBegun(epoch) && !open.containsKey(epoch)) {
      parts.staging().begin(Spaces.ofEpoch(epoch));
      parts.staging().begin(Spaces.ofRevisions(epoch));
      open.put(epoch, new RepairAttempt(epoch, parts, outbox, open, orphans, host));
      epochs.set(List.copyOf(open.keySet()));
    }
    return open.get(epoch);
  }

  /** Whether a directive has to wait, until an epoch that it closes has ended alone. */
  public boolean holdsUp(Directive directive, long now) {
    // One that overtakes goes first, since the one ahead may be paused until then.
    for (long epoch : epochs.get()) {
      RepairAttempt each = Objects.requireNonNull(open.get(epoch));
      if (each.overtakes() && directive.closes(epoch)) {
        boolean owed = epoch == directive.unfinished() && epoch > lostThrough.get();
        if ((owed && each.publishAsVoted(now)) || each.endAlone()) {
          return true;
        }
        close(epoch);
      }
    }
    boolean waits = false;
    for (var each : open.entrySet()) {
      waits |= directive.closes(each.getKey()) && each.getValue().endAlone();
    }
    return waits;
  }

  /**
   * Takes a directive that is newer than all before it.
   *
   * @param mayBegin whether an epoch that has no rulings yet may take them
   * @param silent the peers whose counts of this partition's packets may include some that it has
   *     lost
   */
  public void follow(Directive directive, boolean mayBegin, Set<Integer> silent, long now) {
    directed = true;

    for (long epoch : epochs.get()) {
      if (directive.closes(epoch)) {
        RepairAttempt each = Objects.requireNonNull(open.get(epoch));
        if (epoch <= directive.patchesDone() && each.correctsCalls() && !each.isActive()) {
          parts.deployments().keep(each.patches());
        }
        close(epoch);
      }
    }
    for (Directive.Drive drive : directive.drafts()) {
      RepairAttempt driven = Objects.requireNonNull(epoch(drive.epoch()));
      if (mayBegin || driven.repair() != 0) {
        driven.drive(drive, silent, directive.standing().horizon(), now);
      }
    }
    if (directive.standing().horizon() > standing.get().horizon()) {
      parts.counters().expireBefore(directive.standing().horizon());
    }
    if (!directive.standing().equals(standing.get())) {
      standing.set(directive.standing());
    }
  }

  private void close(long epoch) {
    Objects.requireNonNull(open.remove(epoch)).close();
    if (open.isEmpty()) {
      parts.erased().progress().epochsClosed();
    }
    epochs.set(List.copyOf(open.keySet()));
  }

  public void receive(int from, Frame.Packet packet) {
    RepairAttempt each = epoch(packet.epoch());
    if (each != null) {
      each.receive(from, packet);
    }
  }

  public void receive(int from, Frame.Ack ack, long now) {
    RepairAttempt each = open.get(ack.epoch());
    if (each != null) {
      each.acknowledged(from, ack.number(), now);
    }
  }

  public void receive(int from, Frame.Hint hint, long now) {
    RepairAttempt each = open.get(hint.epoch());
    if (each != null) {
      each.receive(from, hint, now);
    }
  }

  public List<Links<?>> links() {
    return open.entrySet().stream()
        .filter(each -> maySend(each.getKey()) && !each.getValue().isAlone())
        .<Links<?>>map(each -> each.getValue().links())
        .toList();
  }

  public boolean awaitsHint() {
    return !open.isEmpty() && open.values().stream().anyMatch(RepairAttempt::awaitsHint);
  }

  public boolean work(long now) {
    boolean more = false;
    for (RepairAttempt each : open.values()) {
      more |= each.work(now);
    }
    return more;
  }

  /** Returns whether there is news for the coordinator. */
  public boolean flush(long now) {
    boolean news = false;
    List<Position> refiled = outbox.takeRefiled();
    for (var each : open.entrySet()) {
      each.getValue().forecastAgain(refiled, now);
      news |= each.getValue().flush(now, maySend(each.getKey()));
    }
    return news;
  }

  /** The frontier may rest on work that is lost here, and a message could fall below it. */
  private boolean maySend(long epoch) {
    return directed && epoch > lostThrough.get();
  }

  /** This partition has lost some of its history. The coordinator will close all that is open. */
  public void wentBack() {
    // A coordinator that has gone back too may never get as far as one that only peers spoke of.
    open.keySet().stream().filter(standing.get()::hasBegun).forEach(lostThrough::set);
  }

  public boolean isOpen() {
    return !open.isEmpty();
  }

  /** Whether no open epoch has had anything to do here. */
  public boolean areBystanders() {
    return open.isEmpty() || open.values().stream().allMatch(RepairAttempt::isBystander);
  }

  public Set<Long> applyingEpochs() {
    return epochsThat(RepairAttempt::isApplying).collect(Collectors.toSet());
  }

  /** See {@link Report#withoutSlips}. */
  public List<Long> epochsWithoutSlips() {
    return epochsThat(RepairAttempt::hasNoSlips).toList();
  }

  private Stream<Long> epochsThat(Predicate<RepairAttempt> test) {
    return open.entrySet().stream().filter(it -> test.test(it.getValue())).map(Map.Entry::getKey);
  }

  /** Whether the frontier waits for this partition's clock. */
  public boolean isBounding() {
    return open.values().stream().anyMatch(each -> each.isApplying() && each.isActive());
  }

  public boolean isThroughWithSeal() {
    return open.values().stream().anyMatch(RepairAttempt::isThroughWithSeal);
  }

  public boolean isSealed() {
    return open.values().stream().anyMatch(each -> each.fence().seal().holds());
  }

  /** Whether nothing that the coordinator could answer to a report would let work here go on. */
  public boolean hasBacklog() {
    return !open.isEmpty() && open.values().stream().allMatch(RepairAttempt::hasBacklog);
  }

  public List<Report.Progress> progress(long now) {
    return open.values().stream().map(each -> each.progress(now)).toList();
  }

  /**
   * Null unless the coordinator has told of an outage.
   *
   * @param unconfirmed those of some peers whose counts of packets cannot be trusted yet
   */
  public Outage.@Nullable Survey survey(UnaryOperator<Set<Integer>> unconfirmed, long now) {
    return open.values().stream()
        .map(each -> each.survey(unconfirmed, now))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  public Map<Long, Overtaking.Obstacle> obstacles() {
    var obstacles = new TreeMap<Long, Overtaking.Obstacle>();
    open.forEach((epoch, each) -> obstacles.compute(epoch, (_, _) -> each.neighbours().obstacle()));
    return obstacles;
  }

  /** See {@link Fence#count}. Only the epoch that is being applied has any. */
  public long fences() {
    return open.values().stream().mapToLong(each -> each.fence().count()).sum();
  }

  /** The epochs that have their rulings. */
  public Set<Long> briefedEpochs() {
    return epochsThat(each -> each.repair() != 0).collect(Collectors.toSet());
  }

  /**
   * Whether the open epochs, but for some, have nothing left to draft up to a position.
   *
   * @param elsewhere the same of the other partitions, by epoch
   */
  public boolean areDraftedPast(Position position, Set<Long> except, LongPredicate elsewhere) {
    return open.entrySet().stream()
        .filter(each -> !except.contains(each.getKey()))
        .allMatch(each -> !each.getValue().isBehind(position) && elsewhere.test(each.getKey()));
  }

  /** See {@link OutboxHost#holder}. */
  public long holder(Position action, long earlier) {
    for (RepairAttempt each : open.values()) {
      if (each.holds(action)) {
        // An epoch that has no brief yet is known only by its messages.
        return each.repair() == 0 ? Long.MAX_VALUE : each.repair();
      }
    }
    if (earlier == Outbox.ANY_PLAN) {
      return standing.get().openRepairs().stream()
              .map(this::of)
              .anyMatch(it -> it == null || it.isBehind(action))
          ? earlier
          : 0;
    }
    if (earlier == 0 || !standing.get().openRepairs().contains(earlier)) {
      return 0;
    }
    RepairAttempt redrafting = of(earlier);
    return redrafting == null || redrafting.isBehind(action) || !redrafting.isApplying()
        ? earlier
        : 0;
  }

  public List<Frame.Suspicion> suspicions(RowRef row, long cells, Position point) {
    return open.isEmpty()
        ? List.of()
        : open.values().stream()
            .map(each -> each.guard().suspicion(row, cells, point))
            .filter(Objects::nonNull)
            .toList();
  }

  /** Returns whether another partition may be given some cells of a row, with these suspicions. */
  public boolean warned(int reader, RowRef row, List<Frame.Suspicion> suspicions, long cells) {
    boolean allowed = true;
    for (Frame.Suspicion suspicion : suspicions) {
      allowed &=
          Objects.requireNonNull(open.get(suspicion.epoch()))
              .guard()
              .warned(reader, row, suspicion.wrong() & cells);
    }
    return allowed;
  }

  /** The history that goes with a row's live values. */
  public PastValues.Basis pastOf(RowRef row) {
    Unswitched first = null;
    for (RepairAttempt each : open.values()) {
      Unswitched past = each.isApplying() ? each.guard().unswitched(row) : null;
      if (past != null && first != null) {
        return first.and(past);
      }
      first = past == null ? first : past;
    }
    return first == null ? parts::history : first;
  }

  /**
   * Whether a source has yet to switch some cells for an overtaker that may have ended here.
   * Nothing would repair an action that read them.
   */
  public boolean isAheadOf(List<Frame.Suspicion> suspicions, long cells) {
    return !suspicions.isEmpty()
        && suspicions.stream()
            .anyMatch(
                it ->
                    Epochs.isOdd(it.epoch())
                        && it.epoch() <= standing.get().lastDone()
                        && (it.wrong() & cells) != 0);
  }

  /** Opens the epochs that a source has warned of, so that {@link #admit} can heed them. */
  public void hear(List<Frame.Suspicion> suspicions) {
    suspicions.forEach(suspicion -> epoch(suspicion.epoch()));
  }

  /**
   * Whether a live run may commit.
   *
   * @param again runs it on other data
   * @param told what the source of each remote read said against it
   * @param amended it is a call with an amendment that is not final yet
   */
  public Admission admit(
      Action action,
      Run run,
      Function<Source, Run> again,
      Function<Reads.Remote, List<Frame.Suspicion>> told,
      boolean amended,
      long now) {
    if (open.isEmpty()) {
      return Admission.CLEAN;
    }
    var taints = new LinkedHashMap<RepairAttempt, @Nullable Taint>(4);
    RepairAttempt replayer = null;
    for (RepairAttempt each : open.values()) {
      Taint taint = each.guard().inspect(run, told);
      if (action.isErasure() && run.input().equals(Action.WHOLE_KEY)) {
        taint.erases(action.key());
      }
      if (each.guard().switchRows(taint)) {
        return Admission.OVERTAKEN;
      }
      Problem refusal =
          each.isApplying() ? each.guard().refusal(taint, action, run, again, amended, now) : null;
      // A partition that counts as absent may not have heard of the approval.
      if (refusal != null || taint.meetsSourcesSeal()) {
        return Admission.refused(Objects.requireNonNullElse(refusal, Problem.UNDER_REPAIR));
      }
      taints.put(each, taint.isWrong() ? taint : null);
      replayer = each.guard().leavesToReplay(taint, action, run, amended) ? each : replayer;
    }
    return new Admission(null, taints, replayer);
  }

  /**
   * What a repair that is being applied has said about a waiting call.
   *
   * @param isFinal the call must then run with this input, or two rows that feed each other would
   *     reinfect each other for ever
   * @param input null if the call is withdrawn
   * @param repair the one that has changed it
   */
  public record Correction(boolean isFinal, @Nullable String input, long repair) {}

  public @Nullable Correction correction(Delivery delivery) {
    for (RepairAttempt each : open.values()) {
      Message.CallChange amendment =
          each.correctsCalls() ? each.amendments().latestFor(delivery) : null;
      if (amendment != null) {
        boolean isFinal = each.guard().isFinal(delivery.lane(), amendment);
        return isFinal && amendment.input() != null && isFact(delivery)
            ? null
            : new Correction(isFinal, amendment.input(), each.repair());
      }
    }
    return null;
  }

  /**
   * It runs as it was sent, and is then asked about. Its results stay, so it infects nothing anew.
   */
  private boolean isFact(Delivery delivery) {
    String sent = delivery.inputUnlessWithdrawn();
    return sent != null && parts.code().forCall(delivery.handler(), sent, delivery.key()).isFact();
  }

  /** A call has run and left its lane. */
  public void callRan(Delivery delivery, Action action, boolean corrected) {
    orphans.ran(action);
    for (RepairAttempt each : open.values()) {
      if (corrected && each.correctsCalls()) {
        each.amendments().settled(delivery);
      }
      each.callRan(delivery.lane());
    }
  }

  /** A key's rows have been deleted for all its orders. */
  public void erased(String key) {
    open.values().forEach(each -> each.erased(key));
  }

  public void callsArrived() {
    open.values().forEach(RepairAttempt::callsArrived);
  }
}
