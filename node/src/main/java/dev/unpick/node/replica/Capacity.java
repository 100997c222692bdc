package dev.unpick.node.replica;

/**
 * How much of its share of leaders a node says that it can carry, in thirds. It falls while the
 * node is slower than its fellows. It rises only after a calm, which is four times as long after
 * each relapse, so a node that looks well whenever it has little to do stays where it is. One
 * thread keeps it up. See journal/leaders-settle.md.
 */
final class Capacity {
  static final int FULL = 3;

  static final int FIRST_CALM_ROUNDS = 15;
  private static final int LONGEST_CALM_ROUNDS = 3600;
  private static final int RELAPSE_TIMES = 4;

  /** With no traffic, a trial harms nobody. */
  static final int LONGEST_IDLE_CALM_ROUNDS = 120;

  /** By then a node that only had too many leaders shows whether fewer have helped. */
  static final int RELIEF_ROUNDS = 5;

  /** What a round has shown of the node, beside its fellows. */
  enum Sign {
    WELL,
    /** It was slow a moment ago. */
    RECOVERING,
    SLOW,
    /** It is too slow for its load to be the likely cause. */
    SICK
  }

  private volatile int thirds = FULL;
  private int neededCalmRounds = FIRST_CALM_ROUNDS;
  private int calmRounds;
  private int reliefRounds;
  private boolean isOnTrial;
  private Sign last = Sign.WELL;

  int thirds() {
    return thirds;
  }

  /**
   * Once a second.
   *
   * @param granted the thirds that its machine's host leaves it
   * @param isBusy whether its leaders or its fellows' have work
   */
  void judge(Sign sign, int granted, boolean isBusy) {
    int bearable = Math.min(thirds, granted);
    reliefRounds = Math.max(0, reliefRounds - 1);
    // It takes two rounds, since the news that its fellows are as slow may be on its way.
    if (sign == Sign.SICK && last == Sign.SICK) {
      bearable = 0;
    } else if ((sign == Sign.SLOW || sign == Sign.SICK) && last != Sign.WELL && reliefRounds == 0) {
      bearable = Math.clamp(thirds - 1L, 0, bearable);
    }
    last = sign;

    boolean isCalm = sign == Sign.WELL && (thirds < granted || thirds == FULL);
    calmRounds = isCalm ? Math.min(LONGEST_CALM_ROUNDS, calmRounds + 1) : 0;
    int needed = isBusy ? neededCalmRounds : Math.min(neededCalmRounds, LONGEST_IDLE_CALM_ROUNDS);
    if (bearable < thirds) {
      fallTo(bearable);
    } else if (thirds < granted && calmRounds >= needed) {
      thirds = granted;
      isOnTrial = true;
      calmRounds = 0;
    } else if (calmRounds == LONGEST_CALM_ROUNDS) {
      neededCalmRounds = FIRST_CALM_ROUNDS;
      isOnTrial = false;
    }
  }

  /** A fellow is gone, and the rest would carry everything: the next calm round is enough. */
  void isNeeded() {
    calmRounds = thirds < FULL ? neededCalmRounds : calmRounds;
  }

  /** Its fellows could not carry more either, so it gives up no more for now. */
  void holdOn() {
    reliefRounds = RELIEF_ROUNDS;
  }

  private void fallTo(int bearable) {
    if (isOnTrial) {
      neededCalmRounds = Math.min(LONGEST_CALM_ROUNDS, RELAPSE_TIMES * neededCalmRounds);
    }
    thirds = bearable;
    isOnTrial = false;
    calmRounds = 0;
    reliefRounds = RELIEF_ROUNDS;
  }
}
