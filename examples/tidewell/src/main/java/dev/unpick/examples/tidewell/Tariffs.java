package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Table;

/**
 * What it costs to send a parcel to each zone. One carrier service keeps it, and all look it up.
 */
public final class Tariffs {
  public final Table table;
  public final Field<Long> base;
  public final Field<Long> perKilo;

  Tariffs(String service) {
    table = Table.of(service, "tariffs");
    base = table.integer("base");
    perKilo = table.integer("perKilo");
  }

  /** The postage in pence. The calling action is run again if a repair changes this tariff. */
  long postage(Context context, String zone, long grams) {
    RowView tariff = context.lookUp(table, zone);
    return tariff.get(base) + tariff.get(perKilo) * Math.ceilDiv(grams, 1000);
  }
}
