package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What releases before 0.4.0 did not record is asked about or checked, and never guessed. */
final class UnmarkedRecordsTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  private static void rewrite(Group group, int space, byte[] key, byte @Nullable [] value) {
    group.stop(0);
    long last = group.store().lastBatch();
    group
        .store()
        .apply(
            new Batch(
                last + 1,
                last,
                List.of(new Batch.Put(space, key, value)),
                List.of(),
                List.of(),
                0));
    group.start();
  }

  /** Takes away what those releases did not store. */
  private void unmark() {
    Group coordinator = unpick.cluster().coordinator();
    for (RepairView repair : unpick.repairs()) {
      byte[] key = Keys.of(repair.id());
      Codec<ObjectNode> codec = Codec.json(ObjectNode.class);
      ObjectNode stored =
          codec.decode(Objects.requireNonNull(coordinator.store().get(Spaces.REPAIRS, key)));
      rewrite(coordinator, Spaces.REPAIRS, key, codec.encode(stored.without("earliestClock")));
    }
    unpick
        .cluster()
        .partitions()
        .forEach(group -> rewrite(group, Spaces.META, new byte[] {'+'}, null));
    unpick.settle();
  }

  @Test
  void revokingAGrantListsTheOrdersThatMayHaveBeenGivenUnderIt() {
    depot.price("bot", 999);
    depot.citingCharge("till", 5);
    unpick.revoke("bot");
    var raise =
        unpick.decisions().getFirst().replace(new Depot.Charge("ann", 999_999, "", List.of()));
    unpick.finish(
        unpick.order(
            new Control.Decide(new Control.Author("clerk", "a raise", ""), null, List.of(raise))));
    assertThat(unpick.revoke("grant:first").questions()).isEmpty();
    unmark();
    unpick.discard(unpick.plan("grant:mistake"));
    assertThat(unpick.questions()).isEmpty();

    Question asked = unpick.revoke("grant:leaked").openQuestions().getFirst();

    assertThat(unpick.listed(asked))
        .extracting(QuestionItem::note)
        .containsExactly("Repair 2: decide by clerk: a raise");
    assertThat(unpick.revoke("clerk").questions()).isEmpty();
    depot.assertOwed(5);
  }

  @Test
  void aCallThatNoPostingLedToCanBeUndone() {
    ActionId call = depot.place();
    unmark();

    unpick.amend(Amendment.undo(call));

    depot.assertOwed(0);
  }
}
