package dev.unpick.testkit;

import static dev.unpick.testkit.Purchases.euros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.testkit.Purchases.Payment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random orders and answers, with several payees. It judges what the provider got against what
 * operators were shown, and uses none of the engine's counts.
 */
final class RandomPaymentsTest {
  private static final long EUROS_ALONE = 40;
  private static final List<String> ITEMS = List.of("tea", "jam");
  private static final List<String> PAYEES = List.of("supplier", "other", "third");
  private static final List<String> BOTS = List.of("bot1", "bot2", "bot3");

  private record Edit(String bot, String item, long cents, String payee) {}

  /** A purchase, after so many edits. */
  private record Sale(String item, int edits) {}

  private final Purchases shop = new Purchases(new ApprovalPolicy(null, null, euros(EUROS_ALONE)));
  private final TestCluster unpick = shop.unpick;
  private final List<Edit> edits = new ArrayList<>();
  private final List<Sale> sales = new ArrayList<>();
  private final Set<String> revoked = new TreeSet<>();
  private final Map<String, Long> balances = new TreeMap<>();
  private final List<Attempt> attempts = new ArrayList<>();

  /** Whether each attempt was carried out. */
  private final List<Boolean> carriedOut = new ArrayList<>();

  private Random random;
  private int troublePercent;
  private long centsAlone;
  private long centsMoved;
  private final Map<Long, Long> centsAllowed = new TreeMap<>();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("unpick.stories", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theProviderGetsOnlyWhatWasApproved_andEndsWithWhatIsRightOrOwed(long seed) {
    random = new Random(Hashes.of(seed, "story"));
    Stream.of(shop.cash, shop.transfer, shop.charge)
        .forEach(kind -> unpick.receivers().behave(kind, this::receive));
    ITEMS.forEach(item -> shop.item(item, "EUR", 500));
    for (int i = 0; i < 12; i++) {
      trade();
    }
    for (int round = 0; round < 6; round++) {
      troublePercent = random.nextBoolean() ? 0 : 40;
      repair(pick(BOTS));
      questions().stream().filter(_ -> random.nextBoolean()).forEach(this::answer);
      trade();
    }

    troublePercent = 0;
    for (int round = 0; round < 6; round++) {
      questions().forEach(this::answer);
      unpick.repairs().forEach(this::approve);
    }
    assertThat(questions()).isEmpty();
    for (String payee : PAYEES) {
      assertThat(balances.getOrDefault(payee, 0L) - shop.debtOf(payee))
          .as(payee)
          .isEqualTo(rightFor(payee));
    }
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private Outcome receive(Attempt attempt) {
    boolean fails = random.nextInt(100) < troublePercent;
    boolean acts = !fails || random.nextInt(4) == 0;
    attempts.add(attempt);
    carriedOut.add(acts);
    if (acts) {
      balances.merge(attempt.reference(), centsOf(attempt), Long::sum);
    }
    if (!fails) {
      return Outcome.done("");
    }
    return acts || random.nextInt(3) == 0
        ? Outcome.unknown("attempt " + (attempts.size() - 1))
        : Outcome.refused("No");
  }

  private void trade() {
    var edit = new Edit(pick(BOTS), pick(ITEMS), 500L * random.nextInt(4), pick(PAYEES));
    if (random.nextInt(5) < 2 && !revoked.contains(edit.bot)) {
      unpick.as(edit.bot).set(shop.price, edit.item, edit.cents);
      unpick.as(edit.bot).set(shop.payee, edit.item, edit.payee);
      edits.add(edit);
    } else {
      shop.buy("c" + random.nextInt(3), edit.item, pick(List.of("cash", "transfer", "charge")));
      sales.add(new Sale(edit.item, edits.size()));
    }
  }

  private long rightFor(String payee) {
    long cents = 0;
    for (Sale sale : sales) {
      Edit terms =
          edits.subList(0, sale.edits).stream()
              .filter(it -> it.item.equals(sale.item) && !revoked.contains(it.bot))
              .reduce(new Edit("", sale.item, 500, "supplier"), (_, later) -> later);
      cents += terms.payee.equals(payee) ? terms.cents : 0;
    }
    return cents;
  }

  private void repair(String bot) {
    RepairView plan =
        revoked.remove(bot)
            ? unpick.await(
                unpick.order(new Control.Reinstate(unpick.author(), bot, false)),
                RepairView.State.PLANNED)
            : unpick.plan(bot);
    if (plan.rulings().getFirst() instanceof Ruling.Revoke) {
      revoked.add(bot);
    }
    approve(plan);
  }

  /** Two operators take turns, and each allows just the sum that is shown. */
  private void approve(RepairView read) {
    RepairView plan = read;
    boolean isFresh = read.state() == RepairView.State.PLANNED;
    int before = attempts.size();
    for (int approvals = 1; plan.state() != RepairView.State.DONE; approvals++) {
      assertThat(approvals).isLessThan(6);
      BigDecimal shown = plan.total().money().getOrDefault("EUR", Sum.ZERO).gross();
      centsAllowed.put(plan.id(), shown.movePointRight(2).longValueExact());
      int earlier = attempts.size();
      plan = shop.apply(approvals % 2 == 1 ? "ann" : "bob", plan, null, Map.of("EUR", shown));
      // A reversal that is not followed by its new payment moves more than the whole change would.
      long moved = troublePercent > 0 ? 0 : movedFor(plan, before);
      assertThat(moved)
          .as("past the limit")
          .isLessThanOrEqualTo(shown.movePointRight(2).longValueExact());
      centsMoved += troublePercent > 0 ? 0 : moved(attempts.stream().skip(earlier));
      assertThat(centsMoved)
          .as("past all limits together")
          .isLessThanOrEqualTo(centsAllowed.values().stream().mapToLong(it -> it).sum());
      centsAlone += isFresh && approvals == 1 ? moved : 0;
      assertThat(centsAlone).as("on one word").isLessThanOrEqualTo(100 * EUROS_ALONE);
    }
  }

  /** A repair can also end a question, and so free what an earlier approval has paid for. */
  private long movedFor(RepairView repair, int firstAttempt) {
    var all = new EffectFilter(null, null, null, null, false);
    var actions =
        Page.all(paging -> shop.operator("ann").outside(repair.id(), all, paging)).stream()
            .map(OutsideEffect::action)
            .toList();
    return moved(
        attempts.stream().skip(firstAttempt).filter(it -> actions.contains(it.effect().action())));
  }

  private static long moved(Stream<Attempt> sent) {
    return sent
        .collect(Collectors.toMap(Attempt::reference, RandomPaymentsTest::centsOf, Long::sum))
        .values()
        .stream()
        .mapToLong(Math::abs)
        .sum();
  }

  private static long centsOf(Attempt attempt) {
    return Json.read(attempt.payload(), Payment.class).cents();
  }

  private List<Decision> questions() {
    return Page.all(paging -> shop.operator("ann").decisions(DecisionFilter.OPEN, paging));
  }

  private void answer(Decision question) {
    var order =
        DecisionOrder.of(trueAnswerTo(question), "Checked", List.of(question.id()))
            .asSeen(question.seen());
    int earlier = attempts.size();
    assertThatThrownBy(() -> shop.operator("ann").decide(order))
        .hasMessageContaining("until another");
    shop.runFor(1);
    assertThat(attempts).as("on one word").hasSize(earlier);

    shop.operator("bob").decide(order);
    shop.runFor(2);

    for (Attempt sent : attempts.subList(earlier, attempts.size())) {
      assertThat(sent.effect().action()).isEqualTo(question.effect().action());
      assertThat(question.effect().note())
          .as("it names each payee")
          .contains("for " + sent.reference());
    }
  }

  private String trueAnswerTo(Decision question) {
    if (question.group().startsWith("outcome-unknown")) {
      Matcher attempt = Pattern.compile("attempt (\\d+)").matcher(question.effect().note());
      assertThat(attempt.find()).isTrue();
      return carriedOut.get(Integer.parseInt(attempt.group(1))) ? "happened" : "lost";
    }
    return question.group().startsWith("no-compensation")
        ? "leave"
        : pick(List.of("send", "send", "leave"));
  }
}
