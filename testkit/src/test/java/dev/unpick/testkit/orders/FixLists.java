package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Reads the lists of fixes by hand that repairs of a {@link Depot} make. */
abstract class FixLists {
  final Depot depot = new Depot();
  final TestCluster unpick = depot.unpick;

  @AfterEach
  void nothingIsGuessed() {
    assertThat(depot.asked()).doesNotContain("fixed-by-hand");
  }

  ActionId spoilAndFix() {
    depot.charge("owner", 100);
    depot.charge("bot", -30);
    return depot.charge("clerk", 30);
  }

  List<QuestionItem> items(RepairView repair) {
    return unpick.show(repair).questions().stream()
        .flatMap(each -> unpick.listed(each).stream())
        .toList();
  }

  void assertLists(RepairView repair, ActionId... actions) {
    assertThat(unpick.show(repair).openQuestions()).hasSize(actions.length == 0 ? 0 : 1);
    assertThat(items(repair))
        .filteredOn(item -> !item.undone())
        .extracting(QuestionItem::action)
        .containsExactly(actions);
  }

  void assertMatches(RepairView repair, ActionId... actions) {
    assertThat(items(repair).stream().takeWhile(QuestionItem::likely))
        .extracting(QuestionItem::action)
        .containsExactly(actions);
  }

  RepairView undo(ActionId... actions) {
    return unpick.amend(Stream.of(actions).map(Amendment::undo).toArray(Amendment[]::new));
  }
}
