package dev.unpick.lab.protocol;

import static dev.unpick.lab.protocol.ThreeDepots.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.exec.StatefulHandlerCheck;
import dev.unpick.core.exec.Watched;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that is rejected on wrong values waits unless no repair could change the answer. */
final class RetrialTest {
  record Purchase(String player, String item, long cost, long rank) {}

  private static final int BAG = 2;
  private static final Table PLAYER = Table.of("shop", "player");
  private static final Field<Long> RANK = PLAYER.integer("rank");
  private static final Field<Long> COINS = PLAYER.counter("coins");
  private static final Table ITEM = Table.scannable("shop", "item");
  private static final Field<Long> CHARGE = ITEM.integer("charge");
  private static final Endpoint<Purchase> USE =
      new Endpoint<>("shop", "use", Purchase.class, "player");
  private static final Endpoint<Purchase> BUY =
      new Endpoint<>("shop", "buy", Purchase.class, "player");
  private static final Endpoint<Purchase> METERED_BUY =
      new Endpoint<>("shop", "meteredBuy", Purchase.class, "player");
  private static final Endpoint<Purchase> BEG =
      new Endpoint<>("shop", "beg", Purchase.class, "player");
  private static final Endpoint<Purchase> PAY =
      new Endpoint<>("shop", "pay", Purchase.class, "player");
  private static final Endpoint<Purchase> ORDER =
      new Endpoint<>("away", "order", Purchase.class, "player");

  private final TestCluster unpick = TestCluster.of(catalog(), Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();
  private final Actor ann = unpick.as("ann");
  private final Actor bot = unpick.as("bot");
  private @Nullable RepairView repair;
  private String absent = "away";

  private static Catalog catalog() {
    var catalog = new Catalog();
    catalog.add(
        Service.named("shop")
            .tables(PLAYER, ITEM)
            .handler(Handler.of(BUY, 1, RetrialTest::buy))
            .handler(Handler.answering(METERED_BUY, 1, new Metered()))
            .handler(Handler.of(USE, 1, RetrialTest::use))
            .handler(Handler.of(BEG, 1, RetrialTest::beg))
            .handler(Handler.of(PAY, 1, (it, in) -> it.row(PLAYER, in.player).add(COINS, -in.cost)))
            .build(),
        1);
    catalog.add(
        Service.named("away")
            .tables(Table.of("away", "nothing"))
            .handler(Handler.of(ORDER, 1, (it, in) -> it.call("pay", PAY, in)))
            .build(),
        1);
    catalog.add(Service.named("idle").tables(Table.of("idle", "nothing")).build(), 1);
    return catalog;
  }

  private static void buy(Context context, Purchase in) {
    Row player = context.row(PLAYER, in.player);
    if (!player.atLeast(COINS, in.cost) || (in.rank > 0 && player.get(RANK) < in.rank)) {
      throw new Rejection("Out of your reach");
    }
    Row item = context.row(ITEM, in.player + "/" + in.item);
    if (item.exists() || context.scan(ITEM, in.player + "/", BAG).size() == BAG) {
      throw new Rejection("You have that already, or your bag is full");
    }
    item.insert();
    player.add(COINS, -in.cost);
  }

  /** Like the code of a jar with a static counter, which is run twice to see if it keeps reads. */
  private static final class Metered implements Handler.Body<Purchase>, Watched {
    private final StatefulHandlerCheck bar = new StatefulHandlerCheck();

    @Override
    public @Nullable Object run(Context context, Purchase in) {
      buy(context, in);
      return null;
    }

    @Override
    public void pause() {}

    @Override
    public void resume() {}

    @Override
    public boolean mayKeepState() {
      return true;
    }

    @Override
    public StatefulHandlerCheck bar() {
      return bar;
    }
  }

  private static void use(Context context, Purchase in) {
    if (context.row(ITEM, in.player + "/" + in.item).find(CHARGE).isEmpty()) {
      throw new Rejection("You have none that is charged");
    }
  }

  private static void beg(Context context, Purchase in) {
    if (context.row(PLAYER, in.player).atLeast(COINS, in.cost)) {
      throw new Rejection("You have enough");
    }
  }

  private static Purchase purchase(String item, long cost, long rank) {
    return new Purchase("p", item, cost, rank);
  }

  @BeforeEach
  void signUp() {
    ann.insert(PLAYER, "p", Map.of("rank", 5, "coins", 100));
    ann.call(BUY, purchase("hat", 0, 0));
  }

  /** A partition that is down keeps every key from switching. */
  private void draftWithoutPublishing() {
    cluster.partitionOf(absent, "p").stop(0);
    unpick.settleAfterEachWrite(false);
    repair = unpick.startRevoking("bot");
    cluster.timeline().runFor(Duration.ofMillis(200));
  }

  private void assertAnswer(Problem problem, Purchase purchase) {
    assertRefused(problem, () -> ann.call(BUY, purchase));
    cluster.timeline().runFor(Duration.ofMillis(20));
  }

  /** Once the repair has ended, the same request is judged on the right values. */
  private void finish() {
    cluster.partitionOf(absent, "p").start();
    unpick.finish(Objects.requireNonNull(repair));
  }

  @Test
  void aBalanceThatAnAbsentCallerMayChangeAgainRejectsNothing() {
    bot.call(BUY, purchase("junk", 10, 0));
    bot.call(ORDER, purchase("more junk", 90, 0));
    draftWithoutPublishing();

    assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 50, 0));

    finish();
    ann.call(BUY, purchase("cape", 50, 0));
    assertThat(unpick.get(COINS, "p")).isEqualTo(50);
  }

  @Test
  void norDoesOneThatOnlyAnAbsentCallerHasSpoilt() {
    bot.call(ORDER, purchase("junk", 100, 0));
    draftWithoutPublishing();

    KnownBug.stillBreaks(() -> assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 50, 0)));

    finish();
    assertThat(unpick.get(COINS, "p")).isEqualTo(100);
  }

  /** If all code may call anything, nothing is published in an outage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butItDoesWaitOnceThatCallerIsKnownToBeAbsent(boolean allHaveHandlers) {
    if (allHaveHandlers) {
      var rest = new Endpoint<>("idle", "rest", Purchase.class, "player");
      Service idle =
          Service.named("idle")
              .tables(Table.of("idle", "nothing"))
              .handler(Handler.of(rest, 1, (_, _) -> {}))
              .build();
      unpick.deploy(
          cluster.catalog().ofPartition(1).service(),
          cluster.catalog().ofPartition(2).service(),
          idle);
    }
    ann.insert(PLAYER, "poor", Map.of("coins", 0));
    bot.call(ORDER, purchase("junk", 100, 0));
    draftWithoutPublishing();
    cluster.timeline().runFor(Duration.ofSeconds(2));

    assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 50, 0));
    assertAnswer(Problem.REJECTED, new Purchase("poor", "cape", 50, 0));

    finish();
    ann.call(BUY, purchase("cape", 50, 0));
  }

  @Test
  void norDoesAGuardThatHoldsOnTheLiveValueAndOnTheDraft() {
    bot.call(BUY, purchase("junk", -10, 0));
    bot.call(ORDER, purchase("more junk", -90, 0));
    draftWithoutPublishing();

    assertRefused(Problem.UNDER_REPAIR, () -> ann.call(BEG, purchase("", 150, 0)));

    finish();
    ann.call(BEG, purchase("", 150, 0));
  }

  @Test
  void aRequestThatReadsAWrongFieldIsJudgedOnceThatHasSwitched() {
    bot.set(RANK, "p", 1L);
    draftWithoutPublishing();

    assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 0, 5));
    assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 0, 6));

    finish();
    assertAnswer(Problem.REJECTED, purchase("cape", 0, 6));
    ann.call(BUY, purchase("cape", 0, 5));
  }

  @Test
  void soIsOneThatScansWrongRows() {
    bot.call(BUY, purchase("junk", 0, 0));
    draftWithoutPublishing();

    assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 0, 0));

    finish();
    ann.call(BUY, purchase("cape", 0, 0));
  }

  /** The absent service has no handler, so it can change no draft. */
  @Test
  void aBagThatIsFullWithoutTheAgentsRowStaysFull() {
    absent = "idle";
    ann.call(BUY, purchase("sword", 0, 0));
    bot.insert(ITEM, "p/axe", Map.of());
    draftWithoutPublishing();

    KnownBug.stillBreaks(() -> assertAnswer(Problem.REJECTED, purchase("cape", 0, 0)));

    finish();
    assertAnswer(Problem.REJECTED, purchase("cape", 0, 0));
  }

  @Test
  void aRankThatIsTooLowWithoutTheAgentsEditIsRejectedAtOnce() {
    absent = "idle";
    bot.set(RANK, "p", 1L);
    draftWithoutPublishing();

    assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 0, 5));
    KnownBug.stillBreaks(() -> assertAnswer(Problem.REJECTED, purchase("cape", 0, 6)));

    finish();
    assertAnswer(Problem.REJECTED, purchase("cape", 0, 6));
  }

  @Test
  void aRequestThatFailsWhetherOrNotAWrongRowExistsIsRejectedAtOnce() {
    bot.delete(ITEM, "p/hat");
    bot.insert(ITEM, "p/axe", Map.of());
    draftWithoutPublishing();

    assertRefused(Problem.REJECTED, () -> ann.call(USE, purchase("hat", 0, 0)));
    assertRefused(Problem.REJECTED, () -> ann.call(USE, purchase("axe", 0, 0)));
  }

  @Test
  void butNotIfTheRowComesBackWithWhatItNeeds() {
    ann.set(CHARGE, "p/hat", 1L);
    bot.delete(ITEM, "p/hat");
    draftWithoutPublishing();

    assertRefused(Problem.UNDER_REPAIR, () -> ann.call(USE, purchase("hat", 0, 0)));

    finish();
    ann.call(USE, purchase("hat", 0, 0));
  }

  @Test
  void norIfItFailsOnlyOnOneAnswerAboutTheRow() {
    bot.insert(PLAYER, "q", Map.of());
    draftWithoutPublishing();

    assertRefused(Problem.UNDER_REPAIR, () -> ann.insert(PLAYER, "q", Map.of()));

    finish();
    ann.insert(PLAYER, "q", Map.of());
  }

  @Test
  void aRequestThatFailsWhateverAWrongCounterHoldsIsRejectedAtOnce() {
    bot.call(BUY, purchase("junk", 30, 0));
    draftWithoutPublishing();

    assertAnswer(Problem.REJECTED, purchase("hat", 70, 0));
    assertAnswer(Problem.REJECTED, purchase("hat", 101, 0));
    assertAnswer(Problem.REJECTED, purchase("cape", 0, 6));
    assertAnswer(Problem.UNDER_REPAIR, purchase("cape", 101, 0));
  }

  /** N6303. */
  @Test
  void aHandlerIsNotTakenForACacheBecauseOfTheAnswersThatAreTried() {
    bot.call(BUY, purchase("junk", 30, 0));
    draftWithoutPublishing();

    assertRefused(Problem.REJECTED, () -> ann.call(METERED_BUY, purchase("hat", 70, 0)));
    assertRefused(Problem.UNDER_REPAIR, () -> ann.call(METERED_BUY, purchase("cape", 80, 0)));

    finish();
    ann.call(METERED_BUY, purchase("cape", 80, 0));
  }
}
