package dev.unpick.core.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Version 1 runs the first half of a history and version 2 the rest. The last jars add a third. */
class EarlierCodeTest {
  record Order(String id) {}

  private static final long LAST_JARS = 7;

  private static Releases convert(long actions, long fingerprint) {
    var store = new MemoryStore();
    byte[] mark = new Encoder().fixed(LAST_JARS).number(actions + 10).number(1).toBytes();
    var puts =
        List.of(
            new Batch.Put(Spaces.META, new byte[] {'c'}, Codec.NUMBER.encode(actions + 20)),
            new Batch.Put(Spaces.META, new byte[] {'L'}, mark));
    var records =
        LongStream.rangeClosed(1, actions)
            .mapToObj(clock -> ran(clock, clock <= actions / 2 ? 1 : 2));
    store.apply(new Batch(1, 0, puts, List.of(), records.toList(), 0));
    var place = new Endpoint<>("shop", "place", Order.class, "id");
    Service shop = Service.named("shop").handler(Handler.of(place, 3, (_, _) -> {})).build();
    var staging = new Staging(store, 1, 16);

    new EarlierCode().convert(1, new Catalog().add(shop, 1).withFingerprint(fingerprint), staging);

    store.apply(requireNonNull(staging.seal()));
    return Releases.CODEC.decode(
        requireNonNull(store.get(Spaces.META, new byte[] {Tables.Meta.RELEASES})));
  }

  private static Batch.Append ran(long clock, int version) {
    var origin = new Origin.Request("ann", List.of(), "", 0);
    var action =
        new Action(Position.live(clock, 1), clock, origin, "k", "place", version, Run.CANCELLED);
    return new Batch.Append(clock, HistoryCodec.ACTION.encode(action), new long[0]);
  }

  private static List<Integer> versionsAt(Releases releases, long... clocks) {
    return LongStream.of(clocks)
        .mapToObj(clock -> releases.versionAt("place", Position.live(clock, 1)))
        .toList();
  }

  @Test
  void theVersionsAreReadOffTheActionsUntilTheLastJarsCame() {
    Releases releases = convert(1000, LAST_JARS);

    assertThat(versionsAt(releases, 1, 500, 501, 1010, 1011)).containsExactly(1, 1, 2, 2, 3);
    assertThat(releases.from(1010).getFirst().namesItsCode()).isFalse();
    assertThat(releases.from(1011).getFirst().fingerprint()).isEqualTo(LAST_JARS);
    assertThat(releases.numberedThrough()).isEqualTo(1020);
  }

  @Test
  void jarsThatComeWithTheUpgradeHaveRunNothing() {
    assertThat(versionsAt(convert(1000, 8), 1020, 1021)).containsExactly(2, 3);
  }

  @Test
  void aLongHistoryIsSampledToItsEnd() {
    assertThat(versionsAt(convert(300_000, LAST_JARS), 150_000, 150_400)).containsExactly(1, 2);
  }
}
