package dev.unpick.core.query;

import dev.unpick.core.history.Listings;
import dev.unpick.core.outbox.Balances;
import dev.unpick.core.replay.Differences;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.DroppedCorrection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists the outside steps that an erasure of some keys would drop. It reads the open repairs'
 * drafts first, and then the outbox, so it misses none that is published meanwhile.
 */
final class OwedSteps {
  /** In a cursor, in place of a repair's id. */
  private static final long OUTBOX = Long.MAX_VALUE;

  private static final int EFFECTS_PER_PAGE = 256;

  private final Evidence evidence;
  private final Balances balances;
  private final List<String> places;
  private final Set<String> keys;
  private final List<DroppedCorrection> items = new ArrayList<>();

  OwedSteps(Evidence evidence, List<String> places, List<String> keys) {
    this.places = places;
    this.evidence = evidence;
    this.keys = new HashSet<>(keys);
    balances = evidence.outbox.balances();
  }

  /** A cursor has a repair's id, and after a space where its drafts go on. */
  Query.Owed list(@Nullable String cursor) {
    String[] place = Objects.requireNonNullElse(cursor, "0").split(" ", 2);
    long from = Long.parseLong(place[0]);
    long repair =
        evidence.openRepairs().stream().filter(it -> it >= from).min(Long::compare).orElse(OUTBOX);
    String after = repair == from && place.length > 1 ? place[1] : null;
    String next = repair == OUTBOX ? inOutbox(after) : inDrafts(repair, after);
    if (next != null) {
      return new Query.Owed(items, repair + " " + next);
    }
    return new Query.Owed(items, repair == OUTBOX ? null : String.valueOf(repair + 1));
  }

  private @Nullable String inDrafts(long id, @Nullable String after) {
    var repair = new Query.Repair(id, true);
    return evidence.budget.walk(
        Budget.position(after, Position.START),
        at -> evidence.nextDrafted(repair, at, Listings.OUTSIDE),
        items,
        Integer.MAX_VALUE,
        at -> {
          Touch touch = evidence.touch(repair, at);
          if (touch != null && touch.isDraft()) {
            Differences.forEach(
                touch.before().effects(),
                touch.after().effects(),
                Run.Effect::name,
                (recorded, right) -> addDrafted(id, touch.action(), recorded, right));
          }
        });
  }

  private void addDrafted(
      long repair, Action action, Run.@Nullable Effect recorded, Run.@Nullable Effect right) {
    Run.Effect effect = Objects.requireNonNull(recorded == null ? right : recorded);
    var id = new EffectId(new ActionId(evidence.parts.id(), action.position()), effect.name());
    add(balances.erasable(id, action, repair, recorded, right));
  }

  private @Nullable String inOutbox(@Nullable String after) {
    List<EffectId> page =
        evidence
            .outbox
            .views()
            .open(after == null ? null : EffectId.parse(after), EFFECTS_PER_PAGE);
    for (EffectId id : page) {
      add(balances.erasable(id));
      add(balances.erasableLoan(id));
      if (evidence.budget.isSpent()) {
        return id.toString();
      }
    }
    return page.size() < EFFECTS_PER_PAGE ? null : page.getLast().toString();
  }

  private void add(Balances.@Nullable Step step) {
    String own = evidence.parts.service().name();
    if (step == null
        || !keys.contains(step.key())
        || !places.contains(Objects.requireNonNullElse(step.service(), own))) {
      return;
    }
    items.add(
        new DroppedCorrection(
            step.id().toString(),
            own,
            step.kind(),
            step.key(),
            step.repair(),
            balances.between(step.id().action().position(), step.held(), step.right())));
  }
}
