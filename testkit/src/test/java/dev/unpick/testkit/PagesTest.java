package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.Sheet;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.webhook.WebhookEndpoint;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Partitions keep copies of the coordinator's books, and give them back after its resume. */
final class PagesTest {
  private static final Table NOTES = Table.of("shop", "notes");
  private static final long DAY = TimeUnit.DAYS.toMicros(1);

  static {
    var _ = NOTES.text("text");
  }

  private static final class Shop {
    final TestCluster unpick;
    final MemoryCluster cluster;
    final Group coordinator;

    Shop(int partitions) {
      var catalog = new Catalog().add(Service.named("shop").tables(NOTES).build(), partitions);
      unpick = TestCluster.of(catalog, Settings.defaults("test"));
      cluster = unpick.cluster();
      coordinator = cluster.coordinator();
      cluster.setConditions(
          new Conditions() {
            @Override
            public long tickDelay(int group) {
              return group == Catalog.COORDINATOR ? 10_000 : 100_000;
            }
          });
    }

    void run(long millis) {
      cluster.timeline().runFor(Duration.ofMillis(millis));
    }

    /** Returns where its answer will be. */
    List<Reply> submitRevocation(String principal) {
      var replies = new ArrayList<Reply>();
      var all = List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE));
      coordinator.submit(new Control.Revoke(unpick.author(), all, false, Map.of()), replies::add);
      return replies;
    }

    long countRefusing(String principal) {
      var replies = new ArrayList<Reply>();
      var question = new Command.Vouch(Caller.of(principal));
      cluster.partitions().forEach(it -> it.submit(question, replies::add));
      run(5);
      return replies.stream()
          .filter(it -> it instanceof Reply.Refused no && no.problem() == Problem.REVOKED)
          .count();
    }

    void resumeFrom(Group.Point point) {
      coordinator.resumeFrom(point);
      cluster.groups().forEach(Group::start);
      run(1500);
    }

    List<String> commands() {
      return unpick.repairs().stream().map(it -> it.orders().getFirst().command()).toList();
    }

    List<String> notes() {
      return unpick.questions().stream()
          .flatMap(it -> unpick.listed(it).stream())
          .map(QuestionItem::note)
          .toList();
    }

    void assertIsWhole() {
      assertThat(notes()).anyMatch(it -> it.contains("has got its orders back"));
    }
  }

  @Test
  void nobodyButItsKeepersHearsOfAnOrderUntilTwoHaveIt() {
    var shop = new Shop(12);
    shop.run(1000);
    Network.Hold words = shop.cluster.network().hold((_, to) -> to == Catalog.COORDINATOR);

    List<Reply> replies = shop.submitRevocation("bot");
    shop.run(50);

    assertThat(replies).isEmpty();
    assertThat(shop.countRefusing("bot")).isEqualTo(3);
    words.release();
    shop.run(5);
    assertThat(replies).singleElement().isInstanceOf(Reply.Repairs.class);
    assertThat(shop.countRefusing("bot")).isEqualTo(12);
  }

  @Test
  void butItsAgentIsRefusedIfThatTakesLong_thoughEarlierDirectivesStillArrive() {
    var shop = new Shop(12);
    shop.run(1000);
    Network.Hold first = shop.cluster.network().hold((_, to) -> to == Catalog.COORDINATOR);
    shop.submitRevocation("elf");
    shop.run(20);
    shop.cluster.partitions().forEach(it -> it.holdCommits(true));
    List<Reply> replies = shop.submitRevocation("bot");
    shop.run(150);
    first.release();
    Network.Hold second = shop.cluster.network().hold((_, to) -> to == Catalog.COORDINATOR);
    shop.cluster.partitions().forEach(it -> it.holdCommits(false));
    shop.run(20);

    assertThat(shop.countRefusing("bot")).isEqualTo(12);
    second.release();
    shop.run(1000);
    shop.unpick.discard(((Reply.Repairs) replies.getFirst()).repairs().getFirst());
    shop.unpick.unblock("bot");
    assertThat(shop.countRefusing("bot")).isZero();
  }

  @Test
  void anOrderIsNotConfirmedWhilePartitionsSpeakButTakeNoPage() {
    var shop = new Shop(2);
    shop.run(1000);
    shop.cluster.network().hold((from, _) -> from == Catalog.COORDINATOR);

    List<Reply> replies = shop.submitRevocation("bot");
    shop.run(6000);

    assertThat(replies).singleElement().asString().contains("UNAVAILABLE", "is saved");
  }

  @Test
  void anOrderThatNoPartitionWasUpForOutlastsAResume() {
    var shop = new Shop(2);
    shop.run(1000);
    Group.Point point = shop.coordinator.point();
    shop.cluster.partitions().forEach(it -> it.stop(0));
    shop.unpick.startRevoking("bot");
    shop.coordinator.stop(0);
    shop.run(100);

    shop.resumeFrom(point);

    assertThat(shop.notes()).anyMatch(it -> it.contains("if no partition was in touch"));
    KnownBug.stillBreaks(() -> assertThat(shop.countRefusing("bot")).isEqualTo(2));
  }

  @Test
  void anAgentIsBlockedPromptlyJustAfterMostNodesHaveDied_andAResumeGetsThatBack() {
    var shop = new Shop(2000);
    MemoryNodes nodes = shop.cluster.network().useNodes(20);
    shop.run(1500);
    Group.Point point = shop.coordinator.point();
    int spared =
        IntStream.range(0, 20)
            .filter(node -> nodes.ledBy(node).stream().noneMatch(PagesTest::keepsAny))
            .findFirst()
            .orElseThrow();
    IntStream.range(0, 20).filter(node -> node != spared).forEach(nodes::kill);

    List<Reply> replies = shop.submitRevocation("bot");
    shop.run(400);

    assertThat(replies).singleElement().isInstanceOf(Reply.Repairs.class);
    assertThat(shop.countRefusing("bot")).isEqualTo(100);
    long[] asks = {0};
    shop.cluster.network().setTap((_, _, message) -> asks[0] += countAsks(message));
    shop.resumeFrom(point);
    assertThat(shop.commands()).containsExactly("revoke", "lost");
    shop.assertIsWhole();
    assertThat(asks[0]).isBetween(2000L, 4000L);
  }

  private static boolean keepsAny(Group partition) {
    return !partition.store().scan(Spaces.KEPT_PAGES, new byte[0], null, 1).isEmpty();
  }

  private static long countAsks(byte[] message) {
    return Envelope.CODEC.decode(message).frames().stream()
        .filter(it -> it instanceof Frame.Books(BookMessage.Ask _))
        .count();
  }

  @Test
  void aLargePageTravelsInSheets_alsoIfOnlyTheNextLeaderSendsIt() {
    var shop = new Shop(4);
    var verdicts = new ArrayList<Ruling.Verdict>();
    for (int key = 0; key < 120; key++) {
      ActionId note = shop.unpick.as("ann").insert(NOTES, "k" + key, Map.of("text", "a")).action();
      verdicts.add(Ruling.Verdict.amend(note, "{\"text\":\"" + "x".repeat(50_000) + "\"}"));
    }
    Group.Point point = shop.coordinator.point();
    shop.cluster.partitions().forEach(it -> it.stop(0));
    RepairView plan =
        shop.unpick.order(new Control.Amend(shop.unpick.author(), null, verdicts, false));
    int[] largest = {0};
    shop.cluster
        .network()
        .setTap((_, _, message) -> largest[0] = Math.max(largest[0], bytesOfSheets(message)));
    shop.coordinator.restart();
    shop.cluster.partitions().forEach(Group::start);
    shop.run(2000);
    List<Ruling> rulings = shop.unpick.show(plan).rulings();

    shop.resumeFrom(point);

    shop.assertIsWhole();
    assertThat(shop.unpick.show(plan).rulings()).isEqualTo(rulings);
    assertThat(largest[0]).isBetween(BookMessage.ENOUGH_BYTES, 2 * BookMessage.ENOUGH_BYTES);
    assertThat(shop.coordinator.store().scan(Spaces.FETCHED_PAGES, new byte[0], null, 1)).isEmpty();
  }

  private static int bytesOfSheets(byte[] message) {
    int bytes = 0;
    for (Frame frame : Envelope.CODEC.decode(message).frames()) {
      List<Sheet> sheets =
          switch (frame) {
            case Frame.Books(BookMessage.Keep keep) -> keep.sheets();
            case Frame.Books(BookMessage.Found found) -> found.sheets();
            default -> List.of();
          };
      bytes += sheets.stream().mapToInt(it -> it.bytes().length).sum();
    }
    return bytes;
  }

  @Test
  void aLargeRecordComesBackFromItsChanges() {
    var shop = new Shop(300);
    shop.run(1000);
    var range = List.of(new Ruling.Revoke("bot", 1, Long.MAX_VALUE));
    RepairView plan = shop.unpick.order(new Control.Revoke(shop.unpick.author(), range, false));
    Group.Point point = shop.coordinator.point();
    shop.unpick.apply(plan);
    shop.run(1000);
    byte[] key = Keys.of(plan.id());
    byte[] record = requireNonNull(shop.coordinator.store().get(Spaces.REPAIRS, key));

    shop.resumeFrom(point);

    assertThat(record.length).isGreaterThan(5000);
    assertThat(shop.coordinator.store().get(Spaces.REPAIRS, key)).isEqualTo(record);
  }

  @Test
  void aPageThatArrivesAfterItsKeeperHasAnsweredIsRefused_withItsDirective() {
    var shop = new Shop(2);
    shop.run(1000);
    Group.Point point = shop.coordinator.point();
    Network.Hold late = shop.cluster.network().hold((from, _) -> from == Catalog.COORDINATOR);
    var lost = new ArrayList<Runnable>();
    shop.cluster
        .network()
        .setTap((from, to, it) -> lost.add(() -> shop.cluster.network().send(from, to, it)));
    shop.submitRevocation("bot");
    shop.run(20);
    shop.cluster.network().setTap((_, _, _) -> {});
    late.drop();
    shop.coordinator.resumeFrom(point);
    shop.coordinator.start();
    shop.run(3);

    lost.forEach(Runnable::run);
    shop.run(1500);

    shop.assertIsWhole();
    assertThat(shop.countRefusing("bot")).isZero();
  }

  @Test
  void whatAReplacedLeaderHadDoneAloneIsTakenBack_andItsSuccessorsOrdersReturn() {
    var shop = new Shop(2);
    shop.run(1000);
    Group.StrayLog stray = shop.coordinator.strand(Duration.ofSeconds(1));
    var all = List.of(new Ruling.Revoke("elf", 0, Long.MAX_VALUE));
    shop.coordinator.submitToDeposed(new Control.Revoke(shop.unpick.author(), all, false), _ -> {});
    shop.run(100);
    shop.submitRevocation("bot");
    shop.run(2000);

    shop.coordinator.resumeFrom(stray.point());
    stray.commitTheRest();
    shop.coordinator.start();
    shop.run(2000);

    assertThat(shop.countRefusing("bot")).isEqualTo(2);
    assertThat(shop.countRefusing("elf")).isZero();
    assertThat(shop.commands()).containsExactly("revoke", "lost");
    shop.assertIsWhole();
  }

  @Test
  void aWebhookThatWasRemovedStaysSo_andOneThatWasAddedIsAskedFor() {
    var shop = new Shop(2);
    shop.cluster.call(shop.coordinator, addition("removed"));
    shop.cluster.call(shop.coordinator, addition("kept"));
    Group.Point point = shop.coordinator.point();
    shop.cluster.call(
        shop.coordinator, new WebhookCommand.RemoveWebhook(shop.unpick.author(), "removed"));
    Command added = addition("added");
    shop.cluster.call(shop.coordinator, added);

    shop.coordinator.resumeFrom(point);
    shop.coordinator.start();
    while (shop.cluster.call(shop.coordinator, added) instanceof Reply.Refused refusal
        && refusal.problem() != Problem.CONFLICT) {
      assertThat(refusal.problem()).isEqualTo(Problem.UNAVAILABLE);
    }
    shop.run(1500);

    Reply listed = shop.cluster.call(shop.coordinator, new WebhookCommand.ListWebhooks());
    assertThat(((Reply.Subscriptions) listed).all())
        .map(it -> it.endpoint().name())
        .containsExactly("kept");
    assertThat(shop.notes()).anyMatch(it -> it.contains("lost the webhook added"));
    assertThat(shop.unpick.placesOf("whsec_")).singleElement().asString().startsWith("coordinator");
  }

  private static Command addition(String name) {
    var endpoint = new WebhookEndpoint(name, "unused", "unused", List.of(), "whsec_" + name);
    return new WebhookCommand.AddWebhook(new Control.Author("olga", "Alerts", name), endpoint);
  }

  @Test
  void anEmptyCoordinatorAppliesNoPageFromAfterARestore() {
    var shop = new Shop(2);
    shop.unpick.revoke("bot");
    RestoredBank.markRestored(shop.cluster, shop.cluster.timeline().now());
    shop.cluster.groups().forEach(Group::start);
    shop.run(3000);
    shop.unpick.startRevoking("elf");
    shop.run(1000);

    shop.resumeFrom(new Group.Point(0, 0));

    assertThat(shop.notes()).anyMatch(it -> it.contains("may have lost what it was told last"));
    assertThat(shop.countRefusing("elf")).isEqualTo(2);
  }

  @Test
  void pagesExpireWithHistory() {
    var shop = new Shop(1);
    shop.unpick.as("ann").insert(NOTES, "k", Map.of("text", "a"));
    shop.unpick.revoke("idler");
    assertThat(shop.unpick.placesOf("idler")).anyMatch(PagesTest::isAKeptPage);

    shop.unpick.advanceTo(shop.cluster.timeline().now() + 32 * DAY);
    shop.unpick.as("ann").insert(NOTES, "later", Map.of("text", "b"));
    shop.run(3000);

    assertThat(shop.unpick.placesOf("idler")).filteredOn(PagesTest::isAKeptPage).isEmpty();
  }

  private static boolean isAKeptPage(String place) {
    return place.startsWith("shop/0: space " + Spaces.KEPT_PAGES);
  }

  @Test
  void anErasureIsNotGoneWhileAYoungerPageHasItsValues() {
    var shop = new ErasedShop();
    TestCluster unpick = shop.unpick;
    ActionId paid =
        unpick.as("ann").call(ErasedShop.PAY, new ErasedShop.Order("cy", "1", "", 0)).action();
    unpick.erase(ErasedShop.EVERYWHERE, "cy");
    unpick.advanceTo(unpick.cluster().timeline().now() + 20 * DAY);
    var late = List.of(Ruling.Verdict.amend(paid, "{\"note\":\"hush\"}"));
    unpick.discard(unpick.order(new Control.Amend(unpick.author(), null, late, false)));
    assertThat(unpick.placesOf("hush")).anyMatch(it -> !it.startsWith("coordinator"));

    for (int day = 0; day < 25 && unpick.erasure(1).state() != Erasure.State.GONE; day++) {
      unpick.advanceTo(unpick.cluster().timeline().now() + DAY);
    }

    assertThat(unpick.erasure(1).state()).isEqualTo(Erasure.State.GONE);
    assertThat(unpick.placesOf("hush")).isEmpty();
  }
}
