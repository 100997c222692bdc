package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.scout.Signal;
import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Reads;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two services work a row out from each other's, so that each hop needs the one before. */
final class RingOfLookUpsTest {
  private static final int HOPS = 2000;

  record At(String key) {}

  private record Side(String name, Table table, Field<Long> value, Endpoint<At> step) {
    static Side named(String name) {
      Table table = Table.of(name, "cell");
      return new Side(
          name, table, table.integer("value"), new Endpoint<>(name, "step", At.class, "key"));
    }

    Service following(Side other) {
      return Service.named(name)
          .tables(table)
          .handler(Handler.of(step, 1, (it, in) -> step(it, in, other)))
          .build();
    }

    private void step(Context context, At in, Side other) {
      context
          .row(table, in.key)
          .set(value, context.lookUp(other.table, in.key).get(other.value) + 1);
    }
  }

  private final Side left = Side.named("left");
  private final Side right = Side.named("right");
  private final TestCluster unpick = TestCluster.of(left.following(right), right.following(left));
  private final MemoryCluster cluster = unpick.cluster();

  /** The partition that has been sent wrong predictions, or 0. */
  private int misled;

  /** Halfway a clerk may set the row, which ends the damage. */
  private void playOnFromASpoiledValue(boolean isSetHalfway) {
    Actor ann = unpick.as("ann");
    unpick.settleAfterEachWrite(false);
    List.of(left, right).forEach(side -> ann.insert(side.table, "hot", Map.of("value", 0)));
    unpick.as("bot").set(left.value, "hot", 1_000_000L);
    for (int hop = 0; hop < HOPS; hop++) {
      if (isSetHalfway && hop == HOPS / 2) {
        unpick.as("clerk").set(left.value, "hot", 7L);
      }
      ann.call((hop % 2 == 0 ? right : left).step, new At("hot"));
    }
  }

  private long drafted(RepairView repair) {
    return unpick.show(repair).partitions().stream()
        .flatMap(share -> share.tally().actions().values().stream())
        .mapToLong(Tally.Actions::reExecuted)
        .sum();
  }

  @Test
  void itTakesFarFewerCommitsThanHops() {
    playOnFromASpoiledValue(false);
    long before = cluster.partitionOf("left", "hot").store().lastBatch();

    unpick.revoke("bot");

    assertThat(unpick.get(left.value, "hot")).isEqualTo(HOPS);
    assertThat(cluster.partitionOf("left", "hot").store().lastBatch() - before)
        .isLessThan(HOPS / 4);
  }

  @Test
  void theDamageEndsWhereARowWasSet() {
    playOnFromASpoiledValue(true);

    RepairView repair = unpick.revoke("bot");

    assertThat(unpick.get(left.value, "hot")).isEqualTo(7 + HOPS / 2);
    assertThat(drafted(repair)).isEqualTo(HOPS / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"left", "right"})
  void aNewLeaderDraftsAgainWhatRestedOnGuesses(String service) {
    playOnFromASpoiledValue(false);
    RepairView repair = unpick.startRevoking("bot");
    cluster.timeline().runUntil(() -> drafted(repair) > HOPS / 4, Duration.ofMinutes(1));
    assertThat(drafted(repair)).isBetween(HOPS / 4L, HOPS - 1L);

    cluster.partitionOf(service, "hot").restart();

    unpick.finish(repair);
    assertThat(unpick.get(left.value, "hot")).isEqualTo(HOPS);
    assertThat(unpick.get(right.value, "hot")).isEqualTo(HOPS - 1);
  }

  /** A spoiled copy of some predictions arrives first, and so is the one that is taken. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void wrongGuessesLeaveNoTrace(int millisToFailover) {
    playOnFromASpoiledValue(false);
    cluster.network().setTap(this::spoilPredictions);
    RepairView repair = unpick.startRevoking("bot");
    assertThat(cluster.timeline().runUntil(() -> misled != 0, Duration.ofMinutes(1))).isTrue();
    if (millisToFailover > 0) {
      cluster.timeline().runFor(Duration.ofMillis(millisToFailover));
      cluster.group(misled).restart();
    }

    unpick.finish(repair);

    assertThat(unpick.revised().values())
        .flatMap(it -> it.current().writes())
        .map(it -> it.values().get(left.value.number()))
        .hasSize(HOPS)
        .doesNotHaveDuplicates()
        .doesNotContain(Value.of(left.value, -4L));
  }

  private void spoilPredictions(int from, int to, byte[] message) {
    for (Frame frame : Envelope.CODEC.decode(message).frames()) {
      if (misled == 0
          && frame instanceof Frame.Hint hint
          && Signal.CODEC.decode(hint.signal()) instanceof Signal.Predicted real
          && real.predictions().size() > 4) {
        misled = to;
        List<Signal.Prediction> wrong = real.predictions().stream().map(this::spoil).toList();
        var spoiled = new Signal.Predicted(real.scout(), real.through(), real.state(), wrong);
        var copy = new Frame.Hint(hint.epoch(), Signal.CODEC.encode(spoiled));
        cluster.setConditions(
            new Conditions() {
              @Override
              public long[] messageDelays(int sender, int receiver) {
                return new long[] {1};
              }
            });
        cluster.network().send(from, to, Envelope.CODEC.encode(new Envelope(from, List.of(copy))));
        cluster.setConditions(Conditions.CALM);
      }
    }
  }

  private Signal.Prediction spoil(Signal.Prediction real) {
    List<Reads.Remote> wrong =
        real.lookUps().stream()
            .map(it -> it.with(it.mask(), Cells.gather(it.mask(), cell -> spoil(it, cell))))
            .toList();
    return new Signal.Prediction(real.position(), null, null, wrong);
  }

  private Value spoil(Reads.Remote read, int cell) {
    return cell == 0 ? read.values().get(cell) : Value.of(left.value, -5L);
  }
}
