package dev.unpick.testkit;

import static dev.unpick.testkit.RandomLossesTest.KINDS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.testkit.RandomLossesTest.Payment;
import dev.unpick.testkit.RandomLossesTest.Sale;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers the decisions of a {@link RandomLossesTest} from the provider's books alone. */
final class LossClerk {
  /** How the questions about what the provider holds are answered. */
  enum Style {
    GOES_STEP_BY_STEP,
    SAYS_WHAT_IS_HELD,
    HANDS_IN_AN_EXPORT
  }

  private static final Pattern LOST_TIME = Pattern.compile("from (\\S+Z) to (\\S+Z)");
  private static final Pattern ADJUSTMENT = Pattern.compile("That adjustment is: (\\{.*?})");

  /** The provider's requests of a lost time that have yet to be ticked off. */
  final List<Attempt> unaccounted = new ArrayList<>();

  Style style = Style.SAYS_WHAT_IS_HELD;

  private final TestCluster unpick;
  private final Inspection desk;
  private final List<Sale> sales;
  private final List<String> trail;
  private final Set<String> adopted = new TreeSet<>();
  private final Set<String> exported = new TreeSet<>();

  LossClerk(TestCluster unpick, Inspection desk, List<Sale> sales, List<String> trail) {
    this.unpick = unpick;
    this.desk = desk;
    this.sales = sales;
    this.trail = trail;
  }

  boolean isInAListedTime(long micros) {
    Instant at = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    return unpick.questions().stream()
        .flatMap(it -> unpick.listed(it).stream())
        .flatMap(it -> LOST_TIME.matcher(it.note()).results())
        .anyMatch(
            it ->
                at.isAfter(Instant.parse(it.group(1))) && at.isBefore(Instant.parse(it.group(2))));
  }

  List<Decision> open() {
    return Page.all(paging -> desk.decisions(DecisionFilter.OPEN, paging));
  }

  void answer(Decision question) {
    OutsideEffect asked = question.effect();
    trail.add(
        "%s, sent %s, right %s: %s"
            .formatted(question.group(), asked.sent(), asked.right(), asked.note()));
    if (!offers(question, "holds")) {
      String otherwise = question.group().startsWith("outcome-unknown") ? "lost" : "send";
      say(hasHappened(asked) ? "happened" : otherwise, question, null);
    } else if (style == Style.HANDS_IN_AN_EXPORT && exported.isEmpty()) {
      KINDS.forEach(it -> handInTheExport(it.name()));
    } else if (open().contains(question)) {
      sayWhatIsHeld(question);
    }
  }

  private static boolean offers(Decision question, String word) {
    return question.options().stream().anyMatch(it -> it.choice().equals(word));
  }

  private void say(String word, Decision question, @Nullable Object input) {
    trail.add(word + " " + Json.write(input));
    desk.decide(
        DecisionOrder.of(word, "Looked up", List.of(question.id()))
            .asSeen(question.seen())
            .withInput(input == null ? null : Json.MAPPER.valueToTree(input)));
  }

  private void sayWhatIsHeld(Decision question) {
    OutsideEffect asked = question.effect();
    List<Holdings.Item> held =
        holdings(asked.reference()).stream().filter(it -> isOf(asked, it.key())).toList();
    JsonNode payload = held.isEmpty() ? null : held.getFirst().payload();
    boolean byStep =
        style == Style.GOES_STEP_BY_STEP && held.size() < 2 && offers(question, "send");
    if (byStep && isSame(payload, asked.sent())) {
      say("send", question, held.isEmpty() ? null : Map.of("key", held.getFirst().key()));
    } else if (byStep && isSame(payload, asked.right())) {
      say("happened", question, null);
    } else {
      say("holds", question, new Holdings(held, null));
    }
  }

  private static boolean isSame(@Nullable JsonNode one, @Nullable JsonNode other) {
    return Json.write(one).equals(Json.write(other));
  }

  /** A repeated request has taken over what its first run sent, if the clerk said so. */
  private boolean isOf(OutsideEffect asked, String key) {
    return key.contains(EffectId.parse(asked.id()).token()) || adopted.contains(asked.id());
  }

  void handInTheExport(String kind) {
    exported.add(kind);
    List<Holdings.Item> held =
        sales.stream()
            .filter(it -> KINDS.get(it.kind()).name().equals(kind))
            .flatMap(it -> holdings(it.order()).stream())
            .toList();
    trail.add("export " + held);
    desk.decide(
        DecisionOrder.ofGroup("holds", "Their export", "maybe-sent:bank:" + kind)
            .withInput(Json.MAPPER.valueToTree(new Holdings(held, Holdings.Others.EMPTY))));
  }

  /** Under the key of its last request, what has come of each payment for an order. */
  private List<Holdings.Item> holdings(String order) {
    var sums = new LinkedHashMap<String, Long>();
    for (Attempt each : standing(order)) {
      Long before = each.amends().isEmpty() ? null : sums.remove(each.amends().getFirst());
      sums.put(each.key(), Objects.requireNonNullElse(before, 0L) + centsOf(each));
    }
    return sums.entrySet().stream()
        .filter(it -> it.getValue() != 0)
        .map(
            it ->
                new Holdings.Item(
                    null,
                    order,
                    Json.MAPPER.valueToTree(new Payment(it.getValue())),
                    it.getKey(),
                    null))
        .toList();
  }

  /** The clerk ticks a step whose outcome is unknown off in the provider's books. */
  private boolean hasHappened(OutsideEffect asked) {
    boolean sends = asked.note().contains("This is about sending");
    boolean isLast =
        sends && !asked.note().contains("The right one follows") && asked.right() != null;
    long cents = (isLast ? asked.right() : asked.sent()).path("cents").asLong();
    if (isOfARepeat(asked)) {
      return balance(asked.reference()) == cents && adopted.add(asked.id());
    }
    Matcher adjustment = ADJUSTMENT.matcher(asked.note());
    Predicate<Attempt> isThatStep;
    if (adjustment.find()) {
      isThatStep = it -> !it.amends().isEmpty() && it.payload().equals(adjustment.group(1));
    } else if (asked.note().contains("This is about adjusting")) {
      isThatStep = it -> centsOf(it) == asked.right().path("cents").asLong() - cents;
    } else {
      isThatStep = it -> it.amends().isEmpty() == sends && Math.abs(centsOf(it)) == cents;
    }
    return unaccounted.stream()
        .filter(it -> it.reference().equals(asked.reference()))
        .filter(isThatStep)
        .findFirst()
        .map(unaccounted::remove)
        .orElse(false);
  }

  static boolean isOfARepeat(OutsideEffect asked) {
    return asked.note().contains("Its action may have run before");
  }

  private static long centsOf(Attempt step) {
    return Json.read(step.payload(), Payment.class).cents();
  }

  /** What the provider has carried out for an order, and not voided. */
  private List<Attempt> standing(String order) {
    var standing = new ArrayList<Attempt>();
    for (Attempt each : unpick.receivers().log()) {
      if (each.verb() == Attempt.Verb.VOID) {
        standing.removeIf(it -> each.amends().contains(it.key()));
      } else if (each.reference().equals(order)) {
        standing.add(each);
      }
    }
    return standing;
  }

  long balance(String order) {
    return standing(order).stream().mapToLong(LossClerk::centsOf).sum();
  }
}
