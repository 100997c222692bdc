package dev.unpick.core.inspect;

import dev.unpick.core.decision.GroupKey;
import dev.unpick.model.Catalog;
import dev.unpick.model.Enums;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Has the outboxes carry out one order about outside effects. */
record Resolving(
    Partitions partitions, DecisionInbox inbox, DecisionOrder order, Control.Author author) {
  private static final int MOST_IDS_ON_RECORD = 100;

  /**
   * Clients take a refusal as the last word on all their attempts, so the outboxes that any could
   * reach keep it first.
   */
  Decided orRefuseForGood(
      List<Integer> holders, Supplier<Decided> attempt, Supplier<Decided> ifTaken) {
    if (author.idempotencyKey().isEmpty()) {
      return attempt.get();
    }
    try {
      return attempt.get();
    } catch (Refusal e) {
      if (e.problem() != Problem.CONFLICT && e.problem() != Problem.NOT_FOUND) {
        throw e;
      }
      var refusal = new OutboxCommand.RefuseForGood(author, e.refusal().detail());
      if (saved(holders, partitions.tryAll(Partitions.asks(holders, _ -> refusal))).isEmpty()) {
        throw refusedByTheCoordinator(e);
      }
      return ifTaken.get();
    }
  }

  /** There a late copy would count as the first of two operators' words. */
  private Refusal refusedByTheCoordinator(Refusal refusal) {
    var ask =
        new Leaders.Ask(
            Catalog.COORDINATOR, new Control.Refuse(author, refusal.refusal().detail()));
    return partitions.tryAll(List.of(ask)).getFirst() instanceof Reply.Refused refused
            && refused.problem().retryable()
        ? partitions.refusal(ask, refused)
        : refusal;
  }

  /** A question can change after it was read here, so its outbox is told which one was seen. */
  Decided resolve(Map<Integer, List<String>> byPartition, Map<String, Long> asked) {
    Map<String, Long> seen = order.seen() == null ? Map.of() : asked;
    String answer = order.input() == null ? "" : Json.write(order.input());
    var shares = new TreeMap<>(byPartition);
    List<String> ids = shares.values().stream().flatMap(List::stream).toList();
    requireEndorsed(ids, ids.size(), asked, shares.keySet(), answer);
    Set<Integer> done = Set.of();
    if (order.group() != null && !author.idempotencyKey().isEmpty()) {
      // Every holder notes the order, so that a retry takes none that have joined the group since.
      List<Integer> holders = inbox.holders(order.group(), order.seen());
      holders.forEach(holder -> shares.putIfAbsent(holder, List.of()));
      done = whereSaved(holders);
      shares.keySet().removeAll(done);
    }
    var asks = new ArrayList<Leaders.Ask>();
    var checks = new ArrayList<Leaders.Ask>();
    for (var own : shares.entrySet()) {
      List<EffectId> effects =
          own.getValue().stream()
              .limit(OutboxCommand.Resolve.MAX_EFFECTS)
              .map(EffectId::parse)
              .toList();
      Map<String, Long> ownSeen =
          effects.stream()
              .map(EffectId::toString)
              .filter(seen::containsKey)
              .collect(Collectors.toMap(id -> id, seen::get));
      var share = new OutboxCommand.Resolve(author, effects, resolution(), answer, ownSeen);
      asks.add(new Leaders.Ask(own.getKey(), share));
      if (!effects.isEmpty()) {
        checks.add(new Leaders.Ask(own.getKey(), new OutboxCommand.Check(share)));
      }
    }
    Reply.Refused refused = asks.size() > 1 ? reserve(checks) : null;
    if (refused != null) {
      if (order.group() == null && !author.idempotencyKey().isEmpty()) {
        done = whereSaved(List.copyOf(shares.keySet()));
      }
      if (done.isEmpty()) {
        throw new Refusal(refused.problem(), refused.detail());
      }
    }
    return carryOut(asks, ids.size(), !done.isEmpty());
  }

  /** Every partition of a group's service keeps what its kind's receiver is said to hold. */
  Decided state(GroupKey group) {
    String holdings = Json.write(order.input());
    List<Integer> holders = inbox.holders(order.group());
    // It speaks for any number of effects.
    requireEndorsed(
        List.of(group.service(), group.handler()),
        Integer.MAX_VALUE,
        Map.of(),
        Set.copyOf(holders),
        holdings);
    var statement = new OutboxCommand.State(author, group.handler(), holdings);
    partitions.askAll(Partitions.asks(holders, _ -> statement), Reply.Accepted.class);
    Holdings said = Json.read(holdings, Holdings.class);
    putOnRecord(
        ", %d listed%s"
            .formatted(
                said.held().size(),
                said.others() == null ? "" : ", others " + Enums.word(said.others())));
    return new Decided(said.held().size(), null, 0, false);
  }

  /**
   * No partition acts on an order that another would refuse. One that is down stops no other. They
   * are asked in the order of their numbers, so that one of two rival orders gets through.
   */
  private Reply.@Nullable Refused reserve(List<Leaders.Ask> checks) {
    var reserved = new ArrayList<Integer>();
    for (Leaders.Ask check : checks) {
      if (!(partitions.tryAll(List.of(check)).getFirst() instanceof Reply.Refused refused)) {
        reserved.add(check.group());
      } else if (!refused.problem().retryable()) {
        var _ = checkNothing(reserved);
        return refused;
      }
    }
    return null;
  }

  private List<Reply> checkNothing(List<Integer> holders) {
    var nothing = new OutboxCommand.Resolve(author, List.of(), resolution(), "", Map.of());
    return partitions.tryAll(Partitions.asks(holders, _ -> new OutboxCommand.Check(nothing)));
  }

  /**
   * A repair or a receiver may have changed a question since the check. The order is then refused
   * only if it has settled nothing anywhere.
   */
  private Decided carryOut(List<Leaders.Ask> asks, int wanted, boolean repeated) {
    var replies = partitions.tryAll(asks).iterator();
    Reply.Refused refusal = null;
    int count = 0;
    for (Leaders.Ask ask : asks) {
      var share = (OutboxCommand.Resolve) ask.command();
      List<EffectId> left = share.effects();
      Reply reply = replies.next();
      while (reply instanceof Reply.PartlyResolved(int taken)) {
        count += taken;
        left = left.subList(taken, left.size());
        var rest =
            new OutboxCommand.Resolve(author, left, resolution(), share.answer(), share.seen());
        reply = partitions.tryAll(List.of(new Leaders.Ask(ask.group(), rest))).getFirst();
      }
      if (!(reply instanceof Reply.Refused refused)) {
        count += left.size();
      } else if (refused.problem().retryable()) {
        throw partitions.refusal(ask, refused);
      } else {
        refusal = refused;
      }
    }
    if (refusal != null && count == 0 && !repeated) {
      throw new Refusal(refusal.problem(), refusal.detail());
    }
    putOnRecord(refusal == null ? "" : ", in part");
    return new Decided(
        count, null, wanted - count, repeated, refusal == null ? null : refusal.detail());
  }

  /** Those of some partitions that an earlier try of this order has reached. */
  Set<Integer> whereSaved(List<Integer> holders) {
    return saved(holders, checkNothing(holders));
  }

  private static Set<Integer> saved(List<Integer> holders, List<Reply> fates) {
    var replies = fates.iterator();
    var saved = new HashSet<Integer>();
    for (int holder : holders) {
      if (!(replies.next() instanceof Reply.Refused refused)) {
        saved.add(holder);
      } else if (refused.problem() != Problem.NOT_FOUND && refused.problem() != Problem.CONFLICT) {
        throw new Refusal(refused.problem(), refused.detail());
      }
    }
    return saved;
  }

  /** No repair applies such an order, so the audit trail keeps it. A retry adds no second entry. */
  void putOnRecord(String extent) {
    List<String> ids = Objects.requireNonNullElse(order.ids(), List.of());
    String what =
        order.group() != null
            ? order.group()
            : ids.stream().limit(MOST_IDS_ON_RECORD).collect(Collectors.joining(", "));
    if (ids.size() > MOST_IDS_ON_RECORD) {
      what += ", and " + (ids.size() - MOST_IDS_ON_RECORD) + " more";
    }
    var note =
        new AuditCommand.Note(
            author.through(inbox.viewer.caller().via()),
            "resolve",
            order.choice() + extent + ": " + what);
    partitions.askAll(List.of(new Leaders.Ask(Catalog.COORDINATOR, note)), Reply.Audit.class);
  }

  /** Throws if the cluster wants a second operator to give the same order. */
  private void requireEndorsed(
      List<String> ids, int count, Map<String, Long> seen, Set<Integer> holders, String answer) {
    long subject = Hashes.of(0, Json.write(List.of(order.choice(), answer, new TreeSet<>(ids))));
    boolean mayBeMoney =
        holders.stream()
            .flatMap(holder -> partitions.catalog.ofPartition(holder).service().effects().stream())
            .anyMatch(kind -> kind.amount().isPresent());
    long questions = Hashes.of(0, Json.write(new TreeMap<>(seen)));
    var endorse = new Command.Endorse(author, subject, questions, count, mayBeMoney);
    try {
      partitions.askAll(
          List.of(new Leaders.Ask(Catalog.COORDINATOR, endorse)), Reply.Accepted.class);
    } catch (Refusal e) {
      if (e.refusal().problem() == Problem.CONFLICT) {
        putOnRecord(", if another operator agrees");
      }
      throw e;
    }
  }

  private Resolution resolution() {
    return Resolution.valueOf(order.choice().toUpperCase(Locale.ROOT));
  }
}
