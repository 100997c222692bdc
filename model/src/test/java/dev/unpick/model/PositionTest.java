package dev.unpick.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.Keys;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PositionTest {
  private final Position parent = Position.live(100, 2);

  @Test
  void aNewCallRunsAfterItsParentAndBeforeAnythingElse() {
    Position first = parent.child(0, 99, null);
    Position second = parent.child(1, 5, null);
    assertThat(
            List.of(
                parent,
                first,
                second,
                Position.live(100, 3),
                Position.after(100),
                Position.live(101, 1)))
        .isSorted();
  }

  @Test
  void aGrandchildDoesNotOvertakeItsParentsSiblings() {
    assertThat(parent.child(0, 1, null).child(0, 1, null)).isGreaterThan(parent.child(9, 1, null));
  }

  @Test
  void callsBehindOnePredecessorKeepTheirParentsOrder() {
    Position predecessor = Position.live(500, 2);
    assertThat(
            List.of(
                predecessor,
                parent.child(3, 7, predecessor),
                parent.child(0, 1, null).child(0, 7, predecessor),
                Position.live(101, 2).child(0, 7, predecessor),
                predecessor.child(0, 7, predecessor),
                Position.live(501, 1)))
        .isSorted();
  }

  @Test
  void theDeepestPositionIsSmallAndSurvivesTextAndKeys() {
    Position deepest = parent;
    for (int depth = 1; depth <= Limits.REPLAY_DEPTH; depth++) {
      deepest = deepest.child(depth, -depth, Position.live(1000L * depth, 1));
    }
    assertThat(Keys.of(deepest)).hasSizeLessThan(700);
    assertThat(Keys.position(Keys.of(deepest))).isEqualTo(deepest);
    assertThat(ActionId.parse(new ActionId(4, deepest).toString()))
        .isEqualTo(new ActionId(4, deepest));
  }

  @Test
  void aLineageSurvivesTextKeysAndNames_andSortsWithItsPartition() {
    Position drawn = Position.live(100, 2, Position.LAST_LINEAGE);
    Position behind = drawn.child(0, 7, Position.live(500, 2, 9));
    var all =
        List.of(
            parent,
            parent.child(0, 7, null),
            drawn,
            drawn.successor(),
            drawn.child(0, 7, null),
            Position.live(100, 3),
            Position.after(100),
            behind);

    assertThat(all).isSorted().doesNotHaveDuplicates();
    assertThat(all.stream().map(Keys::of)).isSortedAccordingTo(Arrays::compareUnsigned);
    for (Position each : all) {
      assertThat(Keys.position(Keys.of(each))).isEqualTo(each);
      var id = new ActionId(2, each);
      assertThat(ActionId.parse(id.toString())).isEqualTo(id);
    }
    assertThat(behind.name()).isEqualTo(drawn.nameOfChild(7)).isNotEqualTo(parent.nameOfChild(7));
    assertThat(new ActionId(2, Position.live(100, 2, 71))).hasToString("7100002-100");
  }

  @Test
  void aReplayOnlyCallHasOneNameAtAllItsPlaces() {
    Position root = Position.live(70_000, 1);
    Position later = Position.live(80_000, 2);
    Position latest = Position.live(90_000, 3);
    Position name = root.child(15, 7, null).child(15, 8, null).child(0, 9, null).name();

    assertThat(root.child(31, 7, later).child(70_000, 8, null).child(1, 9, latest).name())
        .isEqualTo(name);
    assertThat(root.child(15, 7, null).child(15, 8, later).child(0, 9, null).name())
        .isEqualTo(name);
    assertThat(name.name()).isEqualTo(name);
    assertThat(root.child(15, 8, null).child(15, 7, null).child(0, 9, null).name())
        .isNotEqualTo(name);
    assertThat(later.child(15, 7, null).child(15, 8, null).child(0, 9, null).name())
        .isNotEqualTo(name);
  }
}
