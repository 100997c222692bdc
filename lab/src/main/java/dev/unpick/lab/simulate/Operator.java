package dev.unpick.lab.simulate;

import dev.unpick.model.api.Amount;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.MemoryCluster;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Revokes, plans, decides, stops and reinstates at random moments, without waiting for earlier
 * orders.
 */
final class Operator {
  private final Dice dice;
  private final Set<Feature> features;
  private final MemoryCluster cluster;
  private final RandomOrders random;
  private final Repairs repairs;
  private final Desk desk;

  private final Consumer<Control> observer;
  private final Set<String> revoked = new LinkedHashSet<>();
  private final Set<Long> triedToApply = new HashSet<>();

  private int orders;
  private Consumer<RepairView> confirmations = _ -> {};
  private int waiting;

  Operator(
      Dice dice,
      Set<Feature> features,
      MemoryCluster cluster,
      Repairs repairs,
      Desk desk,
      Consumer<Control> observer) {

    this.observer = observer;
    this.dice = dice;
    this.features = features;
    this.cluster = cluster;
    random = new RandomOrders(dice, features, cluster);
    this.repairs = repairs;
    this.desk = desk;
  }

  /** Gives a few orders in the coming time. */
  void start(long withinMicros) {
    int first = dice.between((int) withinMicros / 4, (int) withinMicros * 2 / 3);
    later(first, this::revoke);
    for (int i = dice.oneOf(0, 1, 2, 4, 7); i > 0; i--) {
      later(dice.between(first, (int) withinMicros), this::giveAnyOrder);
    }
  }

  /** Gives many more, all through the coming time. */
  void keepOrdering(int withinMicros) {
    for (int i = dice.between(4, 12); i > 0; i--) {
      later(dice.below(withinMicros), dice.percent(30) ? this::revokeLatest : this::giveAnyOrder);
    }
  }

  /** How many orders are yet to be given or answered. */
  int waiting() {
    return waiting;
  }

  private void later(long delayMicros, Runnable task) {
    waiting++;
    cluster
        .timeline()
        .after(
            delayMicros,
            () -> {
              task.run();
              waiting--;
            });
  }

  void giveAnyOrder() {
    if (features.contains(Feature.PATCHES) && dice.percent(65)) {
      for (Ruling.Patch patch : random.patches()) {
        order(new Control.Patch(author(), patch), plan -> follow(plan, false));
      }
      return;
    }
    if (features.contains(Feature.AMENDMENTS) && dice.percent(50)) {
      amend(
          null,
          dice.between(0, 3),
          plan -> {
            follow(plan, false);
            perhapsReopen(plan);
          });
      return;
    }
    if (features.contains(Feature.SELECTORS) && !revoked.isEmpty() && dice.percent(35)) {
      order(new Control.Unblock(author(), someRevoked()), this::perhapsStop);
      return;
    }
    int kind = dice.below(4);
    if (kind < 2 && features.contains(Feature.DECISIONS)) {
      decide(null);
    } else if (kind == 2 && features.contains(Feature.REINSTATEMENT) && !revoked.isEmpty()) {
      List<String> names = someRevoked();
      boolean apply = appliesAtOnce();
      order(new Control.Reinstate(author(), names, apply), repair -> follow(repair, apply));
    } else {
      revoke();
    }
  }

  private List<String> someRevoked() {
    String one = dice.pick(List.copyOf(revoked));
    return revoked.stream()
        .filter(name -> name.equals(one) || (features.contains(Feature.LABELS) && dice.percent(60)))
        .toList();
  }

  private String anySuspect() {
    return features.contains(Feature.LABELS) && dice.percent(50)
        ? dice.pick(Clients.LABELS)
        : Clients.SUSPECTS.get(dice.skewed(Clients.SUSPECTS.size()));
  }

  private boolean appliesAtOnce() {
    return !features.contains(Feature.PLANS) || dice.percent(40);
  }

  private void revoke() {
    var revocations = new ArrayList<Ruling.Revoke>();
    for (int i = dice.oneOf(1, 1, 2); i > 0; i--) {
      String principal =
          features.contains(Feature.REVOKED_DECIDERS) && !revoked.isEmpty() && dice.percent(40)
              ? Desk.DEPUTY
              : anySuspect();
      revoked.add(principal);
      revocations.add(random.revocation(principal, cluster.timeline().now()));
    }
    boolean apply = appliesAtOnce();
    order(new Control.Revoke(author(), revocations, apply), repair -> follow(repair, apply));
  }

  private void revokeLatest() {
    String principal = anySuspect();
    revoked.add(principal);
    var latest =
        new Ruling.Revoke(
            principal, cluster.timeline().now() - dice.around(400_000), Long.MAX_VALUE);
    order(new Control.Revoke(author(), List.of(latest), true), this::perhapsStop);
  }

  void revokeSince(String principal, long sinceMicros) {
    revoked.add(principal);
    var range = new Ruling.Revoke(principal, sinceMicros, Long.MAX_VALUE);
    order(new Control.Revoke(author(), List.of(range), true), _ -> {});
  }

  void reinstate(String principal) {
    order(new Control.Reinstate(author(), principal, true), _ -> {});
  }

  void applyAPatch() {
    for (Ruling.Patch patch : dice.shuffled(random.patches()).stream().limit(1).toList()) {
      order(new Control.Patch(author(), patch), this::apply);
    }
  }

  void stopAllAndAmend() {
    repairs.all().stream()
        .filter(Repairs.Life::isOpen)
        .forEach(it -> order(new Control.Stop(author(), it.view.id()), _ -> {}));
    amend(null, 0, this::apply);
  }

  private void apply(RepairView plan) {
    order(new Control.Apply(author(), plan.id(), null), _ -> {});
  }

  /** Applies a revocation under a limit of no outside effects, and does no more about it. */
  void revokeAndLeave() {
    String principal = dice.pick(Clients.SUSPECTS);
    revoked.add(principal);
    var all = List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE));
    order(
        new Control.Revoke(author(), all, false),
        plan -> order(new Control.Apply(author(), plan.id(), 0L), _ -> {}));
  }

  /** Stops most of the repairs that wait for approval, and reopens some that are done. */
  void regretOldOrders() {
    for (RepairView repair : repairs.views()) {
      if (repair.state() == RepairView.State.NEEDS_APPROVAL && dice.percent(70)) {
        order(new Control.Stop(author(), repair.id()), _ -> {});
      } else if (repair.state() == RepairView.State.DONE && dice.percent(20)) {
        order(new Control.Reopen(author(), repair.id()), this::perhapsStop);
      }
    }
  }

  /** Sees a plan through: perhaps adds verdicts, and then applies or discards it. */
  private void follow(RepairView repair, boolean applied) {
    if (applied) {
      perhapsStop(repair);
      return;
    }
    if (features.contains(Feature.DECISIONS) && dice.percent(40)) {
      later(dice.around(50_000), () -> decide(repair.id()));
    }
    if (features.contains(Feature.AMENDMENTS) && dice.percent(25)) {
      later(dice.around(30_000), () -> amend(repair.id(), dice.below(2), _ -> {}));
    }
    Long limit = dice.percent(25) ? Long.valueOf(dice.below(4)) : null;
    Control verdict =
        dice.percent(20)
            ? new Control.Discard(author(), repair.id())
            : new Control.Apply(
                author(),
                repair.id(),
                limit,
                null,
                null,
                limit == null ? null : Map.of(SumsAreExact.CURRENCY, BigDecimal.valueOf(limit)));
    later(
        dice.around(120_000),
        () -> {
          if (verdict instanceof Control.Apply apply && repair.id() % 2 == 0) {
            readAndApply(apply);
          } else {
            order(verdict, this::perhapsStop);
          }
        });
  }

  /** Other repairs may publish while the operator reads a plan, so the approval may lapse. */
  private void readAndApply(Control.Apply apply) {
    order(
        new Control.Show(apply.repair()),
        plan -> {
          var asShown =
              new Control.Apply(
                  apply.author(), plan.id(), apply.outsideLimit(), null, plan.draft());
          later(100_000, () -> order(asShown, this::perhapsStop));
        });
  }

  void perhapsStop(RepairView repair) {
    if (features.contains(Feature.STOPS) && dice.percent(40)) {
      var stop = new Control.Stop(author(), repair.id());
      later(dice.around(dice.oneOf(5_000, 30_000, 200_000)), () -> order(stop, _ -> {}));
    }
  }

  /** Once all other orders are through, applies what is left without a limit, or else drops it. */
  void approveEverything() {
    for (Repairs.Life repair : waiting == 0 ? repairs.all() : List.<Repairs.Life>of()) {
      long id = repair.view.id();
      boolean isLimited =
          repair.view.outsideLimit() != null
              || repair.view.state() == RepairView.State.NEEDS_APPROVAL;
      if (repair.isOpen()
          && repair.view.state() != RepairView.State.STOPPING
          && (repair.appliedAt == Repairs.NEVER || isLimited)) {
        boolean outdated = !triedToApply.add(id) && !isLimited;
        order(
            outdated
                ? new Control.Discard(author(), id)
                : new Control.Apply(
                    author(),
                    id,
                    null,
                    null,
                    null,
                    repair.view.moneyLimit() == null
                        ? null
                        : Map.of(
                            SumsAreExact.CURRENCY,
                            BigDecimal.valueOf(Long.MAX_VALUE),
                            Amount.UNKNOWN.currency(),
                            BigDecimal.valueOf(Long.MAX_VALUE))),
            _ -> {});
      }
    }
  }

  void closeQuestionsThatHoldEffects() {
    for (Repairs.Life repair : waiting == 0 ? repairs.all() : List.<Repairs.Life>of()) {
      for (Question question : repair.view.questions()) {
        if (question.open() && question.holdsEffects()) {
          cluster
              .coordinator()
              .submit(new Control.CloseQuestion(author(), question.key(), null), _ -> {});
        }
      }
    }
  }

  private void decide(@Nullable Long plan) {
    for (Desk.Answer answer : desk.decide(plan)) {
      if (!repairs.has(answer.repair())) {
        continue; // The coordinator has lost it meanwhile.
      }
      RepairView repair = repairs.of(answer.repair()).view;
      if (answer.cascades()) {
        follow(repair, plan != null);
      } else {
        perhapsStop(repair);
        perhapsReopen(repair);
      }
    }
  }

  /** Sends a page of amendments, and then some more. */
  private void amend(@Nullable Long plan, int more, Consumer<RepairView> then) {
    RepairView repair = desk.amend(plan, more > 0);
    if (repair != null && more == 0) {
      then.accept(repair);
    } else if (repair != null) {
      later(dice.around(20_000), () -> amend(repair.id(), more - 1, then));
    }
  }

  private void perhapsReopen(RepairView repair) {
    for (int i = features.contains(Feature.STOPS) ? dice.oneOf(0, 0, 1, 2) : 0; i > 0; i--) {
      boolean byDeputy = features.contains(Feature.REVOKED_DECIDERS) && i == 1;
      var reopen = new Control.Reopen(author(byDeputy ? Desk.DEPUTY : Desk.OPERATOR), repair.id());
      later(dice.around(200_000), () -> order(reopen, this::perhapsStop));
    }
  }

  private Control.Author author() {
    return author(Desk.OPERATOR);
  }

  private Control.Author author(String principal) {
    return new Control.Author(principal, "reason " + orders, "order" + orders++);
  }

  /** An order may be refused because others have overtaken it. That is the operator's problem. */
  private void order(Control command, Consumer<RepairView> then) {
    waiting++;
    if (command instanceof Control.Revoke revoke) {
      observer.accept(command);
      cluster.place(revoke, placed -> send(placed, command, then));
    } else {
      send(command, command, then);
    }
  }

  /** Shows a listener the answer to each order that is carried out. */
  void onConfirmed(Consumer<RepairView> listener) {
    confirmations = listener;
  }

  private void send(Control placed, Control command, Consumer<RepairView> then) {
    observer.accept(placed);
    cluster
        .coordinator()
        .submit(
            placed,
            reply -> {
              waiting--;
              if (reply instanceof Reply.Repairs(List<RepairView> views)) {
                if (!(placed instanceof Control.Show)) {
                  confirmations.accept(views.getFirst());
                }
                then.accept(views.getFirst());
              } else if (reply instanceof Reply.Refused refusal && refusal.problem().retryable()) {
                later(dice.around(20_000), () -> order(command, then));
              }
            });
  }
}
