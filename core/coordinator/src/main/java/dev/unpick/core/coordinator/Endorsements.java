package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.topology.Safeguards;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * No repair applies an order about outside effects, or an erasure. Past the policy, two operators
 * must give it.
 */
final class Endorsements {
  private static final long LIFE_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int MOST = 256;

  /**
   * @param secondKey the author and idempotency key with which it was used up, so that only a retry
   *     passes
   */
  private record Endorsement(
      long subject,
      String first,
      long atMicros,
      @Nullable String secondKey,
      @Nullable Long questions) {}

  private record Recent(List<Endorsement> newestFirst) {}

  private final Supplier<Safeguards> safeguards;
  private final RepairStore repairStore;
  private final Register<Recent> recent;

  Endorsements(Staging staging, Supplier<Safeguards> safeguards, RepairStore repairStore) {
    this.safeguards = safeguards;
    this.repairStore = repairStore;
    recent =
        staging.register(
            Spaces.CONTROL,
            Tables.Control.ENDORSEMENTS,
            Codec.json(Recent.class),
            new Recent(List.of()));
  }

  Reply submit(Command.Endorse order, long now) {
    ApprovalPolicy policy = safeguards.get().approvals();
    if ((policy.outsideEffects() == null || order.effects() <= policy.outsideEffects())
        && (policy.money() == null || !order.mayBeMoney())) {
      return new Reply.Accepted();
    }
    return isSecond(order, now)
        ? new Reply.Accepted()
        : Reply.refuse(
            Problem.CONFLICT,
            "That is more than one operator may settle. Nothing is decided until another gives the"
                + " same order about the same effects, within an hour");
  }

  /** Nothing takes an erasure back, so it needs two operators wherever anything does. */
  void requireForErasure(Control.Author author, long subject, long now) {
    Orders.require(
        safeguards.get().approvals().equals(ApprovalPolicy.NONE)
            || isSecond(new Command.Endorse(author, subject, 0, 0, false), now),
        Problem.CONFLICT,
        "It takes two operators. Nothing is erased until another gives the same order, within an"
            + " hour");
  }

  private boolean isSecond(Command.Endorse order, long now) {
    String author = order.author().principal();
    String key = order.author().idempotencyKey();
    Endorsement known =
        recent.get().newestFirst.stream()
            .filter(each -> each.subject == order.subject() && now - each.atMicros < LIFE_MICROS)
            .filter(this::stands)
            .findFirst()
            .orElse(null);
    if (known != null
        && !Caller.operatorOf(known.first).equals(Caller.operatorOf(author))
        && (known.secondKey == null
            ? Objects.equals(known.questions, order.questions())
            : !key.isEmpty() && known.secondKey.equals(author + " " + key))) {
      put(
          new Endorsement(
              known.subject, known.first, known.atMicros, author + " " + key, known.questions));
      return true;
    }
    put(new Endorsement(order.subject(), author, now, null, order.questions()));
    return false;
  }

  /** Their words stay void when they are let in again. */
  void dropRevoked() {
    List<Endorsement> kept = recent.get().newestFirst.stream().filter(this::stands).toList();
    if (kept.size() < recent.get().newestFirst.size()) {
      recent.set(new Recent(kept));
    }
  }

  private boolean stands(Endorsement word) {
    return Authority.withDelegators(word.first).stream()
        .noneMatch(name -> repairStore.stateOf(name).isBlocked());
  }

  private void put(Endorsement latest) {
    Stream<Endorsement> others =
        recent.get().newestFirst.stream().filter(each -> each.subject != latest.subject);
    recent.set(new Recent(Stream.concat(Stream.of(latest), others).limit(MOST).toList()));
  }
}
