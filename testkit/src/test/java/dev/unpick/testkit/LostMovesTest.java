package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a lost repair has sent is named in the question about the loss. */
final class LostMovesTest extends RestoredBank {
  @Test
  void aResumedPartitionsVoidIsNamed_thoughNoRedoWantsIt() {
    request("pay", "day-1");
    Group partition = unpick.cluster().partitionOf("bank", "ann");
    Group.Point point = partition.point();
    unpick.revoke("clerk");
    unpick.advance(Duration.ofHours(2));
    unpick.reinstate("clerk");

    partition.resumeFrom(point);
    partition.start();
    unpick.advance(Duration.ofSeconds(10));

    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
    assertThat(listedVoids()).singleElement().asString().startsWith("Repair 1 ");
  }

  /** K128. The other partition has the coordinator's pages. */
  @Test
  void alsoIfTheCoordinatorLosesItToo() {
    request("pay", "day-1");
    List<Group> losers =
        List.of(unpick.cluster().coordinator(), unpick.cluster().partitionOf("bank", "ann"));
    List<Group.Point> points = losers.stream().map(Group::point).toList();
    unpick.revoke("clerk");
    unpick.advance(Duration.ofHours(2));
    unpick.reinstate("clerk");

    losers.getFirst().resumeFrom(points.getFirst());
    losers.getLast().resumeFrom(points.getLast());
    losers.forEach(Group::start);
    unpick.advance(Duration.ofSeconds(10));

    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
    assertThat(listedVoids()).singleElement().asString().startsWith("Repair 1 ");
  }

  @Test
  void soIsEachThatARestoreLoses() {
    for (int i = 0; i < 700; i++) {
      unpick.as("clerk").call(PAY, new Sum("ann", i));
    }
    unpick.advance(Duration.ofSeconds(1));
    long cut = unpick.cluster().timeline().now();
    unpick.advance(Duration.ofSeconds(1));
    unpick.revoke("clerk");

    restoreTo(cut);
    unpick.advance(Duration.ofSeconds(10));

    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
    assertThat(listedVoids()).hasSize(700);
  }

  private List<String> listedVoids() {
    return unpick.questions().stream()
        .flatMap(it -> Page.all(paging -> inspector().questionItems(it.id(), paging)).stream())
        .map(QuestionItem::note)
        .filter(it -> it.contains("taken back the wire for r"))
        .toList();
  }
}
