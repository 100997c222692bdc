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
 * The agents of {@link EarlyOrder}s. The revocation log may only have what pages have, so these are
 * kept beside it until a directive has brought them, or shown that they are refused or lost.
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

  /** A leader has directed this partition. Its directive may be older than its own last bars. */
  public void lift(long tenure) {
    if (!orders.get().isEmpty()) {
      set(orders.get().stream().filter(it -> isOf(tenure, it) && !isInTheLog(it)).toList());
    }
  }

  private static boolean isOf(long tenure, EarlyOrder order) {
    return order.logged() != null && order.logged().tenure() == tenure;
  }

  private boolean isInTheLog(EarlyOrder order) {
    return order.logged() != null && order.logged().version() <= log.version();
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
        if (!isInTheLog(each)
            && each.authority().stream()
                .noneMatch(name -> names.contains(name) || log.current().isBlocked(name))) {
          each.order().revocations().forEach(it -> names.add(it.principal()));
        }
      }
      barred = names;
    }
    return barred;
  }
}
