package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits on what one action reads, replaces and saves, as the engine and the oracle see it. */
final class ReplacedValuesTest {
  private static final int FIT = Limits.REPLACED_BYTES / Limits.VALUE_CHARS;
  private static final int PAGES = FIT + 10;
  private static final String BOOK = "book";

  enum Way {
    DELETE,
    INSERT,
    SET,
    CLEAR,
    STAMP,
    REPRINT
  }

  enum Reading {
    OWN,
    LOOKED_UP,
    DEAF_TO_ERRORS
  }

  record Proof(String id, Reading reading) {}

  record Purge(String id, Way way) {}

  record Fill(String id, long number, String letter) {}

  private final Table page = Table.of("press", "page");
  private final Field<String> text = page.text("text");
  private final Field<Long> doomed = page.integer("doomed");
  private final Field<Long> stamps = page.counter("stamps");
  private final Endpoint<Purge> purge = new Endpoint<>("press", "purge", Purge.class, "id");
  private final Endpoint<Purge> stamp = new Endpoint<>("press", "stamp", Purge.class, "id");
  private final Endpoint<Purge> order = new Endpoint<>("press", "order", Purge.class, "id");
  private final Endpoint<Purge> orderOne = new Endpoint<>("press", "orderOne", Purge.class, "id");
  private final Endpoint<Fill> fill = new Endpoint<>("press", "fill", Fill.class, "id");
  private final Endpoint<Proof> proof = new Endpoint<>("press", "proof", Proof.class, "id");
  private final Catalog catalog =
      new Catalog()
          .add(
              Service.named("press")
                  .tables(page)
                  .handler(Handler.of(fill, 1, this::fill))
                  .handler(Handler.of(purge, 1, this::purge))
                  .handler(Handler.of(stamp, 1, this::stamp))
                  .handler(Handler.of(order, 1, this::order))
                  .handler(
                      Handler.of(orderOne, 1, (context, in) -> context.call("purge", purge, in)))
                  .handler(Handler.of(proof, 1, this::proof))
                  .build(),
              1);
  private boolean turnIsFree = true;
  private long purges;
  private int lastPage;
  private final TestCluster unpick =
      TestCluster.of(catalog, Settings.defaults("test").withLargeTurn(() -> turnIsFree));
  private final Actor ann = unpick.as("ann");

  private void fill(Context context, Fill in) {
    if (context.row(page, in.id() + "/ban").exists()) {
      return;
    }
    context
        .row(page, in.id() + "/" + in.number())
        .set(text, in.letter().repeat(Limits.VALUE_CHARS));
  }

  private void order(Context context, Purge in) {
    context.call("purge", purge, in);
    context.call("stamp", stamp, in);
  }

  private void stamp(Context context, Purge in) {
    for (int number = 0; number < PAGES; number++) {
      context.row(page, in.id() + "/" + number).add(stamps, 1);
    }
  }

  private void purge(Context context, Purge in) {
    purges++;
    long pages = context.row(page, in.id()).get(doomed);
    for (int number = 0; number < pages; number++) {
      Row row = context.row(page, in.id() + "/" + number);
      lastPage = number;
      switch (in.way()) {
        case DELETE -> row.delete();
        case INSERT -> row.insert();
        case SET -> row.set(text, "once").set(text, "twice");
        case CLEAR -> row.clear(text);
        case STAMP -> row.add(stamps, 1);
        case REPRINT -> row.set(text, row.get(text));
      }
    }
  }

  /** Stamps the book once for each page that it could read. */
  private void proof(Context context, Proof in) {
    Row book = context.row(page, in.id());
    long pages = book.get(doomed);
    long read = 0;
    for (; read < pages; read++) {
      String key = in.id() + "/" + read;
      try {
        (in.reading() == Reading.LOOKED_UP ? context.lookUp(page, key) : context.row(page, key))
            .find(text);
      } catch (IllegalStateException e) {
        if (in.reading() != Reading.DEAF_TO_ERRORS) {
          throw e;
        }
      }
    }
    book.add(stamps, read);
  }

  private void print(String author, String letter, int pages) {
    ann.insert(page, BOOK, Map.of("doomed", pages));
    for (int number = 0; number < PAGES; number++) {
      ann.insert(page, BOOK + "/" + number, Map.of());
      unpick.as(author).call(fill, new Fill(BOOK, number, letter));
    }
  }

  private long fullPages() {
    return IntStream.range(0, PAGES)
        .mapToObj(number -> unpick.get(text, BOOK + "/" + number))
        .filter(value -> value != null && value.length() == Limits.VALUE_CHARS)
        .count();
  }

  @AfterEach
  void theOracleAgrees() {
    Report report =
        Oracle.of(catalog, List.of(unpick.cluster().group(1).store()), unpick.repairs())
            .thoroughly()
            .check();
    assertThat(report.isClean()).as("%s", report).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "INSERT", "SET", "CLEAR"})
  void aRequestWithOneValueTooManyFailsAndSavesNothing(Way way) {
    print("ann", "a", FIT + 1);

    assertThatThrownBy(() -> ann.call(purge, new Purge(BOOK, way)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("overwrite or delete", Limits.REPLACED_BYTES + " bytes");
    assertThat(fullPages()).isEqualTo(PAGES);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "INSERT", "SET", "CLEAR"})
  void theLimitItselfIsAllowedAndCanBeUndone(Way way) {
    print("ann", "a", FIT);

    unpick.as("bot").call(purge, new Purge(BOOK, way));
    assertThat(fullPages()).isEqualTo(PAGES - FIT);

    unpick.revoke("bot");
    assertThat(fullPages()).isEqualTo(PAGES);
  }

  @ParameterizedTest
  @EnumSource
  void anActionMayReadUpToTheLimitAndNoMore(Reading reading) {
    print("ann", "a", FIT);
    ann.call(proof, new Proof(BOOK, reading));
    ann.set(doomed, BOOK, (long) PAGES);

    assertThatThrownBy(() -> ann.call(proof, new Proof(BOOK, reading)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(Limits.READ_BYTES + " bytes of values read");
    assertThat(unpick.get(stamps, BOOK)).isEqualTo(FIT);
  }

  @Test
  void aReplayThatWouldReadTooMuchAwaitsADecision() {
    print("ann", "a", PAGES);
    unpick.as("bot").set(doomed, BOOK, 20L);
    ann.call(proof, new Proof(BOOK, Reading.OWN));

    unpick.revoke("bot");

    assertAskedWith("bytes of values read");
  }

  @Test
  void aDecisionDoesNotHoldAllThatItsActionWouldNowRead() {
    print("ann", "a", PAGES);
    for (int number = 0; number < PAGES; number++) {
      unpick.as("bot").set(text, BOOK + "/" + number, "");
    }
    ActionId proofread = ann.call(proof, new Proof(BOOK, Reading.OWN)).action();

    unpick.revoke("bot");

    assertThat(unpick.decisions()).extracting(Decision::action).containsExactly(proofread);
    assertThat(unpick.revised().get(proofread).current().loadedChars())
        .isLessThan((FIT + 7L) * Limits.VALUE_CHARS);
    unpick.decide(unpick.decisions().getFirst().keep());
    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(stamps, BOOK)).isEqualTo(PAGES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void textsThatOnlyAReplayWroteCountToo(boolean inAnEarlierRepair) {
    int pages = 22;
    ann.insert(page, BOOK, Map.of("doomed", pages));
    unpick.as("censor").insert(page, BOOK + "/ban", Map.of());
    for (int number = 0; number < pages; number++) {
      ann.insert(page, BOOK + "/" + number, Map.of());
      ann.call(fill, new Fill(BOOK, number, "汉"));
    }
    unpick.as("bot").set(doomed, BOOK, 2L);
    ann.call(purge, new Purge(BOOK, Way.STAMP));

    if (inAnEarlierRepair) {
      unpick.revoke("censor");
      unpick.cluster().groups().forEach(Group::restart);
      unpick.revoke("bot");
    } else {
      unpick.revoke("censor", "bot");
    }

    assertAskedWith("may hold at most " + Limits.ROW_BYTES + " bytes");
  }

  @Test
  void aReplayThatWouldSaveTooManyLargeRowsAwaitsADecision() {
    print("ann", "汉", 22);
    unpick.as("bot").set(doomed, BOOK, 2L);
    ann.call(purge, new Purge(BOOK, Way.STAMP));

    unpick.revoke("bot");

    assertAskedWith("may hold at most " + Limits.ROW_BYTES + " bytes");
    assertThat(unpick.get(stamps, BOOK + "/2")).isZero();
  }

  @Test
  void aReplayThatJustFitsItsRowsIsReExecuted() {
    print("ann", "汉", 21);
    unpick.as("bot").set(doomed, BOOK, 2L);
    ann.call(purge, new Purge(BOOK, Way.STAMP));

    unpick.revoke("bot");

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(stamps, BOOK + "/20")).isEqualTo(1);
  }

  /** It keeps each limit of its own, but would save its pages four times over. */
  @Test
  void aReplayTooLargeForTheHeapAwaitsADecision() {
    print("ann", "汉", 8);
    unpick.as("bot").set(doomed, BOOK, 2L);
    ann.call(purge, new Purge(BOOK, Way.REPRINT));

    unpick.revoke("bot");

    assertAskedWith("this node's memory allows");
  }

  @Test
  void whileItsNodeSavesAnotherALargeRequestIsRefusedAndALargeCallWaits() {
    print("ann", "汉", 2);
    turnIsFree = false;

    assertThatThrownBy(() -> ann.call(purge, new Purge(BOOK, Way.REPRINT)))
        .hasMessageContaining("OVERLOADED");
    ann.set(doomed, BOOK, 17L);
    unpick.settleAfterEachWrite(false);
    ann.call(orderOne, new Purge(BOOK, Way.STAMP));
    unpick.cluster().timeline().runFor(Duration.ofMillis(50));
    assertThat(unpick.get(stamps, BOOK + "/0")).isZero();
    long attempts = purges;
    unpick.cluster().timeline().runFor(Duration.ofMillis(500));
    assertThat(purges).as("runs without a turn").isEqualTo(attempts);

    turnIsFree = true;
    unpick.settle();
    assertThat(unpick.get(stamps, BOOK + "/0")).isEqualTo(1);
  }

  @Test
  void withoutTheTurnARunEndsAsSoonAsItIsLarge() {
    print("ann", "汉", 12);
    ann.set(doomed, BOOK, 12L);
    turnIsFree = false;

    assertThatThrownBy(() -> ann.call(purge, new Purge(BOOK, Way.REPRINT)))
        .hasMessageContaining("OVERLOADED");

    assertThat(lastPage * 3L * Limits.VALUE_CHARS).isLessThan(QuotaMeter.LIMIT);
  }

  private void assertAskedWith(String detail) {
    assertThat(unpick.decisions())
        .singleElement()
        .extracting(Decision::doubt)
        .satisfies(doubt -> assertThat(doubt.cause()).isEqualTo(Doubt.Cause.NOW_THROWS))
        .satisfies(doubt -> assertThat(doubt.detail()).contains(detail));
  }

  @Test
  void chineseCountsThreeBytesACharacter() {
    print("ann", "汉", FIT / 3 + 1);

    assertThatThrownBy(() -> ann.call(purge, new Purge(BOOK, Way.DELETE)))
        .isInstanceOf(RefusedException.class);

    ann.set(doomed, BOOK, FIT / 3L);
    ann.call(purge, new Purge(BOOK, Way.DELETE));
    assertThat(fullPages()).isEqualTo(PAGES - FIT / 3);
  }

  @Test
  void aCallFailsAndItsLaneGoesOn() {
    print("ann", "a", PAGES);

    ann.call(order, new Purge(BOOK, Way.DELETE));

    assertThat(fullPages()).isEqualTo(PAGES);
    assertThat(unpick.get(stamps, BOOK + "/0")).isEqualTo(1);
  }

  @Test
  void aFailedCallStandsWhenOnlyValuesThatItDidNotReadAreRepaired() {
    print("bot", "a", PAGES);
    ann.call(order, new Purge(BOOK, Way.DELETE));
    Decision failed = unpick.decisions().getFirst();
    assertThat(failed.doubt().cause()).isEqualTo(Doubt.Cause.CALL_FAILED);

    unpick.revoke("bot");

    assertThat(fullPages()).isZero();
    assertThat(unpick.exists(page, BOOK + "/0")).isTrue();
    assertThat(unpick.decisions()).containsExactly(failed);
    assertThat(unpick.revised()).doesNotContainKey(failed.action());
  }

  @Test
  void aFailedCallThatIsReplayedFailsAgain() {
    print("ann", "a", PAGES);
    unpick.as("bot").set(doomed, BOOK, PAGES - 1L);
    ann.call(order, new Purge(BOOK, Way.CLEAR));

    unpick.revoke("bot");

    assertThat(fullPages()).isEqualTo(PAGES);
    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().cause())
        .containsExactly(Doubt.Cause.CALL_FAILED);
  }

  @Test
  void aFailedCallSucceedsInAReplayThatFits() {
    print("ann", "a", 2);
    unpick.as("bot").set(doomed, BOOK, (long) PAGES);
    ann.call(order, new Purge(BOOK, Way.CLEAR));
    assertThat(fullPages()).isEqualTo(PAGES);

    unpick.revoke("bot");

    assertThat(fullPages()).isEqualTo(PAGES - 2);
  }

  @Test
  void aReplayThatWouldReplaceTooMuchAwaitsADecision() {
    print("ann", "a", PAGES);
    unpick.as("bot").set(doomed, BOOK, 20L);
    ann.call(purge, new Purge(BOOK, Way.DELETE));

    unpick.revoke("bot");

    assertThat(fullPages()).isEqualTo(PAGES - 20);
    assertAskedWith("overwrite or delete");

    unpick.decide(unpick.decisions().getFirst().undo());
    assertThat(fullPages()).isEqualTo(PAGES);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReplayGetsThroughThousandsOfValuesThatAreSlowToFind() {
    ann.insert(page, BOOK, Map.of("doomed", 4500));
    Actor bot = unpick.as("bot");
    for (int round = 0; round < 5; round++) {
      bot.call(purge, new Purge(BOOK, Way.INSERT));
    }
    bot.set(doomed, BOOK, 1L);
    ann.call(purge, new Purge(BOOK, Way.INSERT));

    unpick.apply(unpick.plan("bot"));

    assertThat(unpick.exists(page, BOOK + "/4499")).isTrue();
  }

  @Test
  void aReplayCountsTheRepairedValues() {
    print("bot", "a", PAGES);
    unpick.as("bot").set(doomed, BOOK, (long) FIT);
    ann.call(purge, new Purge(BOOK, Way.DELETE));

    unpick.revoke("bot");

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.exists(page, BOOK + "/" + (PAGES - 1))).isFalse();
  }
}
