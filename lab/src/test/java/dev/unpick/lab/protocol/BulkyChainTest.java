package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.IntSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A chain whose rows hold long texts, which a scout must not haul about by the hundred. */
final class BulkyChainTest {
  private static final int RALLIES = 60;
  private static final int NOTE_CHARS = 20_000;

  record Ball(String key, long speed) {}

  private static final class Court {
    final String name;
    final Table table;
    final Field<Long> score;
    final Field<String> note;
    final Endpoint<Ball> hit;

    Court(String name) {
      this.name = name;
      table = Table.of(name, "court");
      score = table.integer("score");
      note = table.text("note");
      hit = new Endpoint<>(name, "hit", Ball.class, "key");
    }

    Service against(Court other) {
      return Service.named(name)
          .tables(table)
          .handler(Handler.of(hit, 1, (context, ball) -> hit(context, ball, other)))
          .build();
    }

    /** A serve is returned once. */
    private void hit(Context context, Ball ball, Court other) {
      Row row = context.row(table, ball.key);
      long sum = (row.get(score) * 31 + Math.abs(ball.speed) + row.get(note).length()) % 1_000_003;
      row.set(score, sum);
      if (ball.speed >= 0) {
        context.call("hit", other.hit, new Ball(ball.key, name.equals("north") ? sum : -sum - 1));
      }
    }
  }

  @Test
  void aScoutsSignalsStaySmall() {
    var north = new Court("north");
    var south = new Court("south");
    var catalog = new Catalog();
    catalog.add(north.against(south), 1);
    catalog.add(south.against(north), 1);
    TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
    Map<String, Object> fields = Map.of("score", 1, "note", "x".repeat(NOTE_CHARS));
    unpick.as("ann").insert(north.table, "a", fields);
    unpick.as("ann").insert(south.table, "a", fields);
    unpick.as("bot").set(north.score, "a", 9L);
    for (int rally = 0; rally < RALLIES; rally++) {
      unpick.as("ann").call(north.hit, new Ball("a", rally));
    }
    var signalBytes = new IntSummaryStatistics();
    unpick
        .cluster()
        .network()
        .setTap(
            (_, _, message) -> {
              for (Frame frame : Envelope.CODEC.decode(message).frames()) {
                if (frame instanceof Frame.Hint hint) {
                  signalBytes.accept(hint.signal().length);
                }
              }
            });

    RepairView done = unpick.await(unpick.startRevoking("bot"), RepairView.State.DONE);

    assertThat(done.partitions().stream().mapToLong(share -> share.tally().published()).sum())
        .isEqualTo(3 * RALLIES + 1);
    assertThat(signalBytes.getCount()).isPositive();
    assertThat(signalBytes.getMax()).isLessThan(NOTE_CHARS);
  }
}
