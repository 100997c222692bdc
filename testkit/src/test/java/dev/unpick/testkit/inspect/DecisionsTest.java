package dev.unpick.testkit.inspect;

import static dev.unpick.testkit.inspect.Teashop.NOTE;
import static dev.unpick.testkit.inspect.Teashop.inPages;
import static dev.unpick.testkit.inspect.Teashop.text;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DecisionsTest {
  private static final String NOTES = "cited-read-changed:shop:+edit:shop.line.total";

  private final TestCluster test = Teashop.open();
  private final Inspector inspector = Teashop.inspect(test);

  private List<ActionId> remarks(int count) {
    Teashop.spoil(test, count);
    return IntStream.range(0, count)
        .mapToObj(line -> Teashop.remark(test, line == 0 ? "helper" : "sam", line))
        .toList();
  }

  private Decided decide(Inspector decider, DecisionOrder order) {
    Decided decided = decider.decide(order);
    test.finish(test.order(new Control.Show(requireNonNull(decided.repair()))));
    return decided;
  }

  private static ObjectNode json(String text) {
    return Json.read(text, ObjectNode.class);
  }

  @Test
  void aGroupShowsWhatWasSeenWhatIsRightAndWhatUndoingWouldDo() {
    remarks(5);
    test.revoke("pricer");

    List<DecisionGroup> groups = inspector.decisionGroups(DecisionFilter.OPEN);
    assertThat(groups)
        .extracting(DecisionGroup::id, DecisionGroup::count)
        .containsExactly(tuple(NOTES, 5L));
    Decision example = requireNonNull(groups.getFirst().example());
    String line = requireNonNull(example.action()).key();
    assertThat(text(example.reads())).containsExactly("shop.line " + line + " total: 9900 -> 110");
    assertThat(text(requireNonNull(example.undoing()).cells()))
        .containsExactly("shop.line " + line + " note: \"costs 9900\" -> null");
    assertThat(inPages(2, paging -> inspector.decisions(DecisionFilter.OPEN, paging)))
        .hasSize(5)
        .doesNotHaveDuplicates();
  }

  @Test
  void aRepeatSaysWhatDidNotFit_alsoOnceTheFirstTryIsPublished() {
    remarks(90);
    test.revoke("pricer");
    DecisionOrder order =
        DecisionOrder.ofGroup("replace", "fix", NOTES)
            .asSeen(inspector.decisionGroups(DecisionFilter.OPEN).getFirst().seen())
            .withInput(json("{\"fields\":{\"note\":\"%s\"}}".formatted("x".repeat(50_000))))
            .withKey("once");

    Decided first = decide(inspector, order);

    assertThat(first.remaining()).isPositive();
    assertThat(inspector.decide(order))
        .isEqualTo(new Decided(0, first.repair(), first.remaining(), true));
  }

  @Test
  void eachChoiceTakesEffectAndRaisesTheStatusInTheFirstRepair() {
    List<ActionId> ids = remarks(4);
    long repair = test.revoke("pricer").id();

    decide(inspector, DecisionOrder.of("undo", "wrong", List.of(ids.get(0).toString())));
    decide(
        inspector,
        DecisionOrder.of("replace", "fix", List.of(ids.get(1).toString()))
            .withInput(json("{\"fields\":{\"note\":\"cheap\"}}")));
    assertThat(decide(inspector, DecisionOrder.ofGroup("keep", "harmless", NOTES)).count())
        .isEqualTo(2);

    assertThat(IntStream.range(0, 4).mapToObj(line -> test.get(NOTE, Integer.toString(line))))
        .containsExactly(null, "cheap", "costs 9900", "costs 9900");
    assertThat(inspector.decisionGroups(DecisionFilter.OPEN)).isEmpty();
    assertThat(inspector.why(ids.get(0), null).ruling())
        .isEqualTo("olga decided to undo it: wrong");

    // A still later repair leaves the first one's statuses as they are.
    test.revoke("sam");
    var statuses = new HashMap<ActionId, Status>();
    Page.<AffectedAction>forEach(
        paging -> inspector.effects(repair, EffectFilter.PUBLISHED, paging),
        each -> statuses.put(each.action().id(), each.status()));
    assertThat(ids.stream().map(statuses::get))
        .containsExactly(Status.UNDONE, Status.RE_EXECUTED, Status.KEPT, Status.KEPT);
  }

  @Test
  void anOrderIsRefusedWholeIfAColleagueAnswersOneOfItsIdsMeanwhile() {
    List<String> ids = remarks(2).stream().map(ActionId::toString).toList();
    test.revoke("pricer");

    assertReplacingIsRefused(
        ids, () -> decide(inspector, DecisionOrder.of("keep", "fine", ids.subList(0, 1))));
  }

  @Test
  void orIfARepairPutsAnotherQuestionMeanwhile() {
    Teashop.spoil(test, 1);
    test.as("clerk").set(Teashop.HELD, "ann", true);
    Actor sam = test.as("sam");
    String note = sam.read(Teashop.TOTAL, "0") + " " + sam.read(Teashop.HELD, "ann");
    ActionId remark = sam.set(NOTE, "0", note).action();
    test.revoke("pricer");

    assertReplacingIsRefused(
        List.of(remark.toString()),
        () -> {
          test.revoke("clerk");
          test.reinstate("pricer");
        });
  }

  private void assertReplacingIsRefused(List<String> ids, Runnable meanwhile) {
    MemoryCluster cluster = test.cluster();
    Leaders overtaken =
        asks -> {
          if (asks.getFirst().command() instanceof Query.FindOpen find && find.patch() != null) {
            meanwhile.run();
          }
          return asks.stream()
              .map(ask -> cluster.call(cluster.group(ask.group()), ask.command()))
              .toList();
        };
    var slow = new Inspection(cluster.catalog(), overtaken, Viewer.operator("otto"));
    var order =
        DecisionOrder.of("replace", "fix", ids).withInput(json("{\"fields\":{\"note\":\"x\"}}"));

    assertThatThrownBy(() -> slow.decide(order)).isInstanceOf(Refusal.class);
    assertThat(test.decisions()).hasSize(1);
  }

  @Test
  void aDecisionOnAPlanCoversOnlyWhatWasShown() {
    remarks(3);
    RepairView plan = test.plan("pricer");
    var onPlan = new DecisionFilter(plan.id(), null, null);
    DecisionGroup shown = inspector.decisionGroups(onPlan).getFirst();
    ActionId later = Teashop.remark(test, "sam", 1);
    test.advance(Duration.ofSeconds(1));

    assertThat(
            inspector
                .decide(
                    DecisionOrder.ofGroup("undo", "wrong", NOTES)
                        .onPlan(plan.id())
                        .asSeen(shown.seen()))
                .count())
        .isEqualTo(3);
    test.await(plan, RepairView.State.PLANNED);
    assertThat(test.get(NOTE, "0")).isEqualTo("costs 9900");
    test.apply(plan);

    assertThat(test.get(NOTE, "0")).isNull();
    assertThat(inPages(9, paging -> inspector.decisions(DecisionFilter.OPEN, paging)))
        .extracting(Decision::id)
        .containsExactly(later.toString());
  }

  @Test
  void anOrderIsRefusedIfTheValuesHaveChangedSinceTheyWereShown() {
    test.as("other").set(Teashop.PRICE, "tea", new BigDecimal("2.00"));
    remarks(2);
    test.revoke("pricer");
    DecisionGroup shown = inspector.decisionGroups(DecisionFilter.OPEN).getFirst();
    Decision one = requireNonNull(shown.example());
    test.revoke("other");

    for (DecisionOrder order :
        List.of(
            DecisionOrder.ofGroup("keep", "fine", NOTES).asSeen(shown.seen()),
            DecisionOrder.of("keep", "fine", List.of(one.id())).asSeen(one.seen()))) {
      assertThatThrownBy(() -> inspector.decide(order))
          .hasMessageContaining("has changed since it was shown");
    }
    assertThat(test.decisions()).hasSize(2);
  }

  @Test
  void aKeepThatDoesNotSayWhatWasSeenIsRefusedOnceTheQuestionHasChanged() {
    test.as("other").set(Teashop.PRICE, "tea", new BigDecimal("2.00"));
    String id = remarks(2).getFirst().toString();
    test.revoke("pricer");
    test.revoke("other");

    for (DecisionOrder order :
        List.of(
            DecisionOrder.ofGroup("keep", "fine", NOTES),
            DecisionOrder.of("keep", "fine", List.of(id)))) {
      assertThatThrownBy(() -> inspector.decide(order)).hasMessageContaining("what you saw");
    }
    assertThat(test.decisions()).hasSize(2);

    String seen = inspector.decisionGroups(DecisionFilter.OPEN).getFirst().seen();
    decide(inspector, DecisionOrder.ofGroup("keep", "fine", NOTES).asSeen(seen));
    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void aKeepOnAPlanMustSayWhatWasSeen() {
    remarks(2);
    var order = DecisionOrder.ofGroup("keep", "fine", NOTES).onPlan(test.plan("pricer").id());

    assertThatThrownBy(() -> inspector.decide(order)).hasMessageContaining("what you saw");
  }

  @Test
  void decisionsThatAreTakenBackAreAskedAgainWithTheirRecordedResults() {
    List<ActionId> ids = remarks(3);
    long revocation = test.revoke("pricer").id();
    List<DecisionOrder> mistakes =
        List.of(
            DecisionOrder.of("undo", "oops", List.of(ids.get(0).toString())),
            DecisionOrder.of(
                "keep", "oops", List.of(ids.get(1).toString(), ids.get(2).toString())));
    for (DecisionOrder mistake : mistakes) {
      Decided reopened =
          inspector.reopen(requireNonNull(decide(inspector, mistake).repair()), "too hasty");
      test.finish(test.order(new Control.Show(requireNonNull(reopened.repair()))));
    }

    assertThat(test.decisions()).hasSize(3);
    assertThat(Stream.of("0", "1", "2").map(line -> test.get(NOTE, line)))
        .containsOnly("costs 9900");
    assertThat(inPages(9, paging -> inspector.decisions(DecisionFilter.OPEN, paging)))
        .flatExtracting(decision -> text(decision.reads()))
        .hasSize(3)
        .allMatch(read -> read.endsWith("9900 -> 110"));
    assertThatThrownBy(() -> inspector.reopen(revocation, "why"))
        .hasMessageContaining("nobody's decision");
  }

  @Test
  void aReplacementThatIsTakenBackIsAskedAgain() {
    remarks(1);
    test.revoke("pricer");
    DecisionOrder order =
        DecisionOrder.ofGroup("replace", "oops", NOTES)
            .withInput(json("{\"fields\":{\"note\":\"x\"}}"));
    long repair = requireNonNull(decide(inspector, order).repair());

    assertThat(test.decisions()).isEmpty();

    assertThat(inspector.reopen(repair, "too hasty").remaining()).isZero();
    test.settle();

    assertThat(test.decisions()).hasSize(1);
  }

  @Test
  void aRetryNamesTheSameRepair() {
    remarks(2);
    test.revoke("pricer");
    DecisionOrder order = DecisionOrder.ofGroup("undo", "wrong", NOTES).withKey("once");

    Decided first = decide(inspector, order);
    assertThat(inspector.decide(order).repair()).isEqualTo(first.repair());
    assertThatThrownBy(() -> inspector.decide(order.withKey("twice")))
        .hasMessageContaining("The group is empty");
  }

  @Test
  void anAgentSeesAndAnswersOnlyItsOwn() {
    List<ActionId> ids = remarks(3);
    test.revoke("pricer");
    Inspector helper = Teashop.inspect(test, Viewer.agent(Caller.of("helper")));

    assertThat(helper.decisionGroups(new DecisionFilter(null, null, "sam")).getFirst().count())
        .isEqualTo(1);
    assertThatThrownBy(
            () ->
                helper.decide(
                    DecisionOrder.of(
                        "undo", "mine", ids.stream().map(ActionId::toString).toList())))
        .hasMessageContaining("of yours");
    assertThat(
            Teashop.inspect(
                    test,
                    new Viewer(
                        Caller.of("helper"), true, List.of("books"), _ -> true, hash -> hash))
                .decisionGroups(DecisionFilter.OPEN))
        .isEmpty();
    assertThat(decide(helper, DecisionOrder.ofGroup("undo", "mine", NOTES)).count()).isEqualTo(1);
    assertThat(test.decisions()).hasSize(2);
  }

  @Test
  void aRevokedAgentCannotWriteThroughItsOlderDecisions() {
    ActionId id = remarks(1).getFirst();
    test.revoke("pricer");
    test.revoke("helper", test.now(), test.now().plusSeconds(3600));

    DecisionOrder order =
        DecisionOrder.of("replace", "sly", List.of(id.toString()))
            .withInput(json("{\"fields\":{\"note\":\"x\"}}"));
    assertThatThrownBy(() -> Teashop.inspect(test, Viewer.agent(Caller.of("helper"))).decide(order))
        .hasMessageContaining("revoked");
    assertThat(test.decisions()).hasSize(1);
  }

  @Test
  void aReplacementThatCouldNotRunIsRefusedBeforeItIsRecorded() {
    remarks(1);
    test.revoke("pricer");
    Map.of(
            "{\"fields\":{\"note\":7}}", "has the type text",
            "{\"fields\":{\"nope\":7}}", "has no field nope",
            "{\"key\":\"other\"}", "Only an edit's")
        .forEach(
            (patch, cause) ->
                assertThatThrownBy(
                        () ->
                            inspector.decide(
                                DecisionOrder.ofGroup("replace", "try", NOTES)
                                    .withInput(json(patch))))
                    .hasMessageContaining(cause));
    assertThatThrownBy(() -> inspector.decide(DecisionOrder.ofGroup("send", "try", NOTES)))
        .hasMessageContaining("[keep, undo, replace]");
    assertThat(test.decisions()).hasSize(1);
  }

  @Test
  void aGroupLargerThanOneQueryIsCountedAndDecidedWhole() {
    Teashop.spoil(test, 1);
    test.settleAfterEachWrite(false);
    IntStream.range(0, 1000).forEach(_ -> Teashop.remark(test, "sam", 0));
    test.revoke("pricer");

    DecisionGroup group = inspector.decisionGroups(DecisionFilter.OPEN).getFirst();
    assertThat(group.count()).isEqualTo(1000);
    DecisionOrder order =
        DecisionOrder.ofGroup("replace", "fix", NOTES)
            .withInput(json("{\"fields\":{\"note\":null}}"))
            .asSeen(group.seen());
    assertThat(decide(inspector, order).count()).isEqualTo(1000);
    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void aRepeatedOrderSaysThatItHadBeenSavedAndAnotherThatNothingIsOpen() {
    Teashop.spoil(test, 1);
    Teashop.remark(test, "clerk", 0);
    test.as("clerk").call(Teashop.REVIEW, new Teashop.Review("ann", 5000));
    test.revoke("pricer");
    List<DecisionGroup> groups = inspector.decisionGroups(DecisionFilter.OPEN);
    assertThat(groups).extracting(DecisionGroup::outside).containsExactlyInAnyOrder(true, false);

    for (DecisionGroup group : groups) {
      var order =
          DecisionOrder.ofGroup(group.outside() ? "leave" : "keep", "r", group.id())
              .asSeen(group.seen());
      Decided first = inspector.decide(order.withKey("once"));
      test.finish(test.repairs().getLast());

      assertThat(first.repeated()).isFalse();
      assertThat(inspector.decide(order.withKey("once")))
          .isEqualTo(new Decided(0, first.repair(), 0, true));
      assertThatThrownBy(() -> inspector.decide(order.withKey("again")))
          .hasMessageContaining("decided nothing");
    }
  }

  @Test
  void anOutsideEffectWithNoCompensationIsResolvedByAPerson() {
    Teashop.spoil(test, 1);
    test.as("clerk").call(Teashop.REVIEW, new Teashop.Review("ann", 5000));
    long repair = test.revoke("pricer").id();

    DecisionGroup group = inspector.decisionGroups(DecisionFilter.OPEN).getFirst();
    assertThat(group.id()).isEqualTo("no-compensation:books:warning");
    assertThat(requireNonNull(requireNonNull(group.example()).effect()).sent())
        .hasToString("{\"amount\":5000}");
    assertThat(
            inspector
                .decide(
                    DecisionOrder.ofGroup("happened", "phoned her", group.id())
                        .asSeen(group.seen()))
                .count())
        .isEqualTo(1);

    assertThat(inspector.decisionGroups(DecisionFilter.OPEN)).isEmpty();
    var warnings = new EffectFilter(null, "warning", null, null, false);
    assertThat(inPages(5, paging -> inspector.outside(repair, warnings, paging)))
        .extracting(OutsideEffect::status, OutsideEffect::note)
        .containsExactly(tuple(Status.COMPENSATED, "olga said happened: phoned her"));
  }
}
