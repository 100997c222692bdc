package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.PayingShop.Payment;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.testkit.Receiver;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps each account's balance. It is busy, refuses and loses answers, and names the key then. */
final class PaymentProvider implements Receiver {
  private static final Pattern KEY = Pattern.compile("<(.+)>");

  private final Dice dice;
  private final BiConsumer<Payment, Attempt> listener;
  private final Map<String, Payment> balances = new TreeMap<>();
  private final Set<String> carriedOut = new HashSet<>();
  private final Set<String> refused = new HashSet<>();

  /** The sales with an attempt that may not have arrived. A plan counts on one that is out. */
  final Set<Integer> doubted = new HashSet<>();

  int troublePercent;
  boolean isBusy;
  long attempts;

  /** The listener is told of each change to a balance. */
  PaymentProvider(Dice dice, BiConsumer<Payment, Attempt> listener) {
    this.dice = dice;
    this.listener = listener;
  }

  @Override
  public Outcome attempt(Attempt attempt) {
    String key = attempt.key();
    String text = "<" + key + ">";
    Payment payment = Json.read(attempt.payload(), Payment.class);
    if (isBusy) {
      return Outcome.notSent(text, 0);
    }
    attempts++;
    int trouble =
        !attempt.kind().equals(PayingShop.LABEL) && dice.percent(troublePercent)
            ? dice.between(1, 4)
            : 0;
    if (trouble > 2 || (refused.contains(key) && !carriedOut.contains(key))) {
      refused.add(key);
      return Outcome.refused(text);
    }
    if (trouble < 2 && carriedOut.add(key)) {
      Payment change = attempt.verb() == Attempt.Verb.VOID ? payment.opposite() : payment;
      book(change);
      listener.accept(change, attempt);
    }
    if (trouble != 0) {
      doubted.add(payment.sale());
    }
    return trouble == 0
        ? Outcome.done(Json.write(Map.of("fee", payment.fee())))
        : Outcome.unknown(text);
  }

  void book(Payment change) {
    balances.merge(change.account(), change, (old, more) -> old.less(more.opposite()));
    balances.values().removeIf(it -> it.cents() == 0);
  }

  List<Payment> balances() {
    return List.copyOf(balances.values());
  }

  List<Payment> holds(int sale) {
    return balances.values().stream().filter(it -> it.sale() == sale).toList();
  }

  /** Whether it has acted on the key that a question quotes. */
  boolean hasCarriedOut(String note) {
    Matcher key = KEY.matcher(note);
    if (!key.find()) {
      throw new Violation(StepsAreAsShown.class, "It quotes no answer: " + note);
    }
    return carriedOut.contains(key.group(1));
  }
}
