package dev.unpick.testkit;

import static dev.unpick.testkit.EarlierStores.rewrite;
import static dev.unpick.testkit.EarlierStores.upgrade;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.history.Terms;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.Sources;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A posting is taken back in one way only: its sender reverses it. */
final class PostingsTest {
  record Entry(String key, long amount) {}

  private final Table account = Table.of("ledger", "account");
  private final Field<Long> balance = account.counter("balance");
  private final Endpoint<Entry> post = new Endpoint<>("ledger", "post", Entry.class, "key");
  private final Endpoint<Entry> charge = new Endpoint<>("shop", "charge", Entry.class, "key");
  private final EffectKind<Entry> posting =
      EffectKind.into(post, "posting").reversedBy(it -> new Entry(it.key, -it.amount));
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .effect(posting)
              .handler(Handler.of(charge, 1, (on, in) -> on.effect("it", posting, in.key, in)))
              .build(),
          Service.named("ledger").tables(account).handler(Handler.of(post, 1, this::post)).build());
  private final Inspection olga = unpick.cluster().inspector(Viewer.operator("olga"));

  private void post(Context context, Entry in) {
    Row row = context.row(account, in.key).upsert();
    if (in.amount < 0 && !row.atLeast(balance, -in.amount)) {
      throw new Rejection("No funds");
    }
    row.add(balance, in.amount);
  }

  private DecisionGroup question() {
    return olga.decisionGroups(new DecisionFilter(null, null, null)).getFirst();
  }

  @Test
  void whyLeadsFromItAndFromItsReversalToItsSender() {
    ActionId charged = unpick.as("bot").call(charge, new Entry("ann", 99)).action();
    unpick.revoke("bot");

    Sources sources = olga.sources(new CellName("ledger", "account", "ann", "balance"));

    assertThat(sources.steps())
        .filteredOn(step -> step.link() == Sources.Link.REQUESTED)
        .extracting(step -> step.action().id())
        .containsOnly(charged)
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void itCanBeKept_butNeitherUndoneNorAmended() {
    unpick.as("bot").call(post, new Entry("ann", 100));
    unpick.as("bot").call(charge, new Entry("ann", -99));
    unpick.revoke("bot");
    ActionId id = unpick.decisions().getFirst().action();

    assertThat(question().options()).map(DecisionGroup.Option::choice).containsExactly("keep");
    assertThatThrownBy(() -> olga.decide(DecisionOrder.of("undo", "wrong", List.of(id.toString()))))
        .hasMessageContaining("amend that action");
    assertThatThrownBy(() -> unpick.amend(Amendment.undo(id)))
        .hasMessageContaining("amend that action");
    olga.decide(DecisionOrder.ofGroup("keep", "reversed", question().id()));
    unpick.settle();

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(balance, "ann")).isZero();
  }

  @Test
  void itsKeyStaysInTheIndex_whenAClientsHasLeft() {
    unpick.as("ann").call(charge, new Entry("ann", 99));
    String input = Json.write(new Entry("ann", 1));
    var own = new Command.Invoke(Caller.of("ann"), "own", "post", input, List.of());
    unpick.send("ledger", "ann", own, Reply.Done.class);
    Store ledger = unpick.cluster().partitionOf("ledger", "ann").store();

    var found = new ArrayList<Boolean>();
    for (int hours : List.of(23, 2)) {
      unpick.advance(Duration.ofHours(hours));
      unpick.as("bob").call(post, new Entry("ann", 1));
      for (Action action : new Archive(ledger).actions(0, 2)) {
        var request = (Origin.Request) action.origin();
        long term = Terms.idempotency(request.principal(), request.idempotencyKey());
        found.add(ledger.next(term, Terms.PRESENT, 0) != Store.NONE);
      }
    }

    assertThat(found).containsExactly(true, true, true, false);
  }

  @Test
  void whoAnsweredARefusedOneIsInTheAuditTrail() {
    unpick.as("ann").call(charge, new Entry("ann", -99));

    olga.decide(DecisionOrder.ofGroup("leave", "She has left", question().id()));

    var list = new AuditCommand.ListEntries(Long.MAX_VALUE, 9);
    var trail = (Reply.Audit) unpick.cluster().call(unpick.cluster().coordinator(), list);
    assertThat(trail.entries()).map(AuditEntry::reason).containsExactly("She has left");
  }

  /** Its sender is in the shop's first or second partition. Returns the id of its question. */
  private String refusedIn(int partition) {
    List<String> before = open();
    String key =
        IntStream.range(0, 99)
            .mapToObj(n -> "k" + n)
            .filter(it -> Catalog.shard(it, 2) == partition)
            .findFirst()
            .orElseThrow();
    unpick.as("ann").call(charge, new Entry(key, -99));
    return open().stream().filter(id -> !before.contains(id)).findFirst().orElseThrow();
  }

  private List<String> open() {
    return olga
        .decisions(new DecisionFilter(null, null, null), new Paging(null, 99))
        .items()
        .stream()
        .map(dev.unpick.model.view.Decision::id)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anOrderThatOnePartitionRefusesSettlesAndReservesNothingInAnother(int refuser) {
    List<String> ids = List.of(refusedIn(0), refusedIn(1));
    leave(ids.get(refuser));

    assertThatThrownBy(() -> olga.decide(DecisionOrder.of("happened", "both", ids)))
        .hasMessageContaining("does not await");

    assertThat(open()).containsExactly(ids.get(1 - refuser));
    leave(ids.get(1 - refuser));
  }

  @Test
  void anOrderForAGroupThatIsRepeatedTakesNoneThatCameLater() {
    refusedIn(0);
    DecisionOrder order =
        DecisionOrder.ofGroup("happened", "by hand", question().id()).withKey("once");
    olga.decide(order);
    List<String> later = List.of(refusedIn(0), refusedIn(1));

    assertThat(olga.decide(order).repeated()).isTrue();
    assertThat(open()).isEqualTo(later);
  }

  @Test
  void oneThatAnEarlierReleaseLetSomebodyUndoIsNotReversedAsWell() {
    unpick.as("bot").call(post, new Entry("bob", 100));
    unpick.as("till").call(charge, new Entry("bob", -99));
    unpick.revoke("bot");
    // Straight to the coordinator, as that release sent it.
    unpick.decide(unpick.decisions().getFirst().undo());

    unpick.revoke("till");

    assertThat(question().id()).isEqualTo("refused:shop:posting");
    olga.decide(DecisionOrder.ofGroup("happened", "It is undone", question().id()));
    assertThat(unpick.get(balance, "bob")).isIn(null, 0L);
    assertThat(open()).isEmpty();
  }

  @Test
  void oneThatAnEarlierReleaseHasBothReversedAndUndoneIsAskedAbout() {
    unpick.as("bot").call(post, new Entry("bob", 100));
    unpick.as("bot").call(charge, new Entry("bob", -99));
    unpick.revoke("bot");

    // Straight to the coordinator, as that release sent it.
    unpick.decide(unpick.decisions().getFirst().undo());

    assertThat(unpick.get(balance, "bob")).isEqualTo(99);
    upgrade(unpick);

    Question asked = postingsQuestion(unpick);
    assertThat(unpick.listed(asked)).singleElement().matches(QuestionItem::undone);
    unpick.as("clerk").call(post, new Entry("bob", -99));
    unpick.close(asked);
    assertThat(unpick.questions()).isEmpty();
    assertThat(unpick.get(balance, "bob")).isZero();
  }

  @Test
  void soIsOneThatHadMovedToAnotherSenderBefore() {
    var once = new Endpoint<>("shop", "once", Entry.class, "key");
    Table billed = Table.of("shop", "billed");
    Handler<Entry> first =
        Handler.of(
            once,
            1,
            (on, in) -> {
              if (!on.row(billed, in.key).exists()) {
                on.row(billed, in.key).insert();
                on.effect("it", posting, in.key, in);
              }
            });
    TestCluster moved =
        TestCluster.of(
            Service.named("shop").tables(billed).effect(posting).handler(first).build(),
            Service.named("ledger")
                .tables(account)
                .handler(Handler.of(post, 1, this::post))
                .build());
    moved.as("vandal").call(post, new Entry("bob", 100));
    moved.as("bot").call(once, new Entry("bob", -99));
    moved.as("till").call(once, new Entry("bob", -99));
    moved.revoke("bot");
    moved.revoke("till");
    moved.revoke("vandal");
    moved.decide(moved.decisions().getFirst().undo());
    assertThat(moved.get(balance, "bob")).isEqualTo(99);

    upgrade(moved);

    assertThat(moved.listed(postingsQuestion(moved))).singleElement().matches(QuestionItem::undone);
  }

  private static Question postingsQuestion(TestCluster cluster) {
    return cluster.questions().stream()
        .filter(each -> each.kind() == Question.Kind.UNDONE_POSTING)
        .findFirst()
        .orElseThrow();
  }

  /** Something happens between the check of Sam's order and the rest. */
  private Inspection samInterruptedBy(Runnable interruption) {
    Leaders leaders =
        asks -> {
          if (!asks.isEmpty() && asks.getFirst().command() instanceof OutboxCommand.Resolve) {
            interruption.run();
          }
          return asks.stream()
              .map(ask -> unpick.cluster().call(unpick.cluster().group(ask.group()), ask.command()))
              .toList();
        };
    return new Inspection(unpick.cluster().catalog(), leaders, Viewer.operator("sam"));
  }

  private void leave(String id) {
    olga.decide(DecisionOrder.of("leave", "a colleague", List.of(id)));
  }

  @Test
  void noColleagueOvertakesAnOrderAfterItsCheck() {
    List<String> ids = List.of(refusedIn(0), refusedIn(1));
    Inspection sam =
        samInterruptedBy(
            () -> assertThatThrownBy(() -> leave(ids.getFirst())).hasMessageContaining("by sam"));

    assertThat(sam.decide(DecisionOrder.of("happened", "both", ids)).count()).isEqualTo(2);
    assertThat(open()).isEmpty();
  }

  @Test
  void anOrderThatStallsAfterItsCheckHoldsNobodyUp_andSaysWhatItHasSettled() {
    List<String> ids = List.of(refusedIn(0), refusedIn(1));
    Inspection slow =
        samInterruptedBy(
            () -> {
              unpick.advance(Duration.ofSeconds(6));
              leave(ids.getFirst());
            });
    Inspection sam = unpick.cluster().inspector(Viewer.operator("sam"));

    DecisionOrder order = DecisionOrder.of("happened", "both", ids).withKey("once");

    for (Decided answer : List.of(slow.decide(order), sam.decide(order))) {
      assertThat(List.of(answer.count(), answer.remaining())).containsOnly(1L);
      assertThat(answer.refusal()).contains(ids.getFirst());
    }
    assertThat(open()).isEmpty();
  }

  @Test
  void anOrderByIdsTakesOnlyTheChoicesOfTheirQuestions() {
    unpick.as("bot").call(post, new Entry("ann", 100));
    unpick.as("ann").set(balance, "ann", 5L);
    unpick.revoke("bot");
    var input = Json.read("{\"fields\":{\"balance\":6}}", ObjectNode.class);
    var order = new DecisionOrder("replace", "six", null, null, open(), input, null, null, null);

    assertThat(question().id()).startsWith("row-missing");
    assertThatThrownBy(() -> olga.decide(order)).hasMessageContaining("[keep, undo]");
  }

  /** Its postings only call on, and only while there is no row "shut". */
  private TestCluster relaying() {
    var pass = new Endpoint<>("ledger", "pass", Entry.class, "key");
    var passed = EffectKind.into(pass, "passed").reversedBy(it -> new Entry(it.key, -it.amount));
    return TestCluster.of(
        Service.named("shop")
            .effect(passed)
            .handler(Handler.of(charge, 1, (on, in) -> on.effect("it", passed, in.key, in)))
            .build(),
        Service.named("ledger")
            .tables(account)
            .handler(Handler.of(pass, 1, this::relay))
            .handler(Handler.of(post, 1, this::post))
            .build());
  }

  private void relay(Context context, Entry in) {
    if (!context.lookUp(account, "shut").exists()) {
      context.call("it", post, in);
    }
  }

  private static List<String> choicesIn(TestCluster cluster) {
    return cluster
        .cluster()
        .inspector(Viewer.operator("olga"))
        .decisionGroups(new DecisionFilter(null, null, null))
        .getFirst()
        .options()
        .stream()
        .map(DecisionGroup.Option::choice)
        .toList();
  }

  @Test
  void aCallThatItMadeCannotBeUndoneEither() {
    TestCluster relay = relaying();
    relay.as("bot").call(post, new Entry("bob", 100));
    relay.as("till").call(charge, new Entry("bob", -99));
    relay.revoke("bot");

    assertThat(choicesIn(relay)).containsExactly("keep");
    ActionId call = relay.decisions().getFirst().action();
    assertThatThrownBy(() -> relay.amend(Amendment.undo(call)))
        .hasMessageContaining("amend that action");
    relay.decide(relay.decisions().getFirst().keep());
    relay.revoke("till");
    assertThat(relay.get(balance, "bob")).isZero();
  }

  @Test
  void norCanOneThatOnlyItsReplayMade() {
    TestCluster relay = relaying();
    relay.as("bot").call(post, new Entry("bob", 100));
    relay.as("vandal").call(post, new Entry("shut", 1));
    relay.as("till").call(charge, new Entry("bob", -99));
    relay.revoke("vandal");
    ActionId call =
        relay.revised().keySet().stream()
            .filter(id -> !id.position().isLive())
            .findFirst()
            .orElseThrow();

    assertThatThrownBy(() -> relay.amend(Amendment.undo(call)))
        .hasMessageContaining("amend that action");
    relay.revoke("till");
    assertThat(relay.get(balance, "bob")).isEqualTo(100);
  }

  @Test
  void norCanOneThatAnEarlierReleaseRecorded() {
    TestCluster relay = relaying();
    relay.as("bot").call(post, new Entry("bob", 100));
    relay.as("till").call(charge, new Entry("bob", -99));
    Group ledger = relay.cluster().partitionOf("ledger", "bob");
    Action marked = new Archive(ledger.store()).actions(0, 99).getLast();
    var call = (Origin.Called) marked.origin();
    var unmarked =
        new Origin.Called(
            call.source(), call.parent(), call.name(), call.index(), 0, call.target(), null);
    var old =
        new Action(
            marked.position(),
            marked.wallMicros(),
            unmarked,
            marked.key(),
            marked.handler(),
            marked.version(),
            marked.run());
    byte[] stored = HistoryCodec.REVISED.encode(Revised.never(old));
    rewrite(ledger, staging -> staging.put(Spaces.REVISED, Keys.of(old.position()), stored));

    upgrade(relay);
    relay.revoke("bot");

    ActionId id = relay.decisions().getFirst().action();
    var undo = DecisionOrder.of("undo", "a test", List.of(id.toString()));
    assertThatThrownBy(() -> relay.cluster().inspector(Viewer.operator("olga")).decide(undo))
        .hasMessageContaining("amend that action");
    assertThatThrownBy(() -> relay.amend(Amendment.undo(id)))
        .hasMessageContaining("amend that action");
    relay.decide(relay.decisions().getFirst().keep());
    relay.revoke("till");
    assertThat(relay.get(balance, "bob")).isZero();
  }

  /** A fee of 8 is recorded by a fact, which a posting calls unless the fee is 0. */
  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void aFactThatItCallsCanBeBroughtInLineWithIt(long wrong) {
    var pass = new Endpoint<>("ledger", "pass", Entry.class, "key");
    var passed = EffectKind.into(pass, "passed").reversedBy(it -> new Entry(it.key, -it.amount));
    Handler<Entry> withFee =
        Handler.of(
            pass,
            1,
            (on, in) -> {
              long fee = on.lookUp(account, "fee").get(balance) * in.amount;
              if (fee != 0) {
                on.call("it", post, new Entry(in.key, fee));
              }
            });
    TestCluster fees =
        TestCluster.of(
            Service.named("shop")
                .effect(passed)
                .handler(Handler.of(charge, 1, (on, in) -> on.effect("it", passed, in.key, in)))
                .build(),
            Service.named("ledger")
                .tables(account)
                .handler(withFee)
                .handler(Handler.of(post, 1, this::post).fact())
                .build());
    fees.as("ann").insert(account, "bob", Map.of("balance", 0));
    fees.as("ann").insert(account, "fee", Map.of("balance", 8));
    fees.as("bot").set(balance, "fee", wrong);
    fees.as("till").call(charge, new Entry("bob", 1));
    fees.revoke("bot");

    List<String> ids = List.of(fees.decisions().getFirst().action().toString());
    ObjectNode input = Json.MAPPER.createObjectNode().put("amount", 8);
    fees.cluster()
        .inspector(Viewer.operator("olga"))
        .decide(
            new DecisionOrder("replace", "It is right", null, null, ids, input, null, null, null));
    fees.settle();

    assertThat(fees.get(balance, "bob")).isEqualTo(8);
    fees.revoke("till");
    assertThat(fees.get(balance, "bob")).isZero();
  }
}
