package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.NextSteps;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out one repair's {@link NextSteps}.
 *
 * @param limited the repair whose approval it is charged to
 * @param isReadable whether it is a plan that is drafted as far as it can be
 */
record Guidance(
    RepairStore repairStore,
    Reversals reversals,
    SecondApproval second,
    Repair repair,
    Repair limited,
    RepairView.State state,
    boolean isReadable,
    List<RepairView.Share> shares) {

  NextSteps steps() {
    RepairView.Total total = total();
    Claimed rest = new Claimed(0, total.outside(), total.money()).beyond(granted());
    return new NextSteps(
        orders(),
        waits() ? need() : null,
        waits() || isReadable ? approvals() : null,
        isStopOrdered(),
        new RepairView.Total(rest.count(), rest.money()),
        total.defaultLimit(limited.approved.limits().outside()),
        isPastMoney() ? total.scaledTo(Math.max(1, total.outside())) : Map.of(),
        principals(it -> !it.inForce().isEmpty() || (it.lastRevokedBy() != 0 && it.isBlocked())),
        principals(PrincipalState::isBlocked));
  }

  private RepairView.Total total() {
    return repair.needed == null ? RepairView.Total.of(shares) : repair.needed;
  }

  private Claimed granted() {
    return repair.needed == null ? Claimed.NONE : limited.allGranted();
  }

  private boolean waits() {
    return state == RepairView.State.NEEDS_APPROVAL;
  }

  private boolean waitsForAnswer() {
    return repairStore.questions().hold(repair);
  }

  private boolean isPastMoney() {
    return !total().past(limited.approved.limits().money()).isEmpty();
  }

  private boolean isStopOrdered() {
    return repair.hasUnansweredStop() && RepairOrders.wouldStop(repairStore, repair);
  }

  private List<NextSteps.Verb> orders() {
    var verbs = new ArrayList<NextSteps.Verb>();
    if (isReadable || (waits() && !waitsForAnswer())) {
      verbs.add(NextSteps.Verb.APPLY);
    }
    if (repair.phase() == Phase.PLAN) {
      verbs.add(NextSteps.Verb.DISCARD);
    } else if (RepairOrders.wouldStop(repairStore, repair)) {
      verbs.add(NextSteps.Verb.STOP);
    }
    if (repair.phase() == Phase.DONE
        && repair.rulingsOf(Ruling.TakeBack.class).isEmpty()
        && (repair.latestClock == 0 || repair.latestClock >= repairStore.coordinatorState().horizon)
        && reversals.whyNotReopen(repair) == null) {
      verbs.add(NextSteps.Verb.REOPEN);
    }
    return verbs;
  }

  /** While it can still be stopped or discarded, that is the way back. */
  private List<String> principals(Predicate<PrincipalState> wanted) {
    return repair.phase().isOpen() || repair.isWithheld()
        ? List.of()
        : repair.principalsOf(Ruling.Revoke.class).stream()
            .filter(name -> wanted.test(repairStore.stateOf(name)))
            .sorted()
            .toList();
  }

  private String need() {
    if (waitsForAnswer()) {
      return "Its outside effects wait until its question is closed.";
    }
    RepairView.Total total = total();
    String text =
        (repair.needed == null ? "It needs " : "With all that it has caused, it needs ")
            + total.text();
    var passed = new ArrayList<String>();
    if (limited.approved.limits().outside() != null
        && total.outside() > limited.approved.limits().outside()) {
      passed.add(new RepairView.Total(limited.approved.limits().outside(), Map.of()).text());
    }
    if (isPastMoney()) {
      passed.add(limited.approved.limits().moneyText());
    }
    text += passed.isEmpty() ? "." : ", past its limit of " + String.join(" and ", passed) + ".";
    RepairView.Order last = limited.orders.getLast();
    if (limited.id != repair.id && last.command().equals("lapse")) {
      text += " The approval of repair %d has ended. %s".formatted(limited.id, last.reason());
    }
    Claimed gone = granted();
    if (gone.count() > 0) {
      String sent = new RepairView.Total(gone.count(), gone.money()).text();
      return text + " It has let go " + sent + ", and the rest wait.";
    }
    return text
        + (repair.phase().isPublished() ? " Its values are published" : " It publishes its values")
        + ", and its outside effects wait.";
  }

  private @Nullable String approvals() {
    if (isStopOrdered()) {
      String author =
          repair.orders.reversed().stream()
              .filter(it -> it.command().equals("stop"))
              .findFirst()
              .orElseThrow()
              .principal();
      return author + " has ordered its stop. Another operator must stop it too.";
    }
    var limits = limited.approved.limits();
    // A higher limit is a new approval.
    List<String> standing = limits.excess(total()) == null ? second.standing(limited) : List.of();
    List<String> lapsed =
        limited.orders.stream()
            .filter(it -> it.command().equals("apply") && !standing.contains(it.principal()))
            .map(RepairView.Order::principal)
            .distinct()
            .toList();
    if (!second.takesTwo(limited, shares, total()) || standing.size() > 1) {
      return null;
    }
    var sentences = new ArrayList<String>();
    if (!lapsed.isEmpty()) {
      sentences.add("What " + String.join(" and ", lapsed) + " approved no longer counts.");
    }
    if (!standing.isEmpty()) {
      sentences.add(
          "Applied so far by %s%s. Another operator must apply it too."
              .formatted(standing.getFirst(), limits.text()));
    } else if (!lapsed.isEmpty()) {
      sentences.add("Two operators must apply it again.");
    }
    return sentences.isEmpty() ? null : String.join(" ", sentences);
  }
}
