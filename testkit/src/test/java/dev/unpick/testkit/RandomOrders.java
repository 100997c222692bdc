package dev.unpick.testkit;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Two operators give a shop the random orders of a seed, and note what becomes of them. */
final class RandomOrders {
  /** All that an operator, a customer or a bank can see, without times and numbers of repairs. */
  record Outcome(
      String values,
      List<String> answers,
      List<String> repairs,
      List<String> audit,
      List<String> payments) {}

  final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private final Random dice;
  private final List<ActionId> sales = new ArrayList<>();
  private final List<Command> given = new ArrayList<>();
  private final List<String> answers = new ArrayList<>();

  /** Those that orders have been answered with. */
  private final List<Long> repairs = new ArrayList<>();

  RandomOrders(long seed) {
    dice = new Random(seed * 7919 + 13);
    for (String sale : List.of("clerk:a", "bot:P", "clerk:b", "bot:1", "elf:Q", "clerk:R")) {
      var input = new TillAndLedger.Sale("ann", sale.substring(sale.indexOf(':') + 1));
      String seller = sale.substring(0, sale.indexOf(':'));
      sales.add(unpick.as(seller).call(TillAndLedger.SELL, input).action());
    }
  }

  int roll(int bound) {
    return dice.nextInt(bound);
  }

  void give(int count) {
    for (int i = 0; i < count; i++) {
      Command order = next("order " + given.size());
      given.add(order);
      answers.add(order.getClass().getSimpleName() + " " + answerTo(order));
      unpick.advance(Duration.ofMillis(1500));
    }
  }

  /** Each has had its answer, so this changes nothing unless an idempotency key is lost. */
  void repeatAll() {
    given.forEach(order -> answers.add("again " + answerTo(order)));
    unpick.advance(Duration.ofSeconds(2));
  }

  Command next(String key) {
    var author = new Control.Author(roll(4) == 0 ? "deputy" : "olga", "Why", key);
    long repair = repairs.isEmpty() ? Integer.MAX_VALUE : repairs.get(roll(repairs.size()));
    String agent = List.of("bot", "bot", "elf", "elf", "deputy").get(roll(5));
    boolean applies = dice.nextBoolean();
    var amendment =
        Ruling.Verdict.amend(
            sales.get(roll(sales.size())), "{\"item\":\"" + "xyzWV".charAt(roll(5)) + "\"}");
    var revocation = new Ruling.Revoke(agent, 0, Long.MAX_VALUE);
    long limit = List.of(0L, 1L, Control.Apply.NO_LIMIT).get(roll(3));
    return switch (roll(14)) {
      case 0, 1, 2 -> new Control.Revoke(author, List.of(revocation), applies, Map.of());
      case 3 -> new Control.Reinstate(author, agent, applies);
      case 4, 5 -> new Control.Amend(author, null, List.of(amendment), applies && roll(2) == 0);
      case 6, 7, 8 ->
          new Control.Apply(
              author, applies && !repairs.isEmpty() ? repairs.getLast() : repair, limit);
      case 9 -> new Control.Stop(author, repair);
      case 10 -> new Control.Discard(author, repair);
      case 11 -> new Control.Reopen(author, repair);
      case 12 -> new AuditCommand.Note(author, "token", "number " + given.size());
      default ->
          given.isEmpty() ? new Control.Unblock(author, agent) : given.get(roll(given.size()));
    };
  }

  private String answerTo(Command order) {
    return switch (unpick.cluster().call(shop.coordinator, order)) {
      case Reply.Refused refused -> refused.problem().toString();
      case Reply.Repairs(List<RepairView> shown) -> {
        if (!repairs.contains(shown.getFirst().id())) {
          repairs.add(shown.getFirst().id());
        }
        yield "#" + repairs.indexOf(shown.getFirst().id());
      }
      default -> "taken";
    };
  }

  /** It leaves out the record by which each resume is told of. */
  Outcome outcome() {
    var trail = new AuditCommand.ListEntries(Long.MAX_VALUE, 100);
    return new Outcome(
        shop.sold() + " " + shop.posted(),
        answers,
        unpick.repairs().stream()
            .filter(
                it -> !it.orders().getFirst().reason().startsWith("The coordinator was resumed"))
            .map(RandomOrders::describe)
            .toList(),
        ((Reply.Audit) unpick.cluster().call(shop.coordinator, trail))
            .entries().stream()
                .map(it -> it.number() + " " + it.principal() + " " + it.detail())
                .toList(),
        unpick.receivers().log().stream()
            .map(it -> it.verb() + " " + it.payload())
            .sorted()
            .toList());
  }

  private static String describe(RepairView repair) {
    return "%s, limit %s, %s"
        .formatted(
            repair.state(),
            repair.outsideLimit(),
            repair.orders().stream().map(it -> it.command() + " by " + it.principal()).toList());
  }
}
