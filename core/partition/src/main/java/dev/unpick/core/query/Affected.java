package dev.unpick.core.query;

import dev.unpick.core.history.Listings;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.review.Review;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Tally;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.OutsideEffect;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The actions and outside effects that a repair affects. */
final class Affected {
  private static final int OUTSIDE_AT_ONCE = 256;
  private static final String DRAFTS = "drafts ";

  private final Evidence evidence;
  private final Comparison comparison;

  Affected(Evidence evidence) {
    this.evidence = evidence;
    comparison = new Comparison(evidence);
  }

  Query.Effects actions(Query.ListEffects query) {
    EffectFilter filter = query.filter();
    String handler = filter.handler();
    Status status = filter.status();
    var items = new ArrayList<AffectedAction>();
    String next =
        evidence.budget.walk(
            Budget.position(query.paging().cursor(), Position.START),
            at ->
                evidence.next(
                    query.repair(),
                    at,
                    filter.wouldSucceed() ? Listings.WOULD_SUCCEED : mask(handler, status)),
            items,
            query.paging().limit(),
            at -> {
              Touch touch = evidence.touch(query.repair(), at);
              if (touch != null
                  && (handler == null || handler.equals(touch.action().handler()))
                  && (status == null
                      || status == statusOf(touch)
                      || (status == Status.PENDING && touch.isDraft()))) {
                items.add(Comparison.whole(evidence).affected(touch, filter.detail()));
              }
            });
    return new Query.Effects(items, next);
  }

  private Status statusOf(Touch touch) {
    Unmet unmet = Unmet.of(evidence, touch);
    return unmet != null ? unmet.status() : touch.resolution().status();
  }

  /**
   * A listing holds statuses as they were published, and one that awaited a decision may have
   * risen.
   */
  private long mask(@Nullable String handler, @Nullable Status status) {
    if (Attached.is(evidence.parts.service().service())) {
      return Cells.ALL;
    }
    if (handler != null && status != Status.AWAITING_DECISION) {
      return Listings.bit(handler);
    }
    if (status == null || status == Status.PENDING) {
      return Cells.ALL;
    }
    // Earlier releases listed kept actions as re-executed.
    long earlier = status == Status.KEPT ? Listings.bit(Status.RE_EXECUTED) : 0;
    return Listings.bit(status) | Listings.bit(Status.AWAITING_DECISION) | earlier;
  }

  Query.Settlements settled(Query.CountSettled query) {
    var repair = new Query.Repair(query.repair(), false);
    var items = new ArrayList<Query.Settled>();
    String next =
        evidence.budget.walk(
            Budget.position(query.cursor(), Position.START),
            at -> evidence.next(repair, at, Listings.bit(Status.AWAITING_DECISION)),
            items,
            Integer.MAX_VALUE,
            at -> {
              Touch touch = evidence.touch(repair, at);
              if (touch != null
                  && touch.revision().awaitsDecision()
                  && !touch.resolution().awaitsDecision()) {
                items.add(new Query.Settled(touch.action().handler(), touch.resolution().status()));
              }
            });
    return new Query.Settlements(items, next);
  }

  /** The first action of each handler and of each status. */
  Query.Effects examples(Query.Repair repair) {
    var masks = new LinkedHashSet<Long>();
    Arrays.stream(Status.values()).forEach(status -> masks.add(Listings.bit(status)));
    masks.add(Listings.bit(Action.EDIT));
    evidence
        .parts
        .service()
        .service()
        .handlers()
        .forEach(each -> masks.add(Listings.bit(each.endpoint().name())));
    var examples = new TreeMap<Position, AffectedAction>();
    for (long mask : masks) {
      Position first = evidence.next(repair, Position.START, mask);
      Touch touch =
          first == null || evidence.budget.isSpent() ? null : evidence.touch(repair, first);
      if (touch != null) {
        examples.computeIfAbsent(touch.position(), _ -> comparison.affected(touch, true));
      }
    }
    return new Query.Effects(List.copyOf(examples.values()), null);
  }

  Query.Outside outside(Query.ListOutside query) {
    String cursor = query.paging().cursor();
    if (cursor != null && cursor.startsWith(DRAFTS)) {
      return drafted(query, Budget.position(cursor.substring(DRAFTS.length()), Position.START));
    }
    long repair = query.repair().id();
    EffectId after = cursor == null ? null : EffectId.parse(cursor);
    List<EffectView> page = evidence.outbox.views().listedOrCaused(repair, after, OUTSIDE_AT_ONCE);
    var items = new ArrayList<OutsideEffect>();
    EffectId last = null;
    for (EffectView view : page) {
      boolean isFull = items.size() >= query.paging().limit() || evidence.budget.isSpent();
      if (isFull && last != null && !view.id().equals(last)) {
        return new Query.Outside(items, last.toString());
      }
      if (matches(query.filter(), view.kind(), view.status())) {
        items.add(evidence.show(view));
      }
      last = view.id();
    }
    if (page.size() >= OUTSIDE_AT_ONCE || items.size() >= query.paging().limit()) {
      return new Query.Outside(items, page.getLast().id().toString());
    }
    if (!query.repair().drafts()) {
      return new Query.Outside(items, null);
    }
    return items.isEmpty()
        ? drafted(query, Position.START)
        : new Query.Outside(items, DRAFTS + Position.START);
  }

  private Query.Outside drafted(Query.ListOutside query, Position after) {
    var items = new ArrayList<OutsideEffect>();
    String next =
        evidence.budget.walk(
            after,
            at -> evidence.nextDrafted(query.repair(), at, Listings.OUTSIDE),
            items,
            query.paging().limit(),
            at -> {
              Touch touch = evidence.touch(query.repair(), at);
              if (touch != null && touch.isDraft()) {
                forecast(touch, query.filter(), items);
              }
            });
    return new Query.Outside(items, next == null ? null : DRAFTS + next);
  }

  private void forecast(Touch touch, EffectFilter filter, List<OutsideEffect> items) {
    var before = new HashMap<String, Run.Effect>();
    var after = new HashMap<String, Run.Effect>();
    touch.before().effects().forEach(effect -> before.put(effect.name(), effect));
    touch.after().effects().forEach(effect -> after.put(effect.name(), effect));
    var subjects = new TreeMap<>(after);
    subjects.putAll(before);
    for (Run.Effect subject : subjects.values()) {
      Run.Effect wrong = before.get(subject.name());
      Run.Effect right = after.get(subject.name());
      if (Objects.equals(wrong, right)) {
        continue;
      }
      Status planned =
          planned(evidence.outbox.forecast(touch.action(), wrong, right, evidence.now), right);
      if (matches(filter, subject.kind(), planned)
          || matches(filter, subject.kind(), Status.PENDING)) {
        var id = new EffectId(new ActionId(evidence.parts.id(), touch.position()), subject.name());
        Run.Effect held = evidence.outbox.balances().holding(id, wrong);
        items.add(
            new OutsideEffect(
                id.toString(),
                touch.revision().repair(),
                id.action(),
                id.name(),
                evidence.parts.service().name(),
                subject.kind(),
                subject.reference(),
                Status.PENDING,
                planned,
                held == null ? null : evidence.parse(held.payload()),
                right == null ? null : evidence.parse(right.payload()),
                right != null && Review.haveTwoAddressees(subject, right)
                    ? "The right one is the %s for %s".formatted(right.kind(), right.reference())
                    : ""));
      }
    }
  }

  private static Status planned(Tally.Outside forecast, Run.@Nullable Effect right) {
    if (forecast.awaitingDecision() > 0) {
      return Status.AWAITING_DECISION;
    }
    if (forecast.compensated() > 0) {
      return Status.COMPENSATED;
    }
    return right == null ? Status.UNDONE : Status.RE_EXECUTED;
  }

  private static boolean matches(EffectFilter filter, String kind, Status status) {
    return (filter.handler() == null || filter.handler().equals(kind))
        && (filter.status() == null || filter.status() == status);
  }

  Query.OutsideCounts outsideCounts(long repair) {
    var counts = new ArrayList<OutsideCount>();
    evidence
        .outbox
        .views()
        .counts(repair)
        .forEach(
            (kind, statuses) ->
                counts.add(
                    new OutsideCount(
                        evidence.parts.service().name(),
                        kind,
                        statuses,
                        evidence.outbox.holds().count(repair, kind),
                        evidence.outbox.holds().countLeftWrong(repair, kind))));
    return new Query.OutsideCounts(counts);
  }
}
