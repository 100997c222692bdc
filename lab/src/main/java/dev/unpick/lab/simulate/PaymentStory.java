package dev.unpick.lab.simulate;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.lab.simulate.ApprovalsCoverWhatWasRead.Approval;
import dev.unpick.lab.simulate.ApprovalsCoverWhatWasRead.Reading;
import dev.unpick.lab.simulate.MovesArePermitted.Move;
import dev.unpick.lab.simulate.PayingShop.Payment;
import dev.unpick.model.Json;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A run about money, with several payees and currencies. Two operators keep what they have read,
 * and act on it late. Its checkers judge what the provider gets, and use none of the engine's
 * counts.
 */
final class PaymentStory {
  private static final List<String> ITEMS = List.of("tea", "jam");
  private static final List<String> BOTS = List.of("bot1", "bot2", "bot3", "bot4");
  private static final List<String> OPERATORS = List.of("ann", "bob");
  private static final int MOST_TRIES = 40;
  private static final int RESUME_PERCENT = 15;

  private final Dice dice;
  private final PayingShop shop = new PayingShop();
  private final Sales sales = new Sales();
  private final ApprovalsCoverWhatWasRead approvals = new ApprovalsCoverWhatWasRead();
  private final HoldsLast holds = new HoldsLast();
  private final ApprovalPolicy policy;
  private final MovesArePermitted moves;
  private final StepsAreAsShown shown;
  private final TestCluster unpick;
  private final PaymentProvider provider;
  private final Weather weather;
  private final Faults faults;
  private final Dice resumes;
  private final Pasts pasts;
  private final List<String> events = new ArrayList<>();
  private final Set<String> blocked = new HashSet<>();

  /** The sales in which something was left or has bounced. Only the books judge them. */
  private final Set<Integer> irregular = new HashSet<>();

  /** By effect, the compensations since the last order. */
  private final Map<String, List<Payment>> compensations = new HashMap<>();

  PaymentStory(long seed) {
    dice = new Dice(seed, "payments");
    Set<Feature> features = dice.percent(60) ? Feature.draw(dice) : EnumSet.noneOf(Feature.class);
    policy =
        dice.percent(60)
            ? new ApprovalPolicy(
                null, null, Map.of("EUR", BigDecimal.valueOf(40), "JPY", BigDecimal.valueOf(3000)))
            : ApprovalPolicy.NONE;
    // After a crash, only a receiver that deduplicates leaves a true answer to be found.
    unpick =
        TestCluster.of(
            shop.catalog(!features.isEmpty()),
            Settings.defaults("simulation").withApprovals(policy));
    provider = new PaymentProvider(new Dice(seed, "provider"), this::delivered);
    weather = new Weather(new Dice(seed, "weather"), features, unpick.cluster());
    faults = new Faults(new Dice(seed, "faults"), features, unpick.cluster(), null);
    resumes = new Dice(seed, "resumes");
    pasts = new Pasts(unpick.cluster());
    moves = new MovesArePermitted(approvals, policy);
    shown = new StepsAreAsShown(sales, provider);
    unpick.cluster().setConditions(weather);
    unpick.cluster().setReceiver(provider);
  }

  private void delivered(Payment change, Attempt attempt) {
    events.add(attempt.kind() + " " + change);
    if (!irregular.contains(change.sale())) {
      holds.delivered(change);
      moves.delivered(
          change.sale(), provider.holds(change.sale()), attempt.kind().equals(PayingShop.LABEL));
    }
    if (!attempt.amends().isEmpty()) {
      compensations
          .computeIfAbsent(attempt.effect().toString(), _ -> new ArrayList<>())
          .add(change);
    }
  }

  /** Throws a {@link Violation}, or whatever the engine throws. */
  Coverage run() {
    try {
      return play();
    } catch (Violation e) {
      throw e.after(events);
    }
  }

  private Coverage play() {
    weather.heal();
    ITEMS.forEach(item -> edit("owner", item));
    for (int left = dice.between(10, 20); left > 0; left--) {
      trade();
    }
    for (int left = dice.between(2, 5); left > 0; left--) {
      provider.troublePercent = dice.oneOf(0, 0, 40);
      List<String> bots = dice.shuffled(BOTS);
      repair(bots.getFirst(), () -> repair(bots.getLast(), () -> {}));
      questions().stream().filter(_ -> dice.percent(60)).forEach(this::answer);
      trade();
    }
    provider.troublePercent = 0;
    until(
        "All is answered",
        () -> {
          rest();
          List<Decision> open = questions();
          open.forEach(this::answer);
          return !raiseLimits()
              && open.isEmpty()
              && unpick.repairs().stream().allMatch(it -> it.settled() || it.rulings().isEmpty());
        });
    shown.checkBooks(shop.debts(inspector("ann")));
    return new Coverage(sales.count(), 0, 0, unpick.repairs().size(), faults.count(), 0, 0);
  }

  private void until(String goal, BooleanSupplier step) {
    for (int left = MOST_TRIES; !step.getAsBoolean(); left--) {
      if (left == 0) {
        throw new Violation(EverythingEnds.class, "Never true: " + goal + " " + unpick.repairs());
      }
    }
  }

  private Inspection inspector(String operator) {
    return unpick.cluster().inspector(Viewer.operator(operator));
  }

  private Control.Author author(String operator) {
    String key = unpick.author().idempotencyKey();
    return new Control.Author(operator, key, key);
  }

  private void trade() {
    String bot = dice.pick(BOTS);
    if (dice.percent(45) && !blocked.contains(bot)) {
      edit(bot, dice.pick(ITEMS));
    } else {
      sell();
    }
  }

  private void edit(String principal, String item) {
    var terms =
        new Payment(
            0,
            dice.percent(70) ? "supplier" : "other",
            dice.percent(75) ? "EUR" : "JPY",
            500L * dice.below(5));
    unpick
        .as(principal)
        .upsert(
            shop.items,
            item,
            Map.of("payee", terms.payee(), "currency", terms.currency(), "cents", terms.cents()));
    sales.add(new Sales.Edit(principal, item, terms));
  }

  private void sell() {
    String item = dice.pick(ITEMS);
    String kind = dice.pick(PayingShop.KINDS);
    int sale = sales.sell(item, kind);
    events.add("Sale " + sale + " by " + kind + ": " + sales.right(sale));
    moves.expect(sale, new Move(sales.right(sale), 0, false));
    unpick.as("web").call(shop.buy, new PayingShop.Buy("c" + dice.below(4), sale, item, kind));
  }

  private void rest() {
    until(
        "The provider hears no more",
        () -> {
          long before = provider.attempts;
          unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
          return provider.attempts == before && faults.areMended();
        });
  }

  /** Revokes or reinstates a principal. Other work may come between a reading and its approval. */
  private void repair(String bot, Runnable otherWork) {
    provider.isBusy = dice.percent(30);
    int sold = sales.count();
    IntStream.range(0, provider.isBusy ? 3 : 0).forEach(_ -> sell());
    blocked.add(bot);
    events.add("A plan for " + bot + ": " + sales.changesIfTurned(bot));
    RepairView plan =
        unpick.order(
            sales.isRevoked(bot)
                ? new Control.Reinstate(author("ann"), bot, false)
                : new Control.Revoke(
                    author("ann"), List.of(new Ruling.Revoke(bot, 0, Long.MAX_VALUE)), false));
    Reading first =
        provider.isBusy || dice.percent(70) ? read(plan, bot) : new Reading(plan, 0, Map.of());
    holds.unsent.put(
        plan.id(),
        first.changes().keySet().stream()
            .filter(it -> it > sold)
            .flatMap(it -> sales.right(it).stream())
            .toList());
    provider.isBusy = false;
    var readings = new ArrayList<>(List.of(first, first));
    var turns = new ArrayList<>(OPERATORS);
    until(
        "The plan is published",
        () -> {
          if (!readings.isEmpty() && first.sales() > 0 && dice.percent(45)) {
            trade();
            otherWork.run();
          }
          Collections.rotate(turns, 1);
          return publishes(
              turns.getFirst(), readings.isEmpty() ? read(plan, bot) : readings.removeLast(), bot);
        });
    holds.unsent.remove(plan.id());
    sales.turn(bot);
    RepairView published = unpick.show(plan);
    if (published.state() == RepairView.State.NEEDS_APPROVAL
        && published.needed() == null
        && dice.percent(40)) {
      stop(plan, bot);
    }
    until("No limit is passed", () -> !raiseLimits());
    if (!readings.isEmpty() && dice.percent(50)) {
      approve(turns.getLast(), first, plan.id());
    }
    bounceSome(plan);
    var _ = questions();
  }

  private Reading read(RepairView plan, String bot) {
    unpick.await(plan, RepairView.State.PLANNED);
    rest();
    RepairView view = unpick.await(plan, RepairView.State.PLANNED);
    var changes = new TreeMap<Integer, Optional<Payment>>();
    listed(plan)
        .forEach(it -> changes.put(saleOf(it), Optional.ofNullable(Payment.of(it.right()))));
    var reading = new Reading(view, sales.count(), changes);
    var _ = questions();
    shown.checkPlan(
        reading, sales.changesIfTurned(bot), changes.keySet().stream().allMatch(this::isKnown));
    return reading;
  }

  private boolean isQuiet(int sale) {
    return !irregular.contains(sale)
        && !holds.askedSales.contains(sale)
        && provider.holds(sale).equals(sales.right(sale).stream().toList());
  }

  /** Whether Unpick can know what the provider holds, though that may not be right yet. */
  private boolean isKnown(int sale) {
    return isQuiet(sale)
        || (!irregular.contains(sale)
            && !holds.askedSales.contains(sale)
            && !provider.doubted.contains(sale));
  }

  private List<OutsideEffect> listed(RepairView repair) {
    var all = new EffectFilter(null, null, null, null, false);
    return Page.all(paging -> inspector("ann").outside(repair.id(), all, paging));
  }

  private static int saleOf(OutsideEffect effect) {
    return PayingShop.saleOf(effect.reference());
  }

  private boolean publishes(String operator, Reading reading, String bot) {
    RepairView plan = reading.repair();
    Map<Integer, Optional<Payment>> changes = sales.changesIfTurned(bot);
    changes.forEach((sale, to) -> moves.expect(sale, new Move(to, plan.id(), true)));
    // What it no longer changes leaves as it ends.
    holds.unsent.computeIfPresent(
        plan.id(),
        (_, held) -> held.stream().filter(it -> changes.containsKey(it.sale())).toList());
    compensations.clear();
    approve(operator, reading, plan.id());
    until(
        "It is a plan or published",
        () -> {
          rest();
          RepairView now = unpick.show(plan);
          return now.doneMicros() != 0 || now.state() == RepairView.State.PLANNED;
        });
    boolean isPublished = unpick.show(plan).doneMicros() != 0;
    if (!isPublished) {
      moves.withdraw(plan.id());
    }
    return isPublished;
  }

  /** Allows what was shown, or now and then far more. Faults come with it. */
  private void approve(String operator, Reading reading, long payer) {
    RepairView read = reading.repair();
    var limit = new TreeMap<String, BigDecimal>();
    read.total().money().forEach((currency, sum) -> limit.put(currency, sum.gross()));
    if (dice.percent(30)) {
      List.of("EUR", "JPY").forEach(it -> limit.put(it, BigDecimal.valueOf(1_000_000)));
    }
    approvals.of(payer).add(new Approval(operator, reading, limit));
    Control.Author author = author(operator);
    weather.worsen();
    faults.start();
    boolean isTaken =
        give(
            new Control.Apply(
                author, read.id(), null, read.orders().size(), read.draft(), limit, true));
    if (!isTaken) {
      approvals.of(payer).removeLast();
    }
    unpick.cluster().timeline().runFor(Duration.ofMillis(dice.between(50, 600)));
    if (resumes.percent(RESUME_PERCENT)) {
      resumeTheCoordinator();
    }
    faults.stop();
    weather.heal();
    rest();
    if (isTaken
        != unpick.show(read).orders().stream()
            .anyMatch(it -> it.reason().equals(author.reason()))) {
      throw new Violation(
          OrdersAreAsGiven.class,
          "Its answer and the record disagree on " + author + unpick.show(read).orders());
    }
  }

  /** From any of its commits. No checker allows for that, so it must be as good as a failover. */
  private void resumeTheCoordinator() {
    Group coordinator = unpick.cluster().coordinator();
    events.add("The coordinator is resumed");
    coordinator.resumeFrom(pasts.anyPoint(coordinator, resumes));
    coordinator.holdElections(true);
    unpick.cluster().timeline().runFor(Setbacks.HALT);
    coordinator.holdElections(false);
    coordinator.start();
  }

  private boolean give(Control order) {
    events.add(order.toString());
    var replies = new ArrayList<Reply>();
    until(
        "An order is answered",
        () -> {
          replies.add(unpick.cluster().call(unpick.cluster().coordinator(), order));
          if (replies.getLast() instanceof Reply.Refused refused) {
            events.add(refused.toString());
            unpick.cluster().timeline().runFor(Duration.ofMillis(100));
            return !refused.problem().retryable();
          }
          return true;
        });
    return replies.getLast() instanceof Reply.Repairs;
  }

  private void stop(RepairView repair, String bot) {
    moves.withdraw(repair.id());
    sales
        .changesIfTurned(bot)
        .forEach(
            (sale, to) -> {
              if (!provider.holds(sale).equals(to.stream().toList())) {
                moves.expect(sale, new Move(to, 0, false));
              }
            });
    OPERATORS.forEach(it -> give(new Control.Stop(author(it), repair.id())));
    unpick.await(repair, RepairView.State.STOPPED);
    sales.turn(bot);
    rest();
  }

  /** Returns whether any repair was past its limit. */
  private boolean raiseLimits() {
    List<RepairView> waiting =
        unpick.repairs().stream()
            .filter(it -> it.state() == RepairView.State.NEEDS_APPROVAL)
            .toList();
    if (!waiting.isEmpty()) {
      RepairView repair = dice.pick(waiting);
      approve(dice.pick(OPERATORS), new Reading(repair, 0, Map.of()), payerOf(repair));
    }
    return !waiting.isEmpty();
  }

  private long payerOf(RepairView repair) {
    return repair.rulings().getFirst() instanceof Ruling.TakeBack back
        ? back.repair()
        : unpick.repairs().stream()
            .filter(it -> it.followUps().contains(repair.id()))
            .findFirst()
            .orElse(repair)
            .id();
  }

  private void bounceSome(RepairView repair) {
    for (OutsideEffect effect : listed(repair)) {
      List<Payment> made = compensations.getOrDefault(effect.id(), List.of());
      if (effect.status() == Status.COMPENSATED
          && !effect.kind().equals(PayingShop.LABEL)
          && made.size() == 1
          && isQuiet(saleOf(effect))
          && dice.percent(10)) {
        irregular.add(saleOf(effect));
        provider.book(made.getFirst().opposite());
        say(
            DecisionOrder.of("failed", "Bounced", List.of(effect.id()))
                .withInput(Json.MAPPER.createObjectNode().put("repair", repair.id())),
            () -> {});
      }
    }
  }

  private List<Decision> questions() {
    List<Decision> open =
        Page.all(paging -> inspector("ann").decisions(DecisionFilter.OPEN, paging));
    holds.askedSales.clear();
    for (Decision question : open) {
      int sale = saleOf(Objects.requireNonNull(question.effect()));
      holds.askedSales.add(sale);

      if (sale > 0 && !irregular.contains(sale)) {
        shown.checkQuestion(sale, question);
      }
    }
    return open;
  }

  /** An earlier answer may have changed the question. */
  private void answer(Decision question) {
    if (!questions().contains(question)) {
      return;
    }
    OutsideEffect effect = Objects.requireNonNull(question.effect());
    String word;
    if (question.group().startsWith("outcome-unknown")) {
      word = provider.hasCarriedOut(effect.note()) ? "happened" : "lost";
    } else {
      word = question.group().startsWith("no-compensation") || dice.percent(20) ? "leave" : "send";
    }
    events.add(word + " " + effect);
    int sale = saleOf(effect);
    say(
        DecisionOrder.of(word, "Checked", List.of(question.id())).asSeen(question.seen()),
        () -> {
          holds.askedSales.remove(sale);
          moves.expect(sale, new Move(Optional.ofNullable(Payment.of(effect.right())), 0, false));
          if (word.equals("leave")) {
            irregular.add(sale);
          }
        });
  }

  /** Under a policy, the first word must change nothing. */
  private void say(DecisionOrder order, Runnable beforeTheLastWord) {
    if (policy.money() != null) {
      try {
        inspector("ann").decide(order.withKey(author("ann").idempotencyKey()));
        throw new Violation(MovesArePermitted.class, "One word was enough for " + order);
      } catch (Refusal _) {
        unpick.settle();
      }
    }
    beforeTheLastWord.run();
    inspector("bob").decide(order.withKey(author("bob").idempotencyKey()));
    rest();
  }
}
