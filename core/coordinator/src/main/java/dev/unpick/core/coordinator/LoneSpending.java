package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** What has been granted on each person's word alone, in this hour and the 24 before it. */
final class LoneSpending {
  private static final int HOURS = 24;

  /** By person, and then by hour. */
  private final StateTable<String, Map<Long, Claimed>> spent;

  private final LongSupplier micros;

  LoneSpending(Staging staging, LongSupplier micros) {
    this.micros = micros;
    spent =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.SPENT_ALONE,
            person -> new Encoder().text(person).toBytes(),
            new Codec<>(
                (out, all) -> out.map(all, Encoder::number, Claimed.CODEC.writer()),
                in -> in.map(Decoder::number, Claimed.CODEC.reader())));
  }

  /** That of the one person behind a repair, this repair included. */
  Claimed of(Repair repair) {
    return recent(personOf(repair)).values().stream().reduce(Claimed.NONE, Claimed::plus);
  }

  void add(Repair repair, Claimed more) {
    Map<Long, Claimed> recent = recent(personOf(repair));
    recent.merge(hour(), more, Claimed::plus);
    spent.put(personOf(repair), recent);
  }

  private Map<Long, Claimed> recent(String person) {
    var all = new TreeMap<Long, Claimed>(Objects.requireNonNullElse(spent.get(person), Map.of()));
    all.headMap(hour() - HOURS).clear();
    return all;
  }

  private long hour() {
    return TimeUnit.MICROSECONDS.toHours(micros.getAsLong());
  }

  /** A decision has no approver but its author. A delegate counts as its delegator. */
  private static String personOf(Repair repair) {
    String name =
        repair.approved.approvers().isEmpty()
            ? repair.orders.getFirst().principal()
            : repair.approved.approvers().first();
    return Authority.withDelegators(name).getLast();
  }
}
