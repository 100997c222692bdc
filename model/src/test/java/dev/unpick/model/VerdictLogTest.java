package dev.unpick.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Ruling.Choice;
import dev.unpick.model.history.Ruling.Verdict;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.history.VerdictLog.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The single verdicts of value format 2 keep their meaning, and can be taken back. */
final class VerdictLogTest {
  private static final ActionId ID = new ActionId(1, Position.live(10, 1));
  private static final String OFFERED = "{\"n\":1,\"note\":\"a\"}";
  private static final String AMENDED = "{\"n\":2,\"note\":\"a\"}";

  private final Action action =
      new Action(
          ID.position(),
          10,
          new Origin.Request("ann", List.of(), "", 0),
          "k",
          "add",
          1,
          Run.CANCELLED);
  private Revised revised = Revised.never(action);

  private void stored(long repair, Choice choice, String input, long seen) {
    VerdictLog read =
        HistoryCodec.VERDICTS.decode(
            HistoryCodec.VERDICT.encode(new Verdict(ID, choice, input, seen)));
    revised =
        revised.plus(
            new Revision(
                repair, OFFERED, read, Run.CANCELLED, null, false, new Trigger.Ruled(), false));
  }

  private Ruled without(long repair) {
    var recall = new Entry(repair, 0, new Verdict(ID, Choice.TAKE_BACK, "", 0));
    return revised.verdicts().plus(List.of(recall), "shop", action).sum();
  }

  @Test
  void theLastReplacesAllBeforeIt() {
    stored(1, Choice.REPLACE, AMENDED, 0);
    stored(2, Choice.REPLACE, "", 77);

    Ruled ruled = revised.verdicts().sum();

    assertThat(ruled.input(OFFERED)).isEqualTo(OFFERED);
    assertThat(ruled.codeClock()).isEqualTo(77);
  }

  @Test
  void itBelongsToTheRepairInWhichItFirstAppears() {
    stored(1, Choice.REPLACE, AMENDED, 0);
    stored(2, Choice.UNDO, "", 0);
    stored(3, Choice.UNDO, "", 0);

    assertThat(without(3).isCancelled()).isTrue();
    assertThat(without(2).isCancelled()).isFalse();
    assertThat(without(2).input(OFFERED)).isEqualTo(AMENDED);
  }

  private VerdictLog redone(long repair, Verdict... verdicts) {
    var given = Stream.of(verdicts).map(it -> new Entry(repair, Entry.WHOLE, it)).toList();
    return revised.verdicts().plus(given, "shop", action);
  }

  @Test
  void aRedoFindsThatItsVerdictIsPublished() {
    stored(1, Choice.UNDO, "", 0);
    var undo = new Verdict(ID, Choice.UNDO, "", 0);

    assertThat(redone(1, undo)).isEqualTo(revised.verdicts());
    assertThat(redone(2, undo).entries()).hasSize(2);
  }

  @Test
  void alsoIfItsPlanHadTwoForTheAction() {
    stored(1, Choice.KEEP, AMENDED, 5);

    VerdictLog log =
        redone(
            1,
            new Verdict(ID, Choice.REPLACE, AMENDED, 0),
            new Verdict(ID, Choice.KEEP, AMENDED, 5));

    assertThat(log).isEqualTo(revised.verdicts());
  }

  @Test
  void aReplacementOutlastsTheKeepOfItsOwnPlan() {
    stored(1, Choice.KEEP, AMENDED, 5);

    assertThat(revised.verdicts().sum().keeps(5)).isTrue();
    assertThat(without(1).keeps(5)).isFalse();
    assertThat(without(1).input(OFFERED)).isEqualTo(AMENDED);
  }

  @Test
  void aKeepDoesNotHoldOnToTheAmendmentBeforeIt() {
    stored(1, Choice.REPLACE, AMENDED, 0);
    stored(2, Choice.KEEP, AMENDED, 5);

    assertThat(revised.verdicts().sum().input(OFFERED)).isEqualTo(AMENDED);
    assertThat(without(1).input(OFFERED)).isEqualTo(OFFERED);
  }
}
