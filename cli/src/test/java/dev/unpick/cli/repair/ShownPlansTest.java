package dev.unpick.cli.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.node.auth.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShownPlansTest {
  private static RepairView annsPlan(int amendments) {
    return annsRepair(RepairView.State.DRAFTING, amendments);
  }

  private static RepairView annsRepair(RepairView.State state, int amendments) {
    return annsRepair(state, amendments, null, null);
  }

  private static RepairView annsRepair(
      RepairView.State state, int amendments, Long limit, RepairView.Total total) {
    return new RepairView(
        1,
        state,
        List.of(new Ruling.Amend(amendments)),
        List.of(new RepairView.Order("amend", "ann", "a file", 1)),
        0,
        limit,
        null,
        1,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        0,
        false,
        List.of(),
        List.of(),
        null,
        List.of(),
        null,
        null,
        total,
        List.of(),
        null,
        null,
        null,
        null);
  }

  @Test
  void anOrderThatHasGrownSinceItWasShownIsUnseen_butToItsAuthor(@TempDir Path folder)
      throws IOException {
    var bob = new ShownPlans(folder, new Tokens.Claimant(List.of("test"), "bob"));
    var ann = new ShownPlans(folder, new Tokens.Claimant(List.of("test"), "ann"));
    bob.remember(annsPlan(1));
    ann.remember(annsPlan(1));

    assertThat(bob.ordersSeen(annsPlan(1))).isEqualTo(1);
    assertThat(bob.ordersSeen(annsPlan(20))).isZero();
    assertThat(ann.ordersSeen(annsPlan(20))).isEqualTo(1);
  }

  @Test
  void theTotalOfARepairThatWasShownAsDoneIsRemembered(@TempDir Path folder) throws IOException {
    var ann = new ShownPlans(folder, new Tokens.Claimant(List.of("test"), "ann"));
    RepairView done = annsRepair(RepairView.State.DONE, 1);
    ann.remember(done);

    assertThat(ann.draftSeen(annsRepair(RepairView.State.NEEDS_APPROVAL, 1)))
        .isEqualTo(RepairView.Draft.of(done.total()));
  }

  @Test
  void aPlainApprovalRaisesNoLimitToATotalThatWasNotShown() {
    var unseen = new RepairView.Total(30, Map.of());

    assertThat(Following.limitOfPlainApproval(annsRepair(RepairView.State.APPLYING, 1, 5L, unseen)))
        .isEqualTo(5);
    assertThat(Following.limitOfPlainApproval(annsRepair(RepairView.State.PLANNED, 1, 5L, unseen)))
        .isNull();
  }
}
