package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Deployments;
import dev.unpick.core.partition.LastLoss;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.RelapseRulings;
import dev.unpick.core.replay.RulingSet;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.Position;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rulings under which one epoch replays, and the queueing of the actions that they name. */
final class Rulings {
  /** With more revocations, only jobs search the index, and no partition is a bystander. */
  private static final int MOST_LOOKED_UP = 64;

  private final Register<Directive.Brief> brief;
  private final StateTable<Position, VerdictLog> verdicts;

  private final Register<Long> verdictCount;
  private final RevocationLog log;
  private final History history;
  private final Timestamps timestamps;
  private final LastLoss lastLoss;
  private final String service;
  private final int partition;
  private final boolean isAttached;
  private final Deployments deployments;
  private List<Ruling.OnHandler> onHandlers;
  private Patches patches;
  private RulingSet snapshot;
  private long indexedVersion;
  private @Nullable Boolean noSlips;

  Rulings(Parts parts, int space) {
    Staging staging = parts.staging();
    service = parts.service().name();
    partition = parts.id();
    isAttached = Attached.is(parts.service().service());
    log = parts.revocations();
    history = parts.history();
    timestamps = parts.timestamps();
    lastLoss = parts.loss();
    deployments = parts.deployments();
    brief =
        staging.register(
            space,
            Tables.Epoch.BRIEF,
            Codec.json(Directive.Brief.class),
            new Directive.Brief(
                0, 0, 0, List.of(), List.of(), List.of(), List.of(), null, null, null, null, null));
    verdicts = staging.table(space, Tables.Epoch.VERDICTS, Keys::of, HistoryCodec.VERDICTS);
    verdictCount = staging.register(space, Tables.Epoch.VERDICT_COUNT, Codec.NUMBER, 0L);
    index();
  }

  long repair() {
    return brief.get().repair();
  }

  /** See {@link Directive.Brief}. */
  @Nullable Long stopped() {
    return brief.get().stopped();
  }

  boolean redoes() {
    return brief.get().redo() != null;
  }

  /** See {@link Directive.Redo}. */
  Map<Integer, HistoryLost> losses() {
    Directive.Redo redo = brief.get().redo();
    return redo == null || redo.lostAfter() == null ? Map.of() : redo.lostAfter().byPartition();
  }

  /** 0 until the coordinator's brief arrives. */
  int count() {
    return brief.get().rulings();
  }

  /** Takes a brief, if it is the next. Any but the first only adds verdicts. */
  void take(Directive.Brief next, long horizon, Sweeps sweeps) {
    if (next.first() != count()) {
      return;
    }
    for (Ruling.Revoke revocation : count() == 0 ? next.changed() : List.<Ruling.Revoke>of()) {
      long from = Math.min(revocation.earliestClock(partition), timestamps.firstCutBack());
      Position after = Position.before(Math.max(horizon, from));
      Sweep requests = requestsOf(revocation, after);
      if (next.changed().size() > MOST_LOOKED_UP || requests.findsAny(history, after)) {
        sweeps.add(requests);
      }
    }
    for (long holder : count() == 0 ? RelapseRulings.of(next).revisited() : List.<Long>of()) {
      sweeps.add(
          new Sweep(
              Terms.heldBy(holder), Terms.PRESENT, Position.before(horizon), Long.MAX_VALUE, null));
    }
    for (VerdictLog.Entry entry : next.verdicts()) {
      Position position = entry.verdict().action().position();
      if (position.clock() >= horizon && !isHad(entry, next.redo())) {
        // In one list, so that they stay in the order in which they were given.
        Position home = homeOf(position);
        var given =
            new ArrayList<>(
                Objects.requireNonNullElse(verdicts.get(home), VerdictLog.NONE).entries());
        given.add(entry);
        verdicts.put(home, new VerdictLog(given));
        sweeps.indexed(); // Jobs read the verdict from the store.
        placesOf(position).forEach(place -> sweeps.add(Sweep.at(place)));
        if (home.isName()) {
          // The first waits for the jobs that may be making the call, and holds up the second.
          sweeps.add(Sweep.at(home));
          sweeps.add(new Sweep(Terms.moved(home), Terms.PRESENT, home, Long.MAX_VALUE, null));
        }
      }
    }

    verdictCount.set(verdictCount.get() + next.verdicts().size());
    brief.set(
        new Directive.Brief(
            next.repair(),
            0,
            next.rulings(),
            next.principals(),
            next.inForce(),
            List.of(),
            List.of(),
            next.patches(),
            next.redo(),
            next.onRepairs(),
            next.withheld(),
            next.stopped()));
    index();
  }

  private static Sweep requestsOf(Ruling.Revoke revocation, Position after) {
    long term = Terms.principal(revocation.principal());
    return new Sweep(term, Terms.PRESENT, after, Long.MAX_VALUE, null);
  }

  /** Its principals are blocked by now, so this holds for good. A database records late. */
  boolean haveNoSlips() {
    if (noSlips == null && count() > 0) {
      List<Ruling.Revoke> inForce = brief.get().inForce();
      noSlips =
          !isAttached
              && inForce.size() <= MOST_LOOKED_UP
              && inForce.stream().noneMatch(this::mayHaveSlips);
    }
    return Objects.equals(noSlips, true);
  }

  private boolean mayHaveSlips(Ruling.Revoke revocation) {
    long clock = revocation.clocksMatterAfter(partition);
    return clock != Long.MAX_VALUE
        && requestsOf(revocation, Position.after(clock)).findsAny(history, Position.START);
  }

  /**
   * An action that a repair has revised has the verdicts of all before it. Of that one's own, it
   * may lack those that were added while it was publishing.
   */
  private boolean isHad(VerdictLog.Entry entry, Directive.@Nullable Redo redo) {
    if (redo == null) {
      return false;
    }
    List<Long> later =
        redo.repairs().stream()
            .map(Directive.Redone::repair)
            .dropWhile(id -> id != redo.givenBy())
            .skip(1)
            .toList();
    return placesOf(entry.verdict().action().position()).stream()
        .map(history::get)
        .map(revised -> revised == null ? null : revised.latest())
        .filter(Objects::nonNull)
        .anyMatch(
            latest ->
                later.contains(latest.repair())
                    || (latest.repair() == redo.givenBy() && hasOrder(latest.verdicts(), entry)));
  }

  private static boolean hasOrder(VerdictLog log, VerdictLog.Entry entry) {
    return log.entries().stream()
        .anyMatch(had -> had.repair() == entry.repair() && had.order() == entry.order());
  }

  boolean haveVerdictOn(Action action) {
    Position home = action.home().position();
    return snapshot.hasVerdicts()
        && Stream.concat(Stream.of(home, home.name()), action.names())
            .anyMatch(name -> verdicts.get(name) != null);
  }

  /** A call may have moved since an order named it. */
  Set<Position> placesOf(Position position) {
    var places = new TreeSet<>(history.placesOf(homeOf(position)));
    for (Position place : homeOf(position).isName() ? List.copyOf(places) : List.<Position>of()) {
      places.addAll(history.placesOf(homeOf(place)));
    }
    places.removeIf(Position::isName);
    places.add(position);
    return places;
  }

  /** A call that only a draft has made goes by its name, since the next may put it elsewhere. */
  private Position homeOf(Position position) {
    Revised made = position.isLive() ? null : history.get(position);
    return made == null ? position.name() : made.action().home().position();
  }

  /** Whether it names only single actions, so that the coordinator waits for few partitions. */
  boolean areLocal() {
    Directive.Brief given = brief.get();
    return List.of().equals(given.principals()) && List.of().equals(given.patches()) && !redoes();
  }

  private void index() {
    indexedVersion = log.version();
    Directive.Brief given = brief.get();
    Map<String, List<PrincipalState.InForce>> inForce = new TreeMap<>();
    for (String principal : Objects.requireNonNullElse(given.principals(), List.<String>of())) {
      inForce.put(principal, new ArrayList<>());
    }
    for (Ruling.Revoke revocation : given.inForce()) {
      inForce
          .computeIfAbsent(revocation.principal(), _ -> new ArrayList<>())
          .add(new PrincipalState.InForce(given.repair(), revocation));
    }
    Revocations others = given.principals() == null ? Revocations.NONE : log.current();
    Revocations revocations =
        others.with(
            inForce.entrySet().stream()
                .map(each -> others.of(each.getKey()).with(each.getValue()))
                .toList());
    patches = deployments.code().patches();
    var recoders = new HashSet<Long>();
    onHandlers = new ArrayList<>();
    for (Directive.Redone each : given.patchesByRepair()) {
      List<Ruling.OnHandler> own =
          each.patches().stream()
              .map(Ruling.OnHandler.class::cast)
              .filter(ruling -> ruling.patch().service().equals(service))
              .toList();
      Patches next = patches.after(each.repair(), own);
      if (!next.equals(patches)) {
        patches = next;
        recoders.add(each.repair());
        onHandlers.addAll(own);
      }
    }
    snapshot =
        new RulingSet(
            repair(),
            service,
            revocations,
            verdictCount.get() > 0,
            recoders,
            RelapseRulings.of(given),
            losses(),
            lastLoss.redone(),
            lastLoss::mayHaveSeen);
  }

  /** The patches of this service that the repair makes or ends. */
  List<Ruling.Patch> changedPatches() {
    return onHandlers.stream().map(Ruling.OnHandler::patch).toList();
  }

  /** Those in force once the repair is done. */
  Patches patches() {
    return patches;
  }

  /** A job must not judge by older revocations than have let its actions in. */
  RulingSet snapshot() {
    if (indexedVersion != log.version()) {
      index();
    }
    return snapshot;
  }
}
