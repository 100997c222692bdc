package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Page;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A till and a ledger with three sales, whose groups can go back in time. */
abstract class ResumedShop {
  final TillAndLedger shop = new TillAndLedger();
  final TestCluster unpick = shop.unpick;

  @BeforeEach
  void sellSome() {
    shop.sell("clerk", "a");
    shop.sell("bot", "P");
    shop.sell("clerk", "b");
  }

  void resume(Group group, Group.Point point) {
    group.goBackTo(point);
    group.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
  }

  List<String> causes() {
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    return Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging)).stream()
        .map(decision -> decision.group())
        .toList();
  }

  void assertBothHold(String items) {
    unpick.advance(Duration.ofSeconds(2));
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items);
    assertThat(shop.posted()).isEqualTo(items);
  }
}
