package dev.unpick.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Workers;
import dev.unpick.core.state.Prefetched;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class KeyReplayTest {
  private static final RowRef BIN = new RowRef(0, "tea");
  private static final int ADDS = 1000;

  private final MemoryStore store = new MemoryStore();
  private final Parts parts = open();

  private Parts open() {
    Table bin = Table.of("stock", "bin");
    bin.counter("held");
    var catalog = new Catalog().add(Service.named("stock").tables(bin).build(), 1);
    return Parts.open(1, 1, catalog, Settings.defaults("test"), store, Workers.INLINE);
  }

  /** Each answer takes a walk over the adds that is longer than one job. */
  @Test
  void asksAboutTwoPointsOfARepairedCounterAreBothAnswered() {
    var one =
        new Write(BIN, 0, Cells.bit(1), Cells.EMPTY.with(1, Value.ofCount(1)), Cells.EMPTY, false);
    Run add = Run.refused(Run.Status.DONE, "{}", "", Reads.NONE).withWrites(List.of(one));
    for (long clock = 1; clock <= ADDS; clock++) {
      var origin = new Origin.Request("ann", List.of(), "", 0);
      parts
          .history()
          .append(new Action(Position.live(clock, 1), clock, origin, "tea", "add", 1, add));
      parts.rows().apply(one);
    }
    // As release 0.6.0 marked a row, with no steps.
    parts
        .staging()
        .put(
            Spaces.POSTINGS,
            Staging.tagged(Tables.Postings.COUNTER_MARKS, Keys.of(BIN)),
            new Encoder().number(ADDS + 1).number(1).toBytes());
    store.apply(Objects.requireNonNull(parts.staging().seal()));
    Position asker = Position.live(ADDS + 2, 2);
    var queue = new TreeMap<>(Map.of(asker, ask(asker, 10).plus(ask(asker, 900))));
    var draft = new KeyDraft("tea", List.of(), store, 4);
    var answers = new ArrayList<Long>();

    for (int job = 1; job <= 100 && !queue.isEmpty(); job++) {
      var bench =
          new JobResources(setting(job), new JobStore(store, Workers.INLINE, new Prefetched(0)));
      new KeyReplay(bench, draft, queue).run(Position.END, 1);
      for (Finding finding : bench.findings()) {
        answers.add(((Message.Answer) ((Finding.Send) finding).message()).values().get(1).count());
      }
    }

    assertThat(answers).containsExactly(10L, 900L);
  }

  private static Visit ask(Position asker, long clock) {
    return Visit.of(
        new Visit.Asked(2, new Message.Ask(asker, BIN, Cells.bit(1), Position.after(clock))));
  }

  private Setting setting(long job) {
    return new Setting(
        1,
        1,
        job,
        ADDS + 2,
        parts.catalog(),
        parts.schema(),
        parts.executor(),
        parts.code(),
        parts.history(),
        null,
        new RemoteValues(new MemoryStore(), Spaces.ofEpoch(1)),
        null,
        null,
        new BitSet(),
        1,
        true,
        false,
        true);
  }
}
