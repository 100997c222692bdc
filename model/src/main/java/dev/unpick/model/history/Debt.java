package dev.unpick.model.history;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;

/**
 * What a repair has taken back from a counter, and a later add may have been meant to make up for.
 *
 * @param at the last action before that add whose change to the counter was taken back
 * @param exact whether the amounts match. If not, the question stands for all the later adds
 */
public record Debt(RowRef row, int cell, Position at, boolean exact) {}
