package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.ApprovalsCoverWhatWasRead.Reading;
import dev.unpick.lab.simulate.PayingShop.Payment;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.OutsideEffect;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Plans, questions and debts agree with what the provider holds, and with what is right. */
record StepsAreAsShown(Sales sales, PaymentProvider provider) implements Checker {
  /** Its sums are known only if nothing about its sales is in doubt, or with a person. */
  void checkPlan(Reading plan, Map<Integer, Optional<Payment>> right, boolean isKnown) {
    require(plan.changes().equals(right), () -> "It should show " + right + ": " + plan);
    if (isKnown) {
      var sums = new TreeMap<String, BigDecimal>();
      right.forEach(
          (sale, to) ->
              Payment.between(
                      provider.holds(sale).stream().findFirst().orElse(null), to.orElse(null))
                  .forEach(it -> sums.merge(it.currency(), it.gross(), BigDecimal::add)));
      plan.repair()
          .money()
          .forEach((currency, sum) -> sums.merge(currency, sum.gross().negate(), BigDecimal::add));
      require(
          sums.values().stream().allMatch(it -> it.signum() == 0),
          () -> "Its sums lack " + sums + ": " + plan);
    }
  }

  void checkQuestion(int sale, Decision question) {
    OutsideEffect effect = Objects.requireNonNull(question.effect());
    require(
        Optional.ofNullable(Payment.of(effect.right())).equals(sales.right(sale)),
        () -> "It should want " + sales.right(sale) + ": " + question);
    require(
        question.group().startsWith("outcome-unknown")
            || provider.holds(sale).stream().allMatch(it -> it.equals(Payment.of(effect.sent()))),
        () -> "The provider holds " + provider.holds(sale) + ": " + question);
  }

  /** It settles the debts at the provider, so call it last. */
  void checkBooks(List<PayingShop.Left> debts) {
    for (PayingShop.Left debt : debts) {
      Stream.ofNullable(debt.sent()).map(Payment::opposite).forEach(provider::book);
      Stream.ofNullable(debt.right()).forEach(provider::book);
    }
    sales.allRight().stream().map(Payment::opposite).forEach(provider::book);
    require(
        provider.balances().isEmpty(),
        () -> "No debt explains " + provider.balances() + ": " + debts);
  }
}
