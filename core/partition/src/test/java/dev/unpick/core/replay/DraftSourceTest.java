package dev.unpick.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Workers;
import dev.unpick.core.state.Prefetched;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.sdk.Service;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The partition's thread takes a notice while a worker is in the middle of one judgement. */
final class DraftSourceTest {
  private static final RowRef LINE = new RowRef(0, "line");
  private static final Position READ_AT = Position.after(10);
  private static final Value CITED = Value.ofCount(948);
  private static final Value OTHER = Value.ofCount(746);
  private static final Reads READS =
      Reads.NONE.citing(
          List.of(
              new Reads.Remote(1, LINE, READ_AT, Cells.bit(1), Cells.EMPTY.with(1, CITED), true)));

  private final RemoteValues remote = new RemoteValues(new MemoryStore(), Spaces.ofEpoch(1));

  /** Otherwise the next visit would find that its reads hold, and keep the doubt. */
  @Test
  void aDoubtRecordsTheValueThatRaisedIt() {
    tell(OTHER);
    DraftSource source = beginJudgement();
    assertThat(source.firstChange(READS)).isNotNull();

    tell(CITED);
    Reads recorded = source.refresh(READS);

    assertThat(beginJudgement().firstChange(recorded)).isNotNull();
  }

  @Test
  void aValueThatWasUnchangedStaysSoInATrialRunToo() {
    DraftSource source = beginJudgement();
    assertThat(source.firstChange(READS)).isNull();

    tell(OTHER);

    assertThat(source.forThrowaway().refresh(READS)).isEqualTo(READS);
    assertThat(beginJudgement().firstChange(READS)).isNotNull();
  }

  /** The index does not have a write yet that the same job has drafted. */
  @Test
  void anAnswerEndsAtASetThatOnlyTheDraftMakes() {
    KeyView view = view();
    assertThat(view.steadyUntil(LINE, Cells.bit(1), READ_AT)).isEqualTo(view.complete());

    Position set = Position.live(15, 1);
    var step = new Step(LINE, 1, Step.Kind.VALUE, new Value.Whole(7), 0);
    view.draft.put(set, new DraftEntry(DraftEntry.NO_ADDRESS, 0, List.of(step)));

    assertThat(view.steadyUntil(LINE, Cells.bit(1), READ_AT)).isEqualTo(set);
  }

  private void tell(Value value) {
    var said = new RemoteValues.Assignment(1, LINE, 1, READ_AT, READ_AT, value);
    remote.assign(RemoteCell.of(said), said);
  }

  private DraftSource beginJudgement() {
    var action =
        new Action(
            Position.live(20, 1),
            20,
            new Origin.Request("ann", List.of(), "", 0),
            "line",
            Action.EDIT,
            1,
            Run.refused(Run.Status.DONE, "{}", "", READS));
    return new DraftSource(
        view(), Lineage.alone(Revised.never(action)), SerialGrant.Kind.ISSUED, List.of());
  }

  private KeyView view() {
    var store = new MemoryStore();
    var catalog = new Catalog().add(Service.named("shop").build(), 1);
    Parts parts = Parts.open(1, 1, catalog, Settings.defaults("test"), store, Workers.INLINE);
    var setting =
        new Setting(
            1,
            1,
            1,
            20,
            catalog,
            parts.schema(),
            parts.executor(),
            parts.code(),
            parts.history(),
            null,
            remote,
            null,
            null,
            new BitSet(),
            1,
            true,
            false,
            true);
    return new KeyView(
        new JobResources(setting, new JobStore(store, Workers.INLINE, new Prefetched(0))),
        new KeyDraft("line", List.of(), store, 4));
  }
}
