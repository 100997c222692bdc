package dev.unpick.core.loss;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.view.RestoreStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What operators had ordered after the time that is restored.
 *
 * @param blocked the principals that were blocked since, and not let in again
 * @param others a line for each order but those revocations
 * @param answersEffects whether open effects may have been settled by hand, or by other code
 * @param unread see {@link RestoreStatus#unread}
 */
public record LaterOrders(
    List<RestoreStatus.LaterRevocation> revocations,
    List<String> blocked,
    List<String> others,
    boolean answersEffects,
    @Nullable List<String> unread) {
  public static final LaterOrders NONE = new LaterOrders(List.of(), List.of(), List.of(), false);

  public LaterOrders(
      List<RestoreStatus.LaterRevocation> revocations,
      List<String> blocked,
      List<String> others,
      boolean answersEffects) {
    this(revocations, blocked, others, answersEffects, List.of());
  }

  /** Release 0.7.0 stored none. */
  @Override
  public List<String> unread() {
    return requireNonNullElse(unread, List.of());
  }

  public boolean isEmpty() {
    return revocations.isEmpty()
        && blocked.isEmpty()
        && others.isEmpty()
        && !answersEffects
        && unread().isEmpty();
  }

  public LaterOrders plus(LaterOrders more) {
    return new LaterOrders(
        union(revocations, more.revocations),
        union(blocked, more.blocked),
        union(others, more.others),
        answersEffects || more.answersEffects,
        union(unread(), more.unread()));
  }

  static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
