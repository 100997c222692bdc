package dev.unpick.oracle;

import dev.unpick.model.history.Ruling;
import java.util.List;

/**
 * What somebody has ordered about one action.
 *
 * @param amendment it answers no question
 * @param names its author, and the principals and grants behind that. None if they are not known
 * @param lastRepair the last that had been ordered by then
 */
public record GivenOrder(
    Ruling.Verdict verdict,
    boolean amendment,
    List<String> names,
    long atMicros,
    long lastRepair) {}
