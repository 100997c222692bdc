package dev.unpick.core.outbox;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How far receivers are from what is right, in money by currency. Changes nothing. */
public final class Balances {
  private final OutboxStore store;
  private final Kinds kinds;
  private final Reconciler reconciler;
  private final Family family;

  Balances(OutboxStore store, Kinds kinds, Reconciler reconciler) {
    this.store = store;
    this.kinds = kinds;
    this.reconciler = reconciler;
    family = reconciler.family;
  }

  /** See {@link Kinds#worthOf}. */
  public Map<String, Sum> between(
      Position action, Run.@Nullable Effect from, Run.@Nullable Effect to) {
    return kinds.worthOf(action, from, to);
  }

  /** The releases that may tell what an action's effects are worth, and that this node lacks. */
  public List<Long> lackedReleases(Position action) {
    return kinds.lackedSince(action);
  }

  public boolean hasRelease(long release) {
    return kinds.has(release);
  }

  /**
   * What an effect's receiver has, or is about to get. An earlier repair may not have got through.
   */
  public Run.@Nullable Effect holding(EffectId id, Run.@Nullable Effect recorded) {
    Entry entry = store.find(id);
    return entry == null || entry.listings.isEmpty() ? recorded : entry.held;
  }

  /** Whether a change to an effect will be left undone, since its action's key is erased. */
  public boolean isErased(Action action, Run.Effect effect) {
    return reconciler.isErased(action, effect);
  }

  /**
   * The way from what a receiver holds to what is right.
   *
   * @param service null for this one. A posting is lost with its receiver's key, not its sender's
   * @param key the one in that service whose erasure drops the step
   * @param repair the one that owes it, or 0
   */
  public record Step(
      EffectId id,
      @Nullable String service,
      String key,
      String kind,
      long repair,
      Run.@Nullable Effect held,
      Run.@Nullable Effect right) {}

  /** What an erasure could drop of a drafted change to an effect. Null if nothing. */
  public @Nullable Step erasable(
      EffectId id,
      Action action,
      long repair,
      Run.@Nullable Effect recorded,
      Run.@Nullable Effect right) {
    Run.Effect subject = Objects.requireNonNull(recorded == null ? right : recorded);
    Run.Effect held = holding(id, recorded);
    return Objects.equals(held, right) || isErased(action, subject)
        ? null
        : step(id, action.key(), subject, repair, held, right);
  }

  /** The same for an open effect. */
  public @Nullable Step erasable(EffectId id) {
    Entry entry = store.get(id);
    boolean isOrdered = reconciler.isOrdered(entry) || entry.stage() == Stage.PARKED;
    Run.Effect own = entry.holdsALoan() ? null : entry.held;
    return !isOrdered || Objects.equals(own, entry.wanted) || reconciler.isErased(entry)
        ? null
        : step(id, entry.key, entry.subject(), entry.payer(), own, entry.wanted);
  }

  /** The same for what an open effect has to take back for another key. */
  public @Nullable Step erasableLoan(EffectId id) {
    Entry entry = store.get(id);
    Transfers.Loan loan = entry.transfers.loan();
    return loan == null || !entry.holdsALoan() || entry.isRight() || reconciler.isPosting(entry)
        ? null
        : step(id, loan.key(), entry.subject(), entry.payer(), entry.held, null);
  }

  private Step step(
      EffectId id,
      String key,
      Run.Effect subject,
      long repair,
      Run.@Nullable Effect held,
      Run.@Nullable Effect right) {
    Kinds.Declared declared = kinds.toSend(id.action().position(), subject);
    if (declared != null && declared.kind().route() instanceof EffectKind.Inside<?> inside) {
      String receiver =
          Results.parse(subject.payload()).path(inside.endpoint().keyField()).asText();
      return new Step(
          id, inside.endpoint().service(), receiver, subject.kind(), repair, held, right);
    }
    return new Step(id, null, key, subject.kind(), repair, held, right);
  }

  /** See {@link Transfers#lender}. */
  public @Nullable ActionId lenderOf(EffectId id) {
    Entry entry = store.find(id);
    return entry == null ? null : entry.transfers.lender();
  }

  /** The money of an effect that waits for a decision or a step. Null if it does not wait. */
  public @Nullable Map<String, Sum> waiting(EffectId id) {
    Entry entry = store.find(id);
    return entry == null || entry.stage() != Stage.WAITING
        ? null
        : between(entry.position(), entry.held, entry.wanted);
  }

  /** What is pending or awaits a decision, of a repair's change to an effect. */
  public Map<String, Sum> toGo(EffectId id, long repair) {
    return sum(id, repair, true);
  }

  /** What a person has left undone of it. */
  public Map<String, Sum> left(EffectId id, long repair) {
    return sum(id, repair, false);
  }

  private Map<String, Sum> sum(EffectId id, long repair, boolean open) {
    Entry entry = store.find(id);
    return entry == null
        ? Map.of()
        : Sum.byName(family.of(entry).stream().map(member -> lacking(member, repair, open)));
  }

  private Map<String, Sum> lacking(Entry entry, long repair, boolean open) {
    Entry.Listing listing = entry.listing(repair);
    if (listing == null
        || listing.isOpen() != open
        || (!open && !entry.words.isLeftAlone())
        || entry.listingsFrom(repair).stream()
            .anyMatch(
                it ->
                    Objects.equals(it.right(), entry.held)
                        || (it.repair() != repair && it.takenBack() != null))) {
      return Map.of();
    }
    // What an earlier repair did not get through is that one's.
    int place = entry.listings.indexOf(listing);
    boolean follows = place > 0 && listing.takenBack() == null;
    Run.Effect from = follows ? entry.listings.get(place - 1).right() : entry.held;
    return between(entry.position(), from, listing.right());
  }
}
