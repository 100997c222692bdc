package dev.unpick.testkit.inspect;

import static dev.unpick.testkit.inspect.Teashop.inPages;
import static dev.unpick.testkit.inspect.Teashop.text;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Query;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Activity;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.TimeRange;
import dev.unpick.model.view.Version;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryViewsTest {
  private final TestCluster test = Teashop.open();
  private final Inspector inspector = Teashop.inspect(test);

  @Test
  void aCellsHistoryKeepsWhatARepairTookBack() {
    Teashop.spoil(test, 1);
    test.as("owner").set(Teashop.PRICE, "tea", new BigDecimal("1.20"));
    long repair = test.revoke("pricer").id();

    List<Version> versions =
        inPages(
            1,
            paging -> inspector.history(new CellName("shop", "product", "tea", "price"), paging));
    assertThat(versions)
        .extracting(version -> version.action().principal())
        .containsExactly("owner", "pricer", "owner");
    assertThat(text(versions.getFirst().writes()))
        .containsExactly("shop.product tea price: 1.10 -> 1.20");
    assertThat(versions.get(1).writes()).isEmpty();
    assertThat(text(requireNonNull(versions.get(1).original())))
        .containsExactly("shop.product tea price: 1.10 -> 99.00");
    assertThat(versions.get(1).repairs()).containsExactly(new Version.Mark(repair, Status.UNDONE));
    assertThatThrownBy(
            () ->
                inspector.history(new CellName("shop", "product", "tea", "cost"), Paging.first(1)))
        .hasMessageContaining("has no field cost");
  }

  @Test
  void activityCountsEachRequestInItsBucket() {
    Teashop.spoil(test, 5);
    test.advance(Duration.ofHours(2));
    test.as("buyer").call(Teashop.REVIEW, new Teashop.Review("ann", 1));
    test.as("buyer/bot", "buyer").call(Teashop.ORDER, new Teashop.Order("late", "ann", "tea"));

    Activity activity = inspector.activity("buyer", TimeRange.ALL, 4);
    assertThat(activity.complete()).isTrue();
    assertThat(activity.counts())
        .isEqualTo(Map.of("shop", List.of(5L, 0L, 0L, 1L), "books", List.of(0L, 0L, 0L, 1L)));
    assertThat(inspector.activity("nobody", TimeRange.ALL, 4).counts()).isEmpty();
  }

  @Test
  void requestsComeInOrderAcrossPartitions() {
    Teashop.spoil(test, 150);
    List<ActionRecord> requests =
        inPages(40, paging -> inspector.requests("buyer", TimeRange.ALL, paging));
    assertThat(requests)
        .extracting(each -> each.action().key())
        .isEqualTo(IntStream.range(0, 150).mapToObj(Integer::toString).toList());

    var range =
        new TimeRange(requests.get(10).action().atMicros(), requests.get(13).action().atMicros());
    assertThat(inPages(2, paging -> inspector.requests("buyer", range, paging)))
        .isEqualTo(requests.subList(10, 13));
  }

  @Test
  void theBusiestComeFirstAndAWholeNameIsAlwaysFound() {
    Teashop.spoil(test, 300);
    Teashop.remark(test, "rare", 7);
    Teashop.spoil(test, 300);

    assertThat(inspector.principals("", TimeRange.ALL).getFirst().principal()).isEqualTo("buyer");
    assertThat(inspector.principals("UY", TimeRange.ALL))
        .extracting(PrincipalShare::handlers)
        .containsExactly(List.of("shop.order"));
    assertThat(inspector.principals("rare", TimeRange.ALL))
        .extracting(PrincipalShare::principal)
        .containsExactly("rare");
  }

  @Test
  void exportsHaveEveryRowAndEveryActionOnce() {
    Teashop.spoil(test, 200);
    test.revoke("pricer");

    for (int size : new int[] {1, 64, 5000}) {
      assertThat(inPages(size, paging -> inspector.exportRows("shop", "line", paging)))
          .allMatch(row -> row.fields().toString().equals("{\"total\":110}"))
          .extracting(Query.KeyedRow::key)
          .hasSize(200)
          .doesNotHaveDuplicates();
      assertThat(inPages(size, paging -> inspector.exportHistory("books", TimeRange.ALL, paging)))
          .extracting(each -> each.action().id())
          .hasSize(201)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void anActionsRecordHasEachRepairAndLeadsToItsParent() {
    Teashop.spoil(test, 1);
    test.revoke("buyer");
    test.reinstate("buyer");
    ActionRecord charge =
        Page.<ActionRecord>all(paging -> inspector.exportHistory("books", TimeRange.ALL, paging))
            .stream()
            .filter(each -> each.action().handler().equals("charge"))
            .findFirst()
            .orElseThrow();

    assertThat(charge.repairs())
        .extracting(ActionRecord.Repaired::status)
        .containsExactly(Status.UNDONE, Status.RE_EXECUTED);
    ActionRecord order = inspector.action(requireNonNull(charge.parent()));
    assertThat(requireNonNull(order.first()).reads())
        .extracting(read -> read.table() + " " + read.fields())
        .contains("shop.product {\"price\":99.00}");
  }
}
