package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that exist only in a replay. */
final class NewCallsTest {
  record In(String key) {}

  private static final Table FLAGS = Table.of("front", "flag");
  private static final Table NOTES = Table.of("back", "note");
  private static final Field<Long> VALUE = NOTES.integer("value");
  private static final Endpoint<In> START = new Endpoint<>("front", "start", In.class, "key");
  private static final Endpoint<In> WRITE = new Endpoint<>("back", "write", In.class, "key");
  private static final Endpoint<In> QUOTE = new Endpoint<>("back", "quote", In.class, "key");
  private static final Endpoint<In> COPY = new Endpoint<>("back", "copy", In.class, "key");

  private static void start(Context context, In in) {
    if (!context.lookUp(FLAGS, "write").exists()) {
      context.call("write", WRITE, new In("a"));
    }
    if (!context.lookUp(FLAGS, "copy").exists()) {
      context.call(in.key, COPY, new In("b"));
    }
  }

  private static void copy(Context context, In in) {
    context.row(NOTES, in.key).upsert().set(VALUE, context.lookUp(NOTES, "a").get(VALUE));
  }

  private static Service front() {
    return Service.named("front")
        .tables(FLAGS)
        .handler(Handler.of(START, 1, NewCallsTest::start).calls(WRITE, COPY))
        .build();
  }

  private static Service back(boolean writes) {
    var back =
        Service.named("back")
            .tables(NOTES)
            .handler(Handler.of(QUOTE, 1, NewCallsTest::copy).writes(NOTES));
    if (writes) {
      back.handler(
              Handler.of(WRITE, 1, (it, in) -> it.row(NOTES, in.key).set(VALUE, 7L)).writes(VALUE))
          .handler(Handler.of(COPY, 1, NewCallsTest::copy).writes(NOTES));
    }
    return back.build();
  }

  private static void startWithNoCalls(TestCluster unpick, String name) {
    unpick.as("first").insert(FLAGS, "write", Map.of());
    unpick.as("second").insert(FLAGS, "copy", Map.of());
    unpick.as("ann").call(START, new In(name));
  }

  private static long copiedAfter(String name, String... revoked) {
    var unpick = TestCluster.of(front(), back(true));
    unpick.as("ann").insert(NOTES, "a", Map.of("value", 1));
    startWithNoCalls(unpick, name);
    List.of(revoked).forEach(unpick::revoke);
    return unpick.get(VALUE, "b");
  }

  /** Nor on their names, whose hashes order two calls that have the same place. */
  @Test
  void theirOrderAcrossKeysDoesNotDependOnTheSequenceOfOrders() {
    var names = List.of("p", "q", "r", "s");
    List<Long> one = names.stream().map(it -> copiedAfter(it, "first", "second")).toList();
    List<Long> other = names.stream().map(it -> copiedAfter(it, "second", "first")).toList();

    assertThat(one).containsOnly(7L);
    assertThat(other).isEqualTo(one);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandlerThatIsDeployedAfterTheApprovalRunsInAFollowUp(boolean outage) {
    var unpick =
        TestCluster.of(
            new Catalog().add(front(), 1).add(back(false), 1), Settings.defaults("test"));
    unpick.as("ann").insert(NOTES, "a", Map.of("value", 1));
    unpick.as("first").set(VALUE, "a", 2L);
    startWithNoCalls(unpick, "p");
    ActionId reader = unpick.as("clerk").call(QUOTE, new In("c")).action();
    if (outage) {
      unpick.cluster().group(1).stop(0);
    }
    RepairView repair = unpick.startRevoking("first");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(4));
    assertThat(unpick.get(VALUE, "a")).isEqualTo(1);

    unpick.deploy(front(), back(true));
    unpick.finish(repair);

    assertThat(Objects.requireNonNull(unpick.revised().get(reader)).revisions())
        .filteredOn(it -> it.repair() == repair.id())
        .hasSize(1);
    assertThat(unpick.get(VALUE, "a")).isEqualTo(7);
  }
}
