package dev.unpick.model.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The open decisions with one cause.
 *
 * @param id such as {@code cited-read-changed:orders:$edit:orders.line.price}
 * @param handler for outside effects, their kind
 * @param subject the field that changed, as {@code service.table.field}, or empty
 * @param question the cause, in a sentence
 * @param seen stands for the members and their values as shown; see {@link DecisionOrder#seen}
 */
public record DecisionGroup(
    String id,
    String cause,
    String service,
    String handler,
    String subject,
    boolean outside,
    long count,
    String question,
    List<Option> options,
    String seen,
    @Nullable Decision example) {
  /** A choice, and what it would do. */
  public record Option(String choice, String consequence) {}
}
