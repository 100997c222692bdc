package dev.unpick.core.repair;

import dev.unpick.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * Whether this partition's drafting looks like part of a deep chain, which a scout could hurry.
 * There are three signs: a few amendments at a time that have come a long way, a few notices for
 * each move of the frontier, and drafting that is mostly wasted however little it runs ahead. Each
 * scout that fails doubles the evidence that the next needs.
 */
final class ChainSigns {
  private static final int DEEP_HOPS = 12;
  private static final int FIRST_EVIDENCE = 4;
  private static final int MAX_EVIDENCE = 1 << 16;

  /** With more deep visits than this for each move of the frontier, the chains run side by side. */
  private static final int NARROW_VISITS = 16;

  /** A scout that goes wrong after this many confirmed predictions was still worth sending. */
  private static final int WORTHWHILE_CONFIRMATIONS = 32;

  private static final int REMEMBERED_CALLS = 256;

  private final @Nullable Position[] amended = new Position[REMEMBERED_CALLS];
  private final int[] hops = new int[REMEMBERED_CALLS];
  private int deepVisits;
  private int noticedVisits;

  /** The moves of the frontier in a row in which notices have led to only a few visits. */
  private int narrowMoves;

  private boolean hasLookUps;
  private int evidence;
  private int needed = FIRST_EVIDENCE;
  private long confirmations;

  /** The latest scout has ended without finding a chain. Its guesses may yet be refuted. */
  private boolean fruitless;

  boolean isChain() {
    return evidence >= needed;
  }

  /** The call at a position has been amended, at the end of a chain of this many amendments. */
  void amended(Position position, int chain) {
    amended[slot(position)] = position;
    hops[slot(position)] = chain;
    deepVisits += chain >= DEEP_HOPS ? 1 : 0;
  }

  /** How many amendments in a row led to a position, as far as that is remembered. */
  int hopsTo(Position position) {
    return position.equals(amended[slot(position)]) ? hops[slot(position)] : 0;
  }

  void frontierMoved() {
    add(deepVisits <= NARROW_VISITS ? Math.min(1, deepVisits) : 0);
    deepVisits = 0;
    narrowMoves = noticedVisits > NARROW_VISITS ? 0 : narrowMoves + Math.min(1, noticedVisits);
    if (noticedVisits > 0 && narrowMoves >= DEEP_HOPS) {
      hasLookUps = true;
      add(1);
    }
    noticedVisits = 0;
  }

  /** A notice has led to a visit. */
  void noticed() {
    noticedVisits++;
  }

  void followedLookUps() {
    hasLookUps = true;
  }

  /** Whether the chain seems to pass through look-ups. */
  boolean hasLookUps() {
    return hasLookUps;
  }

  void stuck() {
    add(FIRST_EVIDENCE);
  }

  void following() {
    fruitless = false;
  }

  void confirmed() {
    confirmations++;
  }

  void refuted() {
    scouted(!fruitless && confirmations >= WORTHWHILE_CONFIRMATIONS);
  }

  void scouted(boolean fruitful) {
    confirmations = 0;
    fruitless = !fruitful;
    hasLookUps &= fruitful;
    needed = fruitful ? FIRST_EVIDENCE : Math.min(MAX_EVIDENCE, 2 * needed);
    evidence = fruitful ? needed : 0;
  }

  private void add(int more) {
    evidence = Math.min(needed, evidence + more);
  }

  private static int slot(Position position) {
    return Math.floorMod(position.hashCode(), REMEMBERED_CALLS);
  }
}
