package dev.unpick.node.replica;

import dev.unpick.model.api.Caller;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Throttles the principals that flood a node. Taking turns shares out a partition's thread, but not
 * the cores, the log and the collector behind it. So a principal that takes far more of the
 * leaders' time than it usually does is given less, for as long as the others' writes are late. One
 * that delays nobody is never throttled. Thread-safe. See journal/floods.md.
 */
final class FloodControl {
  static final long PERIOD_NANOS = 100_000_000;

  /** Until it has served for this many periods, a node does not know what is usual. */
  static final int LEARNING_PERIODS = 100;

  /** Of the leaders' time, any principal may take this much, or a multiple of its usual. */
  static final double LEAST_CORES = 0.05;

  static final double USUAL_MULTIPLE = 4;

  /** With a smaller share of the leaders' time, a principal is not what delays the others. */
  private static final double HEAVY_SHARE = 0.125;

  /** One period says little: a pause is charged to whoever was running. */
  private static final int HEAVY_PERIODS = 3;

  private static final int USUAL_PERIODS = 6000;
  private static final long FORGET_NANOS = 2_000_000_000;
  private static final double LATE_MULTIPLE = 2;
  private static final long LATE_NANOS = 5_000_000;
  private static final double TOLERATED_LATE_SHARE = 0.02;
  private static final double SHRINK = 0.7;
  private static final double GROW = 1.03;

  /** One principal's use of the leaders' time. */
  private static final class Account {
    long nanos;
    long seenAt;
    double usualCores;
    int heavyPeriods;

    /** Zero unless it is throttled. */
    double limitCores;

    /** When it last used half of its limit. */
    long pressedAt;

    long paidUntil;

    double allowedCores() {
      return Math.max(LEAST_CORES, USUAL_MULTIPLE * usualCores);
    }

    boolean isThrottled() {
      return limitCores > 0;
    }

    boolean isHeavy() {
      return heavyPeriods > 0 || isThrottled();
    }
  }

  private final Map<String, Account> accounts = new HashMap<>();
  private volatile Set<String> throttled = Set.of();
  private volatile long periodStart;
  private volatile double totalCores;
  private long periods;
  private long totalNanos;
  private int answers;
  private int lateAnswers;
  private long answerNanos;
  private long answeredAt;
  private long calmPeriods;
  private double usualAnswerNanos;

  FloodControl(long now) {
    periodStart = now;
  }

  boolean isThrottled(String principal) {
    Set<String> names = throttled;
    return !names.isEmpty()
        && (names.contains(principal) || names.contains(Caller.rootOf(principal)));
  }

  /** Whose turns it uses: its own, unless its delegator is throttled. */
  String payerOf(String principal) {
    Set<String> names = throttled;
    String root = names.isEmpty() ? principal : Caller.rootOf(principal);
    return names.contains(root) ? root : principal;
  }

  /** In order. Periods end only while there is work, and with none, nobody is held back. */
  List<String> throttled(long now) {
    return now - periodStart > FORGET_NANOS ? List.of() : List.copyOf(throttled);
  }

  /** How many of the leaders' threads all principals together have just kept busy. */
  double totalCores(long now) {
    return now - periodStart > FORGET_NANOS ? 0 : totalCores;
  }

  /**
   * Leaders have spent about this long on a principal's commands. A delegate's count for its
   * delegator too, unless it stands out by itself, so that one runaway does not slow its siblings.
   */
  synchronized void charge(String principal, long nanos, long now) {
    endPeriodIfDue(now);
    add(principal, nanos, now);
    String root = Caller.rootOf(principal);
    if (!root.equals(principal) && !isHeavy(principal)) {
      add(root, nanos, now);
    }
    totalNanos += nanos;
  }

  private void add(String principal, long nanos, long now) {
    Account account = accounts.computeIfAbsent(principal, _ -> new Account());
    account.nanos += nanos;
    account.seenAt = now;
  }

  private boolean isHeavy(String principal) {
    Account account = accounts.get(principal);
    return account != null && account.isHeavy();
  }

  /** A principal's write has been answered after this long in the leader. */
  synchronized void answered(String principal, long nanos, long now) {
    endPeriodIfDue(now);
    if (!isHeavy(principal) && !isHeavy(Caller.rootOf(principal))) {
      answers++;
      lateAnswers += nanos > LATE_MULTIPLE * usualAnswerNanos + LATE_NANOS ? 1 : 0;
      answerNanos += Math.min(nanos, PERIOD_NANOS);
      answeredAt = now;
    }
  }

  /** When a principal may have its next turn in a partition, where its last took this long. */
  long nextTurnAt(String principal, long turnNanos, long now) {
    if (!isThrottled(principal)) {
      return now;
    }
    synchronized (this) {
      Account account = accounts.get(payerOf(principal));
      if (account == null || !account.isThrottled()) {
        return now;
      }
      long debt = Math.max(account.paidUntil - now, -turnNanos);
      account.paidUntil =
          now + debt + (long) (Math.min(turnNanos, PERIOD_NANOS / 4) / account.limitCores);
      return account.paidUntil;
    }
  }

  private void endPeriodIfDue(long now) {
    long length = now - periodStart;
    if (length < PERIOD_NANOS) {
      return;
    }
    periods++;
    totalCores = (double) totalNanos / length;
    var names = new TreeSet<String>();
    accounts.forEach(
        (principal, account) -> {
          settle(account, (double) account.nanos / length, now);
          if (account.isThrottled()) {
            names.add(principal);
          }
        });
    if (answers > 0 && accounts.values().stream().noneMatch(Account::isHeavy)) {
      usualAnswerNanos +=
          ((double) answerNanos / answers - usualAnswerNanos)
              / Math.min(++calmPeriods, LEARNING_PERIODS);
    }
    accounts
        .values()
        .removeIf(it -> now - it.seenAt > FORGET_NANOS && it.allowedCores() == LEAST_CORES);
    throttled = names;
    periodStart = now;
    totalNanos = 0;
    answers = 0;
    lateAnswers = 0;
    answerNanos = 0;
  }

  private void settle(Account account, double cores, long now) {
    boolean heavy =
        periods > LEARNING_PERIODS
            && cores > account.allowedCores()
            && account.nanos > HEAVY_SHARE * totalNanos;
    account.heavyPeriods = heavy ? account.heavyPeriods + 1 : 0;
    account.nanos = 0;
    boolean othersAreLate = lateAnswers > TOLERATED_LATE_SHARE * answers;
    if (!account.isThrottled() && othersAreLate && account.heavyPeriods >= HEAVY_PERIODS) {
      account.limitCores = cores;
      account.paidUntil = now;
    }
    if (!account.isThrottled()) {
      account.usualCores +=
          (cores - account.usualCores) / (heavy ? USUAL_PERIODS : Math.min(periods, USUAL_PERIODS));
      return;
    }
    account.pressedAt = cores > account.limitCores / 2 ? now : account.pressedAt;
    boolean needless = now - account.pressedAt > FORGET_NANOS || now - answeredAt > FORGET_NANOS;
    double limit = account.limitCores * (othersAreLate ? SHRINK : GROW);
    account.limitCores = needless ? 0 : Math.max(limit, account.allowedCores());
  }
}
