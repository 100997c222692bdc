package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Snapshot;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FactSnapshotsTest {
  record Parcel(String key) {}

  private final Table parcel = Table.of("depot", "parcel");
  private final Field<Long> weight = parcel.integer("weight");
  private final Field<Long> noted = parcel.integer("noted");
  private final Endpoint<Parcel> scan = new Endpoint<>("depot", "scan", Parcel.class, "key");
  private final Handler<Parcel> scanner =
      Handler.of(
          scan,
          1,
          (it, in) -> it.row(parcel, in.key()).set(noted, it.row(parcel, in.key()).get(weight)));
  private final TestCluster unpick =
      TestCluster.of(Service.named("depot").tables(parcel).handler(scanner.fact()).build());

  @Test
  void anOrderIsJudgedByWhatItsAuthorSaw_thoughAnotherRepairWentFirst() {
    unpick.as("ann").insert(parcel, "a", Map.of("weight", 1));
    unpick.as("other").set(weight, "a", 2L);
    unpick.as("bot").set(weight, "a", 3L);
    unpick.as("ann").call(scan, new Parcel("a"));
    unpick.revoke("bot");
    ActionId fact = unpick.decisions().getFirst().action();
    Revised seen = unpick.revised().get(fact);
    unpick.revoke("other");
    unpick.decide(Ruling.Verdict.rerun(fact).having(Snapshot.of(seen.action(), seen.standing())));

    List<RepairView> shown =
        unpick.repairs().stream()
            .map(it -> unpick.order(new Control.Show(it.id(), false)))
            .toList();

    assertThat(errors(shown)).isPositive();
    assertThat(
            errors(FactSnapshots.addTo(shown, unpick.cluster().group(Catalog.COORDINATOR).store())))
        .isZero();
  }

  private long errors(List<RepairView> repairs) {
    MemoryCluster cluster = unpick.cluster();
    List<Store> stores =
        IntStream.rangeClosed(1, cluster.catalog().partitionCount())
            .mapToObj(number -> cluster.group(number).store())
            .toList();
    return Oracle.of(cluster.catalog(), stores, repairs).check().errors();
  }
}
