package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Standing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The repairs, and whose turn it is: one publishes at a time, and plans are drafted in between. */
final class Docket {
  private static final int MAX_PLANS = 8;

  private final Register<Books> books;
  private final Register<PlansTurn> plansTurn;
  private final Shelf<Long, Repair> stored;
  private final RevocationLog revocations;
  private final Verdicts verdicts;
  private final Reinstated reinstated;
  private final Deciders deciders;
  private final Map<Long, Repair> open = new TreeMap<>();

  Docket(Staging staging) {
    books = staging.register(Spaces.META, 'B', Codec.json(Books.class), new Books());
    plansTurn = staging.register(Spaces.META, 'P', Codec.json(PlansTurn.class), new PlansTurn());
    stored = staging.shelf(Spaces.REPAIRS, id -> Keys.of(id.longValue()), Repair.CODEC);
    revocations = new RevocationLog(staging);
    verdicts = new Verdicts(staging, id -> Objects.requireNonNull(find(id)));
    reinstated = new Reinstated(staging);
    deciders = new Deciders(staging);
    books.get().open.forEach(id -> open.put(id, Objects.requireNonNull(stored.get(id))));
  }

  /** To read. */
  Books books() {
    return books.get();
  }

  /** To change. */
  Books amend() {
    books.set(books.get());
    return books.get();
  }

  RevocationLog revocations() {
    return revocations;
  }

  Verdicts verdicts() {
    return verdicts;
  }

  Reinstated reinstated() {
    return reinstated;
  }

  Deciders deciders() {
    return deciders;
  }

  /** What a repair would do to the revocations, if it were done now. */
  RevocationDelta deltaOf(Repair repair) {
    return new RevocationDelta(repair, isWithheld(repair), revocations.current(), reinstated);
  }

  PrincipalState stateOf(String principal) {
    return revocations.current().of(principal);
  }

  Standing standing(String principal) {
    for (String name : Authority.withDelegators(principal)) {
      PrincipalState state = stateOf(name);
      if (state.isBlocked()) {
        return new Standing(state.principal(), state.blockedBy(), state.blockedMicros());
      }
    }
    return new Standing(null, 0, 0);
  }

  @Nullable Repair find(long id) {
    Repair repair = open.get(id);
    return repair != null ? repair : stored.get(id);
  }

  Repair findOrThrow(long id) {
    Repair repair = find(id);
    if (repair == null) {
      throw new Refusal(Problem.NOT_FOUND, "There is no repair " + id);
    }
    return repair;
  }

  List<Repair> open() {
    return List.copyOf(open.values());
  }

  boolean isOpen(Repair repair) {
    return open.containsKey(repair.id);
  }

  boolean isApproved(Repair repair) {
    return books().approved.contains(repair.id);
  }

  @Nullable Repair applying() {
    return books().approved.isEmpty() ? null : open.get(books().approved.getFirst());
  }

  void save(Repair repair) {
    stored.put(repair.id, repair);
  }

  Repair create(List<? extends Ruling> rulings, String command, Control.Author author, long now) {
    return create(rulings, command, author, now, now);
  }

  /** What its revoked principals do from the time {@code ordered} on has slipped in. */
  Repair create(
      List<? extends Ruling> rulings,
      String command,
      Control.Author author,
      long now,
      long ordered) {
    var repair = new Repair();
    Books books = amend();
    repair.id = ++books.lastRepair;
    repair.add(rulings, 0);
    repair.createdMicros = now;
    repair.earliestClock = Long.MAX_VALUE;
    repair.record(command, author, now);
    reviewDecisions(repair);
    List<PrincipalState> blocked =
        repair.rulingsOf(Ruling.Revoke.class).stream()
            .map(Ruling.Revoke::principal)
            .distinct()
            .map(principal -> stateOf(principal).block(repair.id, ordered))
            .toList();
    revocations.append(blocked);
    repair.blockVersion = blocked.isEmpty() ? 0 : revocations.version();
    noteExpiry(repair, deltaOf(repair));
    books.open.add(repair.id);
    open.put(repair.id, repair);
    save(repair);
    return repair;
  }

  /** What it ends or brings back can change while it waits, so this is asked again at its end. */
  private void noteExpiry(Repair repair, RevocationDelta delta) {
    long horizon = books().horizon;
    if (delta.changed().stream().anyMatch(revocation -> revocation.earliestMicros() < horizon)
        || repair.rulingsOf(Ruling.OnHandler.class).stream()
            .anyMatch(each -> each.patch().sinceMicros() < horizon)) {
      repair.expiredBeforeMicros = horizon;
    }
  }

  /** A principal's decisions and amendments come and go with its requests. */
  private void reviewDecisions(Repair repair) {
    var reviews = new LinkedHashSet<Ruling.Recall>();
    for (Ruling.OnPrincipal ruling : repair.rulingsOf(Ruling.OnPrincipal.class)) {
      String name = ruling.principal();
      for (long id : ruling instanceof Ruling.Unblock ? List.<Long>of() : deciders.of(name)) {
        Repair other = Objects.requireNonNull(find(id));
        if (other.discarded
            || (other.doneMicros != 0
                && Math.max(other.doneMicros, other.latestClock) < books().horizon)) {
          continue;
        }
        Predicate<@Nullable Authority> isCovered =
            order ->
                order != null
                    && order.names().contains(name)
                    && (!(ruling instanceof Ruling.Revoke range) || range.spans(order.atMicros()));
        List<Ruling.Recall> recalls = Verdicts.recalls(other, Ruling.Choice.REVIEW, isCovered);
        reviews.addAll(recalls);
        if (!recalls.isEmpty() && other.earliestClock < books().horizon) {
          repair.expiredBeforeMicros = books().horizon;
        }
        if (ruling instanceof Ruling.Revoke range
            && range.only() == null
            && other.hasOnlyVerdicts()
            && !repair.voids.contains(id)
            && Verdicts.recalls(other, Ruling.Choice.REVIEW, isCovered.negate()).isEmpty()) {
          repair.voids.add(id); // All that it changed goes back, as if it were reopened.
        }
      }
    }
    repair.rulings.addAll(reviews);
  }

  /** Adds a page of decisions that one of a repair's orders has given. */
  void addDecisions(Repair repair, List<Ruling.Verdict> page, int order) {
    repair.add(List.of(Verdicts.marker(page)), order);
    verdicts.putLast(repair, page);
    save(repair);
  }

  void approve(Repair repair) {
    if (isOpen(repair) && !isApproved(repair)) {
      amend().approved.add(repair.id);
    }
  }

  boolean isWithheld(Repair repair) {
    return books().withheld.contains(repair.id);
  }

  void withhold(Repair repair) {
    if (!isWithheld(repair)) {
      amend().withheld.add(repair.id);
    }
  }

  /** Lets a repair's outside effects go, if they were withheld. */
  void release(Repair repair) {
    if (isWithheld(repair)) {
      amend().withheld.remove(repair.id);
      if (repair.doneMicros != 0) {
        amend().resumed.add(repair.id);
        confirmReinstatements(repair);
      }
      save(repair);
    }
  }

  /** A reinstatement that was withheld unblocks only once it can no longer be stopped. */
  private void confirmReinstatements(Repair repair) {
    for (Ruling.Reinstate ruling : repair.rulingsOf(Ruling.Reinstate.class)) {
      PrincipalState state = stateOf(ruling.principal());
      reinstated.confirm(repair.id, ruling.principal());
      if (state.isBlocked() && repair.mayUnblock(state)) {
        revocations.append(List.of(state.unblock()));
      }
    }
  }

  void discard(Repair repair) {
    repair.discarded = true;
    verdicts.dropPages(repair);
    release(repair);
    close(repair);
  }

  /** Every partition has reported its clock since it blocked the principals that this unblocks. */
  void endRevocations(Repair repair, long furthestClock) {
    repair.rulings.replaceAll(
        ruling ->
            ruling instanceof Ruling.Unblock(String principal, _)
                    && stateOf(principal).isBlocked()
                    && repair.mayUnblock(stateOf(principal))
                ? new Ruling.Unblock(principal, furthestClock)
                : ruling);
  }

  void finish(Repair repair, List<RepairView.Share> shares, long now) {
    Books books = amend();
    RevocationDelta delta = deltaOf(repair);
    noteExpiry(repair, delta);
    revocations.append(delta.after());
    delta.keepEndedIn(reinstated);
    books.lastDone = repair.epoch;
    List<Integer> changed =
        shares.stream()
            .filter(share -> !share.tally().outside().isEmpty())
            .map(RepairView.Share::partition)
            .toList();
    if (changed.size() > 1) {
      books.changedEffects.put(repair.epoch, changed);
    }
    for (long id : repair.redo == null ? List.<Long>of() : repair.redo.repairs()) {
      Repair redone = findOrThrow(id);
      redone.redoneBy.add(repair.id);
      save(redone);
    }
    repair.shares = shares;
    repair.doneMicros = now;
    close(repair);
  }

  void close(Repair repair) {
    amend().open.remove(repair.id);
    amend().approved.remove(repair.id);
    open.remove(repair.id);
    save(repair);
  }

  /**
   * Starts the next approved repair, which outdates every other draft, or else drafts the plans.
   */
  void schedule() {
    Repair next = applying();
    if (next == null || isPlansTurn()) {
      List<Repair> plans = plans();
      plans.forEach(this::draft);
      keepDrafts(repair -> repair.equals(next) || plans.contains(repair));
    } else if (next.order == 0) {
      keepDrafts(next::equals);
      draft(next);
      next.order = ++amend().lastOrder;
      next.unpublished = true;
      save(next);
      if (!plans().isEmpty()) {
        plansTurn.get().overtaken();
        plansTurn.set(plansTurn.get());
      }
    }
  }

  /** Drops the draft of one that has published nothing. */
  void redraft(Repair repair) {
    repair.epoch = 0;
    repair.order = 0;
    save(repair);
  }

  /** Has one published in a new epoch, before all others, which have published nothing. */
  void publishAnew(Repair repair) {
    open.values().stream().filter(other -> other.id != repair.id).forEach(this::redraft);
    Books books = amend();
    books.approved.remove(repair.id);
    books.approved.addFirst(repair.id);
    repair.order = repair.order == 0 ? ++books.lastOrder : repair.order;
    repair.epoch = ++books.lastEpoch;
    repair.unpublished = true;
    save(repair);
  }

  /** Ends the plans' turn once they have been ready for a moment, or have had their time. */
  void timePlans(Predicate<Repair> isReady, long now) {
    if (isPlansTurn()) {
      List<Repair> plans = plans();
      long lastWaiting = books().lastOrder + books().approved.size();
      if (plansTurn
          .get()
          .advance(!plans.isEmpty(), plans.stream().allMatch(isReady), lastWaiting, now)) {
        plansTurn.set(plansTurn.get());
      }
    }
  }

  private boolean isPlansTurn() {
    Repair next = applying();
    return (next == null || next.order == 0)
        && (plansTurn.get().precedes(books().lastOrder + 1) || !probes().isEmpty());
  }

  /** The unapproved repairs that are drafted whenever none is publishing. */
  private List<Repair> plans() {
    return Stream.concat(probes().stream(), open.values().stream())
        .filter(repair -> !isApproved(repair))
        .distinct()
        .limit(MAX_PLANS)
        .toList();
  }

  /** They go first, since a repair could hide what they look for, or send under a lost key. */
  private List<Repair> probes() {
    return open.values().stream().filter(repair -> repair.probesAfter != 0).toList();
  }

  private void keepDrafts(Predicate<Repair> kept) {
    for (Repair repair : open.values()) {
      if (repair.epoch != 0 && !kept.test(repair)) {
        repair.epoch = 0;
        save(repair);
      }
    }
  }

  private void draft(Repair repair) {
    if (repair.epoch == 0) {
      repair.epoch = ++amend().lastEpoch;
      save(repair);
    }
  }
}
