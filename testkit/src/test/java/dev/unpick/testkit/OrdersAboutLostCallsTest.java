package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Question;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A resume or a restore loses a call that an order was about, and the call runs again. */
final class OrdersAboutLostCallsTest {
  /** A parcel goes through the depots that its route names, by one call for each. */
  record Parcel(String key, String item, String route) {}

  private static final List<String> DEPOTS = List.of("a", "b", "c");

  private final Catalog catalog = new Catalog();
  private TestCluster unpick;
  private Group a;
  private Group b;
  private Group c;

  private static Endpoint<Parcel> pass(String depot) {
    return new Endpoint<>(depot, "pass", Parcel.class, "key");
  }

  private final List<Table> books = DEPOTS.stream().map(name -> Table.of(name, "books")).toList();
  private final List<Field<String>> items = books.stream().map(it -> it.text("items")).toList();

  private void pass(int depot, Context context, Parcel parcel) {
    var row = context.row(books.get(depot), parcel.key);
    String before = row.exists() ? row.get(items.get(depot)) : "";
    (row.exists() ? row : row.insert()).set(items.get(depot), before + parcel.item);
    if (!parcel.route.isEmpty()) {
      var rest = new Parcel(parcel.key, parcel.item, parcel.route.substring(1));
      context.call("on", pass(parcel.route.substring(0, 1)), rest);
    }
  }

  @BeforeEach
  void start() {
    for (String name : DEPOTS) {
      int depot = DEPOTS.indexOf(name);
      var handler = Handler.of(pass(name), 1, (context, parcel) -> pass(depot, context, parcel));
      catalog.add(Service.named(name).tables(books.get(depot)).handler(handler).build(), 1);
    }
    unpick = TestCluster.of(catalog, Settings.defaults("test"));
    a = unpick.cluster().group(1);
    b = unpick.cluster().group(2);
    c = unpick.cluster().group(3);
    send("-", "bc");
  }

  @Test
  void onlyThatCallIsAskedAbout_andTheOrderCanBeGivenAgain() {
    Group.Point point = b.point();
    send("x", "b");
    send("y", "b");
    ActionId lost = last(b);
    send("z", "b");
    unpick.decide(Ruling.Verdict.cancel(lost));

    resume(b, point);

    Decision question = theQuestion();
    assertThat(question.detail()).contains("this call when it was " + lost);
    unpick.decide(new Ruling.Verdict(ActionId.parse(question.id()), Ruling.Choice.UNDO, "", 0));
    assertThat(booked("b")).isEqualTo("-xz");
    assertThat(questions()).isEmpty();
  }

  @Test
  void soIsOneThatHadLedToIt() {
    Group.Point point = b.point();
    send("x", "bc");
    ActionId amended = last(c);
    unpick.decide(Ruling.Verdict.amend(amended, "{\"item\":\"y\"}"));

    resume(b, point);

    assertThat(booked("c")).isEqualTo("-x");
    assertThat(theQuestion().id()).isEqualTo(last(b).toString());
    assertThat(theQuestion().detail()).contains(amended + ", which this call had led to");
  }

  @Test
  void aCallThatSurvivesIsUndoneAgain_unasked() {
    send("x", "bc");
    Group.Point point = b.point();
    unpick.decide(Ruling.Verdict.cancel(last(b)));

    resume(b, point);

    assertThat(questions()).isEmpty();
    assertThat(Stream.of("b", "c").map(this::booked)).containsOnly("-");
  }

  @Test
  void anAnswerHoldsThroughAnotherRedo() {
    Group.Point before = c.point();
    Group.Point point = b.point();
    send("x", "b");
    unpick.decide(Ruling.Verdict.cancel(last(b)));
    resume(b, point);
    unpick.decide(Ruling.Verdict.amend(last(b), "{\"item\":\"y\"}"));

    resume(c, before);

    assertThat(questions()).isEmpty();
    assertThat(booked("b")).isEqualTo("-y");
  }

  @Test
  void alsoIfItsCallerHasLostTheRepairToo() {
    Group.Point callee = b.point();
    send("x", "b");
    Group.Point caller = a.point();
    ActionId lost = last(b);
    unpick.decide(Ruling.Verdict.cancel(lost));

    a.goBackTo(caller);
    resume(b, callee);
    a.start();

    unpick.advance(Duration.ofSeconds(2));
    assertThat(booked("a")).isEqualTo("-x");
    assertMissed(lost);
  }

  @Test
  void alsoIfTheLostCallerIsFarAboveIt() {
    Group.Point point = b.point();
    send("x", "b" + "c".repeat(70));
    ActionId amended = last(c);
    unpick.decide(Ruling.Verdict.amend(amended, "{\"item\":\"y\"}"));

    resume(b, point);

    assertMissed(amended);
  }

  private void assertMissed(ActionId lost) {
    assertThat(unpick.questions())
        .filteredOn(
            question -> question.kind() == Question.Kind.MISSED_ORDER && question.holdsEffects())
        .flatExtracting(unpick::listed)
        .extracting(QuestionItem::action)
        .containsExactly(lost);
  }

  private void send(String item, String route) {
    unpick.as("ann").call(pass("a"), new Parcel("k", item, route));
    unpick.settle();
  }

  private String booked(String depot) {
    return Objects.requireNonNull(unpick.get(items.get(DEPOTS.indexOf(depot)), "k"));
  }

  private static ActionId last(Group group) {
    return new ActionId(
        group.number(), new Archive(group.store()).actions(0, 100).getLast().position());
  }

  private void resume(Group group, Group.Point point) {
    group.goBackTo(point);
    group.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
  }

  private Decision theQuestion() {
    List<Decision> open = questions();
    assertThat(open).extracting(Decision::group).singleElement().asString().startsWith("run-lost");
    return open.getFirst();
  }

  private List<Decision> questions() {
    unpick.advance(Duration.ofSeconds(2));
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    return Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging));
  }
}
