package dev.unpick.testkit.inspect;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bot closes a relay's gate, so that a whole chain of calls exists only in the replay. */
final class TooDeepTest {
  record Baton(String post, long mark, int last) {}

  private final Table gate = Table.of("relay", "gate");
  private final Field<Long> open = gate.integer("open");
  private final Field<Long> stamp = gate.integer("stamp");
  private final Field<Long> lead = gate.integer("lead");
  private final Table post = Table.of("relay", "post");
  private final Field<Long> mark = post.integer("mark");
  private final Endpoint<Baton> heats = new Endpoint<>("relay", "heats", Baton.class, "post");
  private final Endpoint<Baton> start = new Endpoint<>("relay", "start", Baton.class, "post");
  private final Endpoint<Baton> pass = new Endpoint<>("relay", "pass", Baton.class, "post");
  private final TestCluster test =
      TestCluster.of(
          Service.named("relay")
              .tables(gate, post)
              .handler(Handler.of(heats, 1, this::heats))
              .handler(Handler.of(start, 1, this::start))
              .handler(Handler.of(pass, 1, this::pass))
              .build());
  private final Inspector inspector = Teashop.inspect(test);
  private final Actor ann = test.as("ann");

  /** Starts an empty relay too, before or after the real one. */
  private void heats(Context context, Baton in) {
    List<Integer> lengths = List.of(0, in.last());
    for (int last : context.row(gate, in.post()).get(lead) == 0 ? lengths : lengths.reversed()) {
      context.call("heat" + last, start, new Baton(in.post(), 0, last));
    }
  }

  private void start(Context context, Baton in) {
    var row = context.row(gate, in.post());
    if (row.get(open) == 1 && in.last() > 0) {
      context.call("on", pass, new Baton("1", row.get(stamp), in.last()));
    }
  }

  private void pass(Context context, Baton in) {
    context.row(post, in.post()).insert().set(mark, in.mark());
    int number = Integer.parseInt(in.post());
    if (number < in.last()) {
      context.call("on", pass, new Baton(Integer.toString(number + 1), in.mark(), in.last()));
    }
  }

  private void stopAndRevoke(int posts) {
    ann.insert(gate, "g", Map.of("open", 1, "stamp", 7));
    test.as("forger").set(stamp, "g", 666L);
    test.as("bot").set(open, "g", 0L);
    ann.call(start, new Baton("g", 0, posts));
    test.revoke("bot");
  }

  private List<Long> marks() {
    return IntStream.rangeClosed(1, 300)
        .mapToObj(Integer::toString)
        .filter(key -> test.exists(post, key))
        .map(key -> test.get(mark, key))
        .toList();
  }

  private void runOn() {
    DecisionGroup group = inspector.decisionGroups(DecisionFilter.OPEN).getFirst();
    Decided decided = inspector.decide(DecisionOrder.ofGroup("run", "it ends", group.id()));
    test.finish(test.order(new Control.Show(requireNonNull(decided.repair()))));
  }

  @Test
  void eachRunDoublesTheDepthUntilEveryCallIsAskedAbout() {
    stopAndRevoke(258);

    for (int reached : List.of(32, 64, 128, 256, 257)) {
      assertThat(marks()).hasSize(reached);
      runOn();
    }

    assertThat(marks()).hasSize(258);
    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void aCallThatWasLetRunStillTakesItsInputFromItsParent() {
    stopAndRevoke(47);
    ActionId stopped = test.decisions().getFirst().action();
    runOn();
    assertThat(marks()).hasSize(47).containsOnly(666L);
    assertThat(inspector.why(stopped, null).ruling()).isEqualTo("olga decided to run it: it ends");

    test.revoke("forger");
    assertThat(marks()).hasSize(47).containsOnly(7L);

    test.reinstate("bot");
    assertThat(marks()).isEmpty();
    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void aChainThatMovesPastTheLimitIsAskedAbout_andRunsOnIfItMovesBack() {
    ann.insert(gate, "g", Map.of("open", 1, "stamp", 7, "lead", 0));
    test.as("bot").set(open, "g", 0L);
    test.as("swapper").set(lead, "g", 1L);
    ann.call(heats, new Baton("g", 0, 32));
    test.revoke("bot");
    assertThat(marks()).hasSize(32);

    test.revoke("swapper");

    assertThat(marks()).hasSize(31);
    test.decide(test.decisions().getFirst().keep());
    test.reinstate("swapper");
    assertThat(marks()).hasSize(32);
  }

  @Test
  void nothingElseCanBeLetRun() {
    ann.insert(gate, "g", Map.of("open", 1, "stamp", 7));
    test.as("forger").set(stamp, "g", 666L);
    ann.set(open, "g", ann.read(stamp, "g"));
    test.revoke("forger");
    var order =
        DecisionOrder.of(
            "run", "why not", List.of(test.decisions().getFirst().action().toString()));

    assertThatThrownBy(() -> inspector.decide(order))
        .hasMessageContaining("are [keep, undo, replace]");
    assertThat(test.decisions()).hasSize(1);
  }
}
