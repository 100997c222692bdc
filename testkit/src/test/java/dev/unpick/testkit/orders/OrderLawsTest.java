package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.testkit.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The laws of orders, over random sequences of orders about one call. {@code -Dorders.seeds} and
 * {@code -Dorders.seed} run more of them.
 */
final class OrderLawsTest {
  private static final long FIRST_SEED = Long.getLong("orders.seed", 0);
  private static final long SEEDS = Long.getLong("orders.seeds", 40);

  private enum Kind {
    AMOUNT,
    NOTE,
    UNDO,
    REVOKE_PRICE,
    REVOKE_CAP
  }

  private record Step(Kind kind, int value) {}

  /** A call at a price that three bots have set in turn, under a cap that three have. */
  private static final class Story {
    final Depot depot = new Depot();
    final ActionId call;

    final List<ActionId> prices = new ArrayList<>();
    final List<ActionId> limits = new ArrayList<>();

    Story(List<Integer> caps) {
      this(caps, false);
    }

    Story(List<Integer> caps, boolean isFact) {
      if (isFact) {
        depot.deploy(Depot.ledger(2).fact());
      }
      for (int bot = 0; bot < 3; bot++) {
        prices.add(depot.price("pricer" + bot, 100L * (bot + 1)));
        limits.add(depot.cap("capper" + bot, caps.get(bot)));
      }
      call = depot.place();
    }

    RepairView plan(Step step) {
      return switch (step.kind) {
        case REVOKE_PRICE -> depot.revocation("pricer" + step.value);
        case REVOKE_CAP -> depot.revocation("capper" + step.value);
        default -> depot.plan(null, amendment(step));
      };
    }

    Amendment amendment(Step step) {
      return switch (step.kind) {
        case AMOUNT -> Depot.change(call, "amount", 50 * (step.value + 1));
        case NOTE -> Depot.change(call, "note", "note " + step.value);
        default -> Amendment.undo(call);
      };
    }

    /** Of the call, or of a price or a cap behind it. */
    Amendment anyAmendment(Random random) {
      int bot = random.nextInt(3);
      int value = 50 * random.nextInt(1, 10);
      return switch (random.nextInt(3)) {
        case 0 -> Depot.change(prices.get(bot), "fields", Map.of("price", value));
        case 1 -> Depot.change(limits.get(bot), "fields", Map.of("cap", value));
        default ->
            amendment(new Step(List.of(Kind.AMOUNT, Kind.NOTE, Kind.UNDO).get(bot), value / 50));
      };
    }

    void apply(List<Step> steps) {
      steps.forEach(step -> depot.unpick.apply(plan(step)));
    }

    List<Object> outcome() {
      long paid = depot.card().stream().mapToLong(Long::longValue).sum();
      return List.of(depot.owed(), paid, String.valueOf(depot.note()), depot.asked());
    }
  }

  /** No principal is revoked twice, since that would be a repeat. */
  private static List<Step> steps(Random random, int count) {
    var steps = new ArrayList<Step>();
    while (steps.size() < count) {
      Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
      var step = new Step(kind, random.nextInt(isRevocation(kind) ? 3 : 9));
      if (!isRevocation(kind) || !steps.contains(step)) {
        steps.add(step);
      }
    }
    return steps;
  }

  private static boolean isRevocation(Kind kind) {
    return kind == Kind.REVOKE_PRICE || kind == Kind.REVOKE_CAP;
  }

  /** What the manual promises where nothing is rejected, given the orders that stand. */
  private static List<Object> promised(List<Step> standing) {
    long amount = 70;
    for (int bot = 0; bot < 3; bot++) {
      amount = standing.contains(new Step(Kind.REVOKE_PRICE, bot)) ? amount : 100L * (bot + 1);
    }
    String note = "first";
    boolean undone = false;
    for (Step step : standing) {
      amount = step.kind == Kind.AMOUNT ? 50L * (step.value + 1) : amount;
      note = step.kind == Kind.NOTE ? "note " + step.value : note;
      undone = isRevocation(step.kind) ? undone : step.kind == Kind.UNDO;
    }
    return undone ? List.of(0L, 0L, "null", List.of()) : List.of(amount, amount, note, List.of());
  }

  @Test
  void anEditChangesOnlyItsMembers_whateverElseIsOrderedOrTakenBack() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      var random = new Random(Hashes.of(seed, "edits"));
      var story = new Story(List.of(1000, 1000, 1000));
      TestCluster unpick = story.depot.unpick;
      List<Step> steps = steps(random, 2 + random.nextInt(5));
      var standing = new TreeMap<Integer, Step>();
      var repairs = new ArrayList<RepairView>();
      for (Step step : steps) {
        standing.put(repairs.size(), step);
        repairs.add(
            random.nextBoolean()
                ? story.depot.withhold(() -> story.plan(step))
                : unpick.apply(story.plan(step)));
        int regretted = random.nextInt(2 * repairs.size());
        if (standing.containsKey(regretted)
            && takeBack(story, repairs.get(regretted), steps.get(regretted))) {
          standing.remove(regretted);
        }
      }
      standing.keySet().forEach(index -> unpick.apply(repairs.get(index)));

      assertThat(story.outcome())
          .as("seed %d: of %s stand %s", seed, steps, standing.keySet())
          .isEqualTo(promised(List.copyOf(standing.values())));
    }
  }

  /** Returns false for a revocation that is done, which only a new order ends. */
  private static boolean takeBack(Story story, RepairView repair, Step step) {
    if (story.depot.unpick.show(repair).state() == RepairView.State.NEEDS_APPROVAL) {
      story.depot.stopAndApprove(repair);
    } else if (isRevocation(step.kind)) {
      return false;
    } else {
      story.depot.reopen(repair);
    }
    return true;
  }

  @Test
  void aRepairThatIsTakenBackLeavesWhatThereWouldHaveBeenWithoutIt() {
    int compared = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      var random = new Random(Hashes.of(seed, "stops"));
      List<Integer> caps = random.ints(3, 0, 500).boxed().toList();
      int before = random.nextInt(4);
      List<Step> steps = steps(random, before + 1 + random.nextInt(2));
      boolean keeps = random.nextBoolean();
      var with = new Story(caps);
      var without = new Story(caps);
      for (Story story : List.of(with, without)) {
        story.apply(steps.subList(0, before));
        if (keeps && !story.depot.asked().isEmpty()) {
          story.depot.decide("keep");
        }
      }
      List<Step> later = steps.subList(before + 1, steps.size());
      without.apply(later);
      RepairView mistake = with.depot.withhold(() -> with.plan(steps.get(before)));
      with.apply(later);

      if (takeBack(with, mistake, steps.get(before))) {
        compared++;
        String story =
            "seed %d: caps %s, without step %d of %s".formatted(seed, caps, before, steps);
        assertThat(with.outcome()).as(story).isEqualTo(without.outcome());
        if (later.isEmpty()) {
          assertThat(with.depot.card()).as(story).isEqualTo(without.depot.card());
        }
      }
    }
    assertThat(compared).isGreaterThan((int) SEEDS / 3);
  }

  @Test
  void soDoesAnAmendmentThatHadJoinedARevocationsPlan() {
    int compared = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      var random = new Random(Hashes.of(seed, "joined"));
      List<Integer> caps = random.ints(3, 0, 500).boxed().toList();
      boolean isFact = random.nextInt(3) == 0;
      List<Step> steps = steps(random, 1 + random.nextInt(3));
      var with = new Story(caps, isFact);
      var without = new Story(caps, isFact);
      Amendment mistake = with.anyAmendment(random);
      if (!isRevocation(steps.getLast().kind)) {
        continue;
      }
      without.apply(steps);
      with.apply(steps.subList(0, steps.size() - 1));
      RepairView plan = with.plan(steps.getLast());
      try {
        with.depot.plan(plan, mistake);
      } catch (Refusal _) {
        continue; // A revoked action takes no input.
      }

      with.depot.reopen(with.depot.unpick.apply(plan));

      compared++;
      // A fact may be asked about for another cause.
      String story = "seed %d: caps %s, %s with %s".formatted(seed, caps, steps, mistake);
      assertThat(with.outcome().subList(0, 3)).as(story).isEqualTo(without.outcome().subList(0, 3));
      assertThat(with.depot.asked()).as(story).hasSameSizeAs(without.depot.asked());
    }
    assertThat(compared).isGreaterThan((int) SEEDS / 10);
  }
}
