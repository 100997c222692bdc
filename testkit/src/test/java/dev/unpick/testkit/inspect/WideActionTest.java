package dev.unpick.testkit.inspect;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Diff;
import dev.unpick.model.view.Inspector;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class WideActionTest {
  private static final int ROWS = 300;

  record Fill(String id) {}

  @Test
  void theAuditReportHasEveryCell_andAnExampleSaysThatItIsCut() {
    Table line = Table.of("shop", "line");
    Field<Long> price = line.integer("price");
    var fill = new Endpoint<>("shop", "fill", Fill.class, "id");
    Handler<Fill> handler =
        Handler.of(
            fill,
            1,
            (context, input) -> {
              for (int row = 0; row < ROWS; row++) {
                context.row(line, input.id() + "/" + row).insert().set(price, 9L);
              }
            });
    TestCluster test = TestCluster.of(Service.named("shop").tables(line).handler(handler).build());
    test.as("bot").call(fill, new Fill("a"));
    long repair = test.revoke("bot").id();
    Inspector inspector = Teashop.inspect(test);

    var diffs = new ArrayList<Diff>();
    inspector.audit(
        repair,
        each -> {
          if (each instanceof AffectedAction action) {
            diffs.add(requireNonNull(action.diff()));
          }
        });

    assertThat(diffs.getFirst().cells())
        .filteredOn(cell -> cell.field().equals("price"))
        .hasSize(ROWS);
    assertThat(diffs.getFirst().cut()).isNull();
    assertThat(
            requireNonNull(
                    inspector.summary(repair).services().getFirst().examples().getFirst().diff())
                .cut())
        .isTrue();
  }
}
