package dev.unpick.core.partition;

import dev.unpick.core.books.EarlyOrder;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The agents that were revoked while a resumed coordinator was getting its books back. Its lost
 * pages may have had the next versions of the revocation log, so these are kept beside the log,
 * until the coordinator directs this partition again.
 */
public final class EarlyBars {
  private static final Codec<List<EarlyOrder>> ORDERS =
      new Codec<>(
          (out, all) -> out.list(all, EarlyOrder.CODEC.writer()),
          in -> in.list(EarlyOrder.CODEC.reader()));

  private final Register<List<EarlyOrder>> orders;
  private final RevocationLog log;
  private Set<String> barred = Set.of();

  /** The version of the log that the barred were worked out with, or -1. */
  private long barredIn = -1;

  EarlyBars(Staging staging, RevocationLog log) {
    this.log = log;
    orders = staging.register(Spaces.META, Tables.Meta.EARLY_BARS, ORDERS, List.of());
  }

  public List<EarlyOrder> orders() {
    return orders.get();
  }

  public void add(List<EarlyOrder> more) {
    set(Stream.concat(orders.get().stream(), more.stream()).distinct().toList());
  }

  /** The revocation log now has those that the coordinator has taken. */
  public void lift() {
    set(List.of());
  }

  private void set(List<EarlyOrder> next) {
    if (!next.equals(orders.get())) {
      orders.set(next);
      barredIn = -1;
    }
  }

  /** An order counts unless this partition knows that its author was revoked before it. */
  public Set<String> barred() {
    if (barredIn != log.version()) {
      barredIn = log.version();
      var names = new TreeSet<String>();
      for (EarlyOrder each : orders.get()) {
        if (each.authority().stream()
            .noneMatch(name -> names.contains(name) || log.current().isBlocked(name))) {
          each.order().revocations().forEach(it -> names.add(it.principal()));
        }
      }
      barred = names;
    }
    return barred;
  }
}
