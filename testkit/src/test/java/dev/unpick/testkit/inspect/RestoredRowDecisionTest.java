package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RestoredRowDecisionTest {
  @Test
  void theQuestionAboutARevokedDeleteIsListed() {
    Table before = Table.of("shop", "item");
    before.text("name");
    Table after = Table.of("shop", "item");
    after.text("name");
    after.text("note");
    TestCluster test = TestCluster.of(Service.named("shop").tables(before).build());
    test.as("ann").insert(before, "tea", Map.of("name", "Tea"));
    test.as("bot").delete(before, "tea");
    test.deploy(Service.named("shop").tables(after).build());

    test.revoke("bot");

    Inspector inspector = Teashop.inspect(test);
    assertThat(inspector.decisionGroups(DecisionFilter.OPEN))
        .extracting(DecisionGroup::cause)
        .containsExactly("row-incomplete");
    assertThat(Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging))).hasSize(1);
  }
}
