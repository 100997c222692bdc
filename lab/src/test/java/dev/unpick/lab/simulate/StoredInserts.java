package dev.unpick.lab.simulate;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A bot deletes three bins of 100. They come back by a delivery of 1, a count of 1 and a stock of
 * 0.
 */
final class StoredInserts {
  record Goods(String key, long count) {}

  static final Table BIN = Table.of("store", "bin");
  static final Field<Long> STOCK = BIN.counter("stock");
  private static final Endpoint<Goods> RECEIVE =
      new Endpoint<>("store", "receive", Goods.class, "key");
  private static final Endpoint<Goods> COUNT = new Endpoint<>("store", "count", Goods.class, "key");

  private StoredInserts() {}

  /** Writes the file that is its argument, with the release that it is compiled against. */
  public static void main(String[] args) throws IOException {
    TestCluster unpick = start();
    var logs = StoredRepair.logsOf(unpick.cluster());
    for (String key : List.of("received", "counted", "emptied")) {
      unpick.as("staff").insert(BIN, key, Map.of("stock", 100));
      unpick.as("bot").delete(BIN, key);
    }
    unpick.as("staff").call(RECEIVE, new Goods("received", 1));
    unpick.as("staff").call(COUNT, new Goods("counted", 1));
    unpick.as("staff").insert(BIN, "emptied", Map.of("stock", 0));
    StoredRepair.write(unpick.cluster(), logs, Path.of(args[0]));
  }

  static TestCluster start() {
    return TestCluster.of(
        Service.named("store")
            .tables(BIN)
            .handler(
                Handler.of(
                        RECEIVE,
                        1,
                        (it, in) -> it.row(BIN, in.key()).upsert().add(STOCK, in.count()))
                    .fact())
            .handler(
                Handler.of(
                        COUNT, 1, (it, in) -> it.row(BIN, in.key()).upsert().set(STOCK, in.count()))
                    .fact())
            .build());
  }
}
