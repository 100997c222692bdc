package dev.unpick.model.api;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Counts for one repair in one partition, drafted and published alike.
 *
 * @param actions by handler
 * @param outside by kind of effect
 * @param messages by partition, the amendments and notices sent there
 * @param published how many of the actions are history
 * @param wouldSucceed refused requests that would now have succeeded
 * @param relapses actions in doubt that go back to a value which had been put right
 * @param money by currency, the changes to what outside effects are worth
 * @param counters by field, how far each row's counter moves
 */
public record Tally(
    Map<String, Actions> actions,
    Map<String, Outside> outside,
    Map<Integer, Long> messages,
    long executions,
    long published,
    long wouldSucceed,
    @Nullable Long relapses,
    @Nullable Map<String, Sum> money,
    @Nullable Map<String, Sum> counters) {
  public static final Tally EMPTY =
      new Tally(Map.of(), Map.of(), Map.of(), 0, 0, 0, 0L, null, null);

  public Tally {
    relapses = Objects.requireNonNullElse(relapses, 0L); // Earlier releases stored none.
    money = Objects.requireNonNullElse(money, Map.of());
    counters = Objects.requireNonNullElse(counters, Map.of());
  }

  @Override
  public Long relapses() {
    return Objects.requireNonNull(relapses);
  }

  @Override
  public Map<String, Sum> money() {
    return Objects.requireNonNull(money);
  }

  @Override
  public Map<String, Sum> counters() {
    return Objects.requireNonNull(counters);
  }

  /** Releases before 0.7.0 stored no {@code kept}, and counted those as re-executed. */
  public record Actions(long undone, long reExecuted, long awaitingDecision, @Nullable Long kept) {
    public static final Actions NONE = new Actions(0, 0, 0, 0L);

    public Actions {
      kept = Objects.requireNonNullElse(kept, 0L);
    }

    @Override
    public Long kept() {
      return Objects.requireNonNull(kept);
    }

    public Actions plus(Actions other) {
      return new Actions(
          undone + other.undone,
          reExecuted + other.reExecuted,
          awaitingDecision + other.awaitingDecision,
          kept() + other.kept());
    }

    public long total() {
      return undone + reExecuted + awaitingDecision + kept();
    }
  }

  /** What the repair means for outside effects, judged when each action was drafted. */
  public record Outside(long dropped, long sent, long compensated, long awaitingDecision) {}

  public long actionCount() {
    return actions.values().stream().mapToLong(Actions::total).sum();
  }

  /** The same counts, once every action is history. */
  public Tally allPublished() {
    return new Tally(
        actions,
        outside,
        messages,
        executions,
        actionCount(),
        wouldSucceed,
        relapses,
        money,
        counters);
  }

  /** What an approval's limit counts. */
  public long outsideCount() {
    return outside.values().stream().mapToLong(kind -> kind.sent + kind.compensated).sum();
  }
}
