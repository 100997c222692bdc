package dev.unpick.core.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.attach.TransactionParts;
import dev.unpick.core.decision.DecisionCause;
import dev.unpick.core.decision.GroupKey;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.partition.EarlierFailures;
import dev.unpick.core.replay.KeptWrites;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Query;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Changes;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.Paging;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A selection of what awaits a decision in this partition: actions first, then outside effects. */
final class OpenDecisions {
  private static final String OUTSIDE = "outside ";
  private static final int OUTSIDE_AT_ONCE = 256;

  private final Evidence evidence;
  private final Query.Selection selection;
  private final @Nullable GroupKey group;
  private final String service;
  private final TransactionParts transactions;

  private record Member(GroupKey group, Query.Open open) {}

  OpenDecisions(Evidence evidence, Query.Selection selection) {
    this.evidence = evidence;
    this.selection = selection;
    group = selection.group() == null ? null : GroupKey.parse(selection.group());
    service = evidence.parts.service().name();
    transactions = new TransactionParts(evidence.parts.id(), evidence.parts.history());
  }

  Query.Counts count(@Nullable String cursor) {
    var members = new ArrayList<Member>();
    String next = walk(cursor, Integer.MAX_VALUE, members);
    var counts = new LinkedHashMap<GroupKey, Query.GroupCount>();
    for (Member member : members) {
      Query.Open open = member.open;
      counts.merge(
          member.group,
          new Query.GroupCount(
              member.group.toString(), 1, open.id(), open.clock(), open.fingerprint()),
          Query.GroupCount::plus);
    }
    return new Query.Counts(List.copyOf(counts.values()), next);
  }

  /** With a recast, each transaction has the changes to its input for that. */
  Query.Opens list(Paging paging, @Nullable ObjectNode recast) {
    var members = new ArrayList<Member>();
    String next = walk(paging.cursor(), paging.limit(), members);
    List<Query.Open> open = members.stream().map(Member::open).toList();
    return new Query.Opens(
        recast == null
            ? open
            : open.stream()
                .map(it -> recast(requireNonNull(open(ActionId.parse(it.id()).position())), recast))
                .toList(),
        next);
  }

  private @Nullable String walk(@Nullable String cursor, int limit, List<Member> members) {
    if (cursor != null && cursor.startsWith(OUTSIDE)) {
      String after = cursor.substring(OUTSIDE.length());
      return walkOutside(after.isEmpty() ? null : EffectId.parse(after), limit, members);
    }
    if (group == null || !group.cause().isOutside()) {
      String next =
          evidence.budget.walk(
              Budget.position(cursor, Position.START),
              at -> evidence.nextUndecided(selection.plan(), at),
              members,
              limit,
              at -> {
                Touch touch = open(at);
                if (touch != null) {
                  members.add(new Member(groupOf(touch), withParts(touch)));
                }
              });
      if (next != null) {
        return next;
      }
    }
    if (!coversOutside() || evidence.outbox.views().awaitingDecisionCount() == 0) {
      return null;
    }
    return members.isEmpty() ? walkOutside(null, limit, members) : OUTSIDE;
  }

  /** Outside effects belong to no principal, and a plan's are asked about once it is applied. */
  private boolean coversOutside() {
    return selection.principal() == null
        && selection.plan().id() == 0
        && (group == null || group.cause().isOutside());
  }

  private @Nullable String walkOutside(@Nullable EffectId after, int limit, List<Member> members) {
    int size = Math.min(limit, OUTSIDE_AT_ONCE);
    List<EffectView> page =
        coversOutside() ? evidence.outbox.views().awaitingDecision(after, size) : List.of();
    for (EffectView view : page) {
      if (group == null || group.equals(groupOf(view))) {
        members.add(new Member(groupOf(view), brief(view)));
      }
    }
    return page.size() < size ? null : OUTSIDE + page.getLast().id();
  }

  Query.Opens find(List<String> ids, @Nullable ObjectNode patch) {
    var replacements = new Replacements(evidence.parts, selection.asker() == null);
    return new Query.Opens(
        each(
            ids,
            touch -> patch == null ? withParts(touch) : toRun(touch, replacements, patch),
            this::brief),
        null);
  }

  /** With no new input, only other code can make a failure go away. */
  private Query.Open toRun(Touch touch, Replacements replacements, ObjectNode patch) {
    if (touch.action().isReported()) {
      return recast(touch, patch);
    }
    replacements.check(touch, patch);
    Query.Open open = brief(touch);
    Doubt.Cause cause = doubt(touch).cause();
    boolean onActiveCode =
        patch.isEmpty() && (cause == Doubt.Cause.NOW_THROWS || cause == Doubt.Cause.CALL_FAILED);
    long codeClock = onActiveCode ? evidence.parts.code().releases().active().clock() + 1 : 0;
    Revision asked = touch.revision();
    String changes =
        patch.isEmpty()
            ? null
            : asked.verdicts().sum().withLists(Objects.requireNonNull(asked.offered()), patch);
    String input =
        changes == null ? touch.after().input() : Changes.apply(touch.after().input(), changes);
    return new Query.Open(
        open.id(),
        open.clock(),
        codeClock,
        open.onlyAskedBy(),
        open.askedBy(),
        open.group(),
        Json.write(patch).equals(changes) ? null : changes,
        replacements.snapshot(touch.action(), touch.revision(), input, codeClock),
        null);
  }

  /** A transaction's rows are as its database recorded them. Only their meaning can be replaced. */
  private Query.Open recast(Touch touch, ObjectNode patch) {
    Query.Open open = brief(touch);
    return new Query.Open(
        open.id(),
        open.clock(),
        0,
        open.onlyAskedBy(),
        open.askedBy(),
        open.group(),
        Json.read(touch.after().input(), Transaction.class)
            .recasting(patch, touch.after().answer()),
        null,
        null);
  }

  Query.Decisions show(List<String> ids) {
    return new Query.Decisions(each(ids, this::describe, this::describe));
  }

  private <T> List<T> each(
      List<String> ids, Function<Touch, T> ofAction, Function<EffectView, T> ofEffect) {
    if (ids.size() > Query.MAX_IDS) {
      throw new IllegalArgumentException("A query names at most " + Query.MAX_IDS + " decisions");
    }
    var found = new ArrayList<T>();
    for (String id : ids) {
      if (id.contains(":")) {
        EffectView view =
            coversOutside() ? evidence.outbox.views().awaiting(EffectId.parse(id)) : null;
        if (view != null) {
          found.add(ofEffect.apply(view));
        }
      } else {
        Touch touch = open(ActionId.parse(id).position());
        if (touch != null) {
          found.add(ofAction.apply(touch));
        }
      }
    }
    return found;
  }

  /** The action at a position, if it awaits a decision and is in the selection. */
  private @Nullable Touch open(Position position) {
    Touch touch = evidence.touch(selection.plan(), position);
    Revised stored = touch == null ? evidence.parts.history().get(position) : touch.revised();
    if (stored != null && stored.standing().repair() == 0) {
      Revision question = EarlierFailures.question(stored, evidence.parts);
      touch = new Touch(stored.plus(question), stored.revisions().size(), false);
    }
    String principal = selection.principal();
    return touch != null
            && touch.revision().awaitsDecision()
            && (selection.plan().id() == 0 || touch.isDraft())
            && (principal == null || Senders.isBy(touch.action(), principal))
            && selection.reaches(service, touch.action().handler())
            && (group == null || group.equals(groupOf(touch)))
        ? touch
        : null;
  }

  static Doubt doubt(Touch touch) {
    return Objects.requireNonNull(touch.revision().doubt());
  }

  private GroupKey groupOf(Touch touch) {
    Doubt doubt = doubt(touch);
    return new GroupKey(
        DecisionCause.of(doubt.cause()),
        service,
        touch.action().handler(),
        doubt.subject(),
        touch.action().isPosted() && !isOutOfLine(touch));
  }

  /** Whether a call has not done what its caller asks by now, which only a person can mend. */
  private static boolean isOutOfLine(Touch touch) {
    Run first = touch.action().run();
    return switch (doubt(touch).cause()) {
      case CALL_FAILED -> true;
      case FACT_CHANGED ->
          !touch.action().isPosting()
              && !(first.isDone() && first.input().equals(touch.revision().offered()));
      default -> false;
    };
  }

  private GroupKey groupOf(EffectView view) {
    return new GroupKey(
        DecisionCause.valueOf(Objects.requireNonNull(view.cause()).name()),
        service,
        view.kind(),
        "");
  }

  private Query.Open brief(Touch touch) {
    var id = new ActionId(evidence.parts.id(), touch.position());
    long seen = doubt(touch).seen();
    boolean only =
        !touch.isDraft()
            && Stream.concat(
                    Stream.of(Revised.never(touch.action()).standing()),
                    touch.revised().revisions().stream())
                .allMatch(
                    revision ->
                        revision.doubt() == null
                            || revision.isDormant()
                            || revision.doubt().seen() == seen);
    long asker = touch.revision().repair() == 0 ? Query.Open.ASKED_LIVE : touch.revision().repair();
    return new Query.Open(
        id.toString(),
        touch.position().clock(),
        seen,
        only ? asker : 0,
        touch.revision().repair(),
        groupOf(touch).toString());
  }

  private Query.Open withParts(Touch touch) {
    List<ActionId> all = transactions.of(touch.action());
    evidence.budget.spend(all.size() / 4);
    return brief(touch).among(all.stream().map(ActionId::toString).toList());
  }

  private Query.Open brief(EffectView view) {
    return new Query.Open(
        view.id().toString(),
        view.id().action().position().clock(),
        view.seen(),
        0,
        0,
        groupOf(view).toString());
  }

  private Decision describe(Touch touch) {
    var comparison = new Comparison(evidence);
    Run saw = basis(touch);
    Run now = touch.after();
    Query.Open open = brief(touch);
    Objection objection = Objection.of(touch.action(), now);
    return new Decision(
        open.id(),
        groupOf(touch).toString(),
        touch.revision().repair(),
        evidence.words.label(touch.action()),
        touch.revision().relapses() ? detailOfRelapse(touch) : doubt(touch).detail(),
        objection != null && doubt(touch).cause().isAside()
            ? objection.wrong().stream().distinct().toList()
            : new Misreadings(evidence).between(seenBy(touch, saw), now.reads()),
        saw.isCancelled() ? List.of() : comparison.members(saw.input(), now.input()),
        now.input().isEmpty() ? null : evidence.parse(now.input()),
        comparison.diff(touch, KeptWrites.kept(now), Run.CANCELLED),
        null,
        groupOf(touch).options(),
        Long.toHexString(open.fingerprint()));
  }

  private static String detailOfRelapse(Touch touch) {
    return "%s. It keeps the results that it had. It goes back to a revoked value if you apply repair %d again without an answer"
        .formatted(doubt(touch).detail(), touch.revision().repair());
  }

  /** Its record, or for a fact that has none, what the last order about it saw. */
  private static Run basis(Touch touch) {
    Run recorded = touch.action().run();
    return touch.revision().verdicts().inForce().reversed().stream()
        .map(order -> order.verdict().saw())
        .filter(Objects::nonNull)
        .findFirst()
        .filter(_ -> recorded.isCancelled())
        .map(saw -> Run.refused(Run.Status.REJECTED, saw.offered(), "", saw.reads()))
        .orElse(recorded);
  }

  /** An action that may be a fix by hand counts as having read the counters that it added to. */
  private static Reads seenBy(Touch touch, Run saw) {
    if (doubt(touch).cause() != Doubt.Cause.FIXED_BY_HAND) {
      return saw.reads();
    }
    List<Reads.Local> counters =
        touch.action().run().writes().stream()
            .map(write -> new Reads.Local(write.row(), write.adds(), write.before()))
            .toList();
    return saw.reads().plus(new Reads(counters, List.of(), List.of(), List.of()));
  }

  private Decision describe(EffectView view) {
    return new Decision(
        view.id().toString(),
        groupOf(view).toString(),
        view.repair(),
        null,
        view.note(),
        List.of(),
        List.of(),
        null,
        null,
        evidence.show(view),
        groupOf(view).options(),
        Long.toHexString(brief(view).fingerprint()));
  }
}
