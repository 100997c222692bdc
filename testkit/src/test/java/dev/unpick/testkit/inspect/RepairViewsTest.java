package dev.unpick.testkit.inspect;

import static dev.unpick.testkit.inspect.Teashop.inPages;
import static dev.unpick.testkit.inspect.Teashop.text;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.RepairSummary;
import dev.unpick.model.view.Why;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RepairViewsTest {
  private final TestCluster test = Teashop.open();
  private final Inspector inspector = Teashop.inspect(test);

  @Test
  void aPlanShowsEachServiceDownToTheField() {
    Teashop.spoil(test, 3);
    RepairSummary summary = inspector.summary(test.plan("pricer").id());

    assertThat(summary.actions()).isEqualTo(new Tally.Actions(1, 6, 0, 0L));
    assertThat(summary.outsideCount()).isEqualTo(3);
    assertThat(summary.flows())
        .extracting(flow -> flow.from() + ">" + flow.to())
        .contains("shop>books");
    assertThat(summary.services().stream().flatMap(each -> each.examples().stream()))
        .allMatch(example -> example.status() == Status.PENDING)
        .flatExtracting(example -> text(requireNonNull(example.diff()).cells()))
        .containsExactly(
            "shop.product tea price: 99.00 -> 1.10",
            "shop.line 0 total: 9900 -> 110",
            "books.account ann owed: 9900 -> 110");
  }

  @Test
  void anUndoneWriteShowsTheValueFromBeforeAllOfTheAgentsWrites() {
    Teashop.spoil(test, 0);
    test.as("pricer").set(Teashop.PRICE, "tea", new BigDecimal("98.00"));
    test.as("pricer").insert(Teashop.PRODUCT, "air", Map.of("price", 5));
    RepairView plan = test.plan("pricer");
    String[] expected = {
      "shop.product tea price: 99.00 -> 1.10",
      "shop.product tea price: 98.00 -> 1.10",
      "shop.product air $exists: true -> false",
      "shop.product air price: 5 -> null"
    };
    assertThat(changedCells(plan)).containsExactlyInAnyOrder(expected);
    assertThat(changedCells(test.apply(plan))).containsExactlyInAnyOrder(expected);
  }

  private List<String> changedCells(RepairView repair) {
    return inPages(
            10, paging -> inspector.effects(repair.id(), EffectFilter.ALL.detailed(), paging))
        .stream()
        .flatMap(effect -> text(requireNonNull(effect.diff()).cells()).stream())
        .toList();
  }

  @Test
  void pagesOfAnySizeListEveryRevisedActionOnce() {
    Teashop.spoil(test, 900);
    RepairView plan = test.plan("pricer");
    var drafted = inPages(700, paging -> inspector.effects(plan.id(), EffectFilter.ALL, paging));
    assertThat(inPages(700, paging -> inspector.effects(plan.id(), EffectFilter.PUBLISHED, paging)))
        .isEmpty();
    assertThat(inPages(300, paging -> inspector.outside(plan.id(), EffectFilter.ALL, paging)))
        .hasSize(900)
        .doesNotHaveDuplicates()
        .allMatch(effect -> effect.planned() == Status.COMPENSATED);
    test.apply(plan);

    Set<ActionId> revised = test.revised().keySet();
    assertThat(ids(drafted)).hasSize(1801).isEqualTo(List.copyOf(revised));
    for (int size : new int[] {7, 384, 5000}) {
      assertThat(
              ids(inPages(size, paging -> inspector.effects(plan.id(), EffectFilter.ALL, paging))))
          .isEqualTo(List.copyOf(revised));
      assertThat(inPages(size, paging -> inspector.outside(plan.id(), EffectFilter.ALL, paging)))
          .extracting(OutsideEffect::id)
          .hasSize(900)
          .doesNotHaveDuplicates();
    }
    assertThat(inspector.outsideCounts(plan.id()))
        .containsExactly(
            new OutsideCount("books", "invoice", Map.of(Status.COMPENSATED, 900L), 0, 0));
  }

  private static List<ActionId> ids(List<AffectedAction> effects) {
    return effects.stream().map(effect -> effect.action().id()).toList();
  }

  @Test
  void filtersSelectByServiceHandlerAndStatus() {
    Teashop.spoil(test, 4);
    Teashop.remark(test, "sam", 2);
    long repair = test.revoke("pricer").id();

    assertThat(handlers(repair, "books", null, null))
        .containsExactly("charge", "charge", "charge", "charge");
    assertThat(handlers(repair, null, "$edit", null)).hasSize(2);
    assertThat(handlers(repair, null, "$edit", Status.UNDONE)).hasSize(1);
    assertThat(handlers(repair, "shop", null, Status.RE_EXECUTED)).hasSize(4).containsOnly("order");
    assertThat(handlers(repair, null, null, Status.AWAITING_DECISION)).containsExactly("$edit");
    assertThatThrownBy(() -> handlers(repair, "shoop", null, null))
        .hasMessageContaining("no service shoop");
  }

  private List<String> handlers(
      long repair, @Nullable String service, @Nullable String handler, @Nullable Status status) {
    var filter = new EffectFilter(service, handler, status, null, false);
    return inPages(3, paging -> inspector.effects(repair, filter, paging)).stream()
        .map(effect -> effect.action().handler())
        .toList();
  }

  @Test
  void whyLeadsThroughAGuardACallAndALookUpToTheRuling() {
    Teashop.spoil(test, 1);
    // Sound adds stand between the guard and the add that was wrong.
    for (int i = 0; i < 500; i++) {
      test.as("till").call(Teashop.CHARGE, new Teashop.Charge("ann", 1));
    }
    ActionId review =
        test.as("clerk").call(Teashop.REVIEW, new Teashop.Review("ann", 5000)).action();
    RepairView plan = test.plan("pricer");
    Why planned = inspector.why(review, plan.id());
    assertThatThrownBy(() -> inspector.why(review, null))
        .hasMessageContaining("No published repair");
    test.apply(plan);

    for (Why why :
        List.of(
            planned,
            inspector.why(review, null),
            inspector.why(new CellName("books", "account", "ann", "held"), null))) {
      assertThat(why.steps())
          .extracting(step -> step.affected().action().handler())
          .containsExactly("review", "charge", "order", "$edit");
      assertThat(text(List.of(requireNonNull(why.steps().getFirst().read()))))
          .containsExactly("books.account ann owed: \"at least 5000\" -> \"below 5000\"");
      assertThat(text(List.of(requireNonNull(why.steps().get(2).read()))))
          .containsExactly("shop.product tea price: 99.00 -> 1.10");
      assertThat(why.ruling()).isEqualTo("operator revoked pricer: a test");
      assertThat(why.repair()).isEqualTo(plan.id());
    }
  }

  @Test
  void anAuditReportHasTheSummaryAndEveryEffect() {
    Teashop.spoil(test, 2);
    var lines = new ArrayList<String>();
    inspector.audit(test.revoke("pricer").id(), line -> lines.add(line.getClass().getSimpleName()));

    assertThat(lines.getFirst()).isEqualTo("RepairSummary");
    assertThat(Collections.frequency(lines, "AffectedAction")).isEqualTo(5);
    assertThat(Collections.frequency(lines, "OutsideEffect")).isEqualTo(2);
  }

  @Test
  void aCursorThatNoListingGaveIsRefused() {
    Teashop.spoil(test, 1);
    long repair = test.revoke("pricer").id();
    for (String cursor : List.of("", "junk", "1~junk", "1~9.x")) {
      assertThatThrownBy(
              () ->
                  inspector.history(
                      new CellName("shop", "product", "tea", null),
                      new Paging(
                          cursor.replace(
                              "1~", test.cluster().partitionOf("shop", "tea").number() + "~"),
                          5)))
          .hasMessageContaining("cursor");
    }
    assertThatThrownBy(() -> inspector.summary(repair + 9)).isInstanceOf(Refusal.class);
  }

  @Test
  void aSummaryCountsAnAnsweredDecisionAsItsListingDoes() {
    TestCluster own = Teashop.open();
    Teashop.spoil(own, 3);
    ActionId remark = Teashop.remark(own, "clerk", 1);
    Teashop.remark(own, "clerk", 2);
    long repair = own.revoke("pricer").id();
    Tally.Actions before = Teashop.inspect(own).summary(repair).actions();

    own.decide(new Ruling.Verdict(remark, Ruling.Choice.UNDO, "", 0));

    assertThat(Teashop.inspect(own).summary(repair).actions())
        .isEqualTo(new Tally.Actions(before.undone() + 1, before.reExecuted(), 1, 0L));
  }
}
