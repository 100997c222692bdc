package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import dev.unpick.testsupport.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RestoredRowDecisionTest {
  private final Table before = Table.of("shop", "item");
  private final Table after = Table.of("shop", "item");
  private final TestCluster test;

  RestoredRowDecisionTest() {
    before.text("name");
    after.text("name");
    after.text("note");
    test = TestCluster.of(Service.named("shop").tables(before).build());
    test.as("ann").insert(before, "tea", Map.of("name", "Tea"));
  }

  @Test
  void aDeleteThatAnAmendmentUndoesIsAskedAboutToo() {
    ActionId delete = test.as("ann").delete(before, "tea").action();
    test.deploy(Service.named("shop").tables(after).build());

    test.amend(Amendment.undo(delete));

    assertThat(test.decisions()).hasSize(1);
    long seen = test.decisions().getFirst().doubt().seen();
    test.decide(new Ruling.Verdict(delete, Ruling.Choice.KEEP, "", seen));
    assertThat(test.decisions()).isEmpty();
    assertThat(test.exists(after, "tea")).isTrue();
  }

  @Test
  void soIsOneBetweenTheFieldsReleaseAndItsBackfill() {
    test.as("ann").insert(before, "milk", Map.of("name", "Milk"));
    test.deploy(Service.named("shop").tables(after).build());
    test.as("bot").delete(after, "tea");
    test.as("ann").upsert(after, "milk", Map.of("note", "Fresh"));

    test.revoke("bot");

    assertThat(test.exists(after, "tea")).isTrue();
    assertThat(test.decisions()).hasSize(1);
    var asked = test.decisions().getFirst();
    test.decide(new Ruling.Verdict(asked.action(), Ruling.Choice.KEEP, "", asked.doubt().seen()));
    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void butNotIfTheFieldIsOptional_orTheRowHasIt() {
    test.deploy(Service.named("shop").tables(after).build());
    test.as("ann").insert(after, "milk", Map.of("name", "Milk"));
    test.as("ann").insert(after, "jam", Map.of("name", "Jam", "note", "Sweet"));
    test.as("bot").delete(after, "tea");
    test.as("bot").delete(after, "jam");

    test.revoke("bot");

    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void soIsOneThatABackfillHasPassed_thoughThatIsNotFinished() {
    test.as("ann").insert(before, "water", Map.of("name", "Water"));
    test.as("ann").insert(before, "wine", Map.of("name", "Wine"));
    test.deploy(Service.named("shop").tables(after).build());
    test.as("bot").delete(after, "tea");
    test.as("ann").upsert(after, "water", Map.of("note", "Still"));

    test.revoke("bot");

    assertThat(test.decisions()).hasSize(1);
  }

  @Test
  void alsoIfTheBackfillHasLeftTheFirstRowsOut() {
    for (int i = 0; i < 20; i++) {
      test.as("ann").insert(before, "ale " + i, Map.of("name", "Ale"));
    }
    test.as("ann").insert(before, "water", Map.of("name", "Water"));
    test.deploy(Service.named("shop").tables(after).build());
    test.as("bot").delete(after, "tea");
    test.as("ann").upsert(after, "water", Map.of("note", "Still"));

    test.revoke("bot");

    assertThat(test.decisions()).hasSize(1);
  }

  @Test
  void alsoIfItHasLeftTheNextRowsOutToo() {
    for (int i = 0; i < 20; i++) {
      test.as("ann").insert(before, "ale " + i, Map.of("name", "Ale"));
      test.as("ann").insert(before, "tonic " + i, Map.of("name", "Tonic"));
    }
    test.as("ann").insert(before, "water", Map.of("name", "Water"));
    test.deploy(Service.named("shop").tables(after).build());
    test.as("bot").delete(after, "tea");
    test.as("ann").upsert(after, "water", Map.of("note", "Still"));

    test.revoke("bot");

    assertThat(test.exists(after, "tea")).isTrue();
    KnownBug.stillBreaks(() -> assertThat(test.decisions()).hasSize(1));
  }

  @Test
  void butNotForAValueFromBeforeTheDelete_orOfANewRow() {
    test.as("ann").insert(before, "water", Map.of("name", "Water"));
    test.as("ann").insert(before, "wine", Map.of("name", "Wine"));
    test.deploy(Service.named("shop").tables(after).build());
    test.as("ann").upsert(after, "water", Map.of("note", "Still"));
    test.as("bot").delete(after, "tea");
    test.as("ann").upsert(after, "water", Map.of("note", "Sparkling"));
    test.as("ann").insert(after, "jam", Map.of("name", "Jam", "note", "Sweet"));

    test.revoke("bot");

    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void theQuestionAboutARevokedDeleteIsListed() {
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
