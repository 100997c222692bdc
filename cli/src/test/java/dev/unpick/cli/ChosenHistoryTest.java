package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.node.Node;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a fork's losing side has sent and issued still counts after the choice. */
@Timeout(240)
class ChosenHistoryTest extends InProcessCafe {
  public record Sum(String to, long cents) {}

  private static final Table BOOKS = Table.of("pay", "books");
  private static final Field<Long> BOOKED = BOOKS.counter("sum");
  private static final Endpoint<Sum> BANK = endpoint("bank");
  private static final EffectKind<Sum> WIRE =
      EffectKind.into(BANK, "wire").reversedBy(sum -> new Sum(sum.to, -sum.cents));

  private final Map<String, Node> nodes = new HashMap<>();
  private volatile boolean refusesRefunds;
  private final Service service =
      Service.named("pay")
          .tables(BOOKS)
          .effect(WIRE)
          .handler(Handler.of(BANK, 1, this::book).internal())
          .handler(Handler.of(endpoint("wire"), 1, (it, sum) -> it.effect("w", WIRE, sum.to, sum)))
          .handler(Handler.answering(endpoint("number"), 1, (it, _) -> it.serial("bills", "n")))
          .build();

  private void book(Context context, Sum sum) {
    if (refusesRefunds && sum.cents < 0) {
      throw new Rejection("No refunds today");
    }
    Row account = context.row(BOOKS, sum.to);
    (account.exists() ? account : account.insert()).add(BOOKED, sum.cents);
  }

  private static Endpoint<Sum> endpoint(String handler) {
    return new Endpoint<>("pay", handler, Sum.class, "to");
  }

  @Override
  String layout() {
    return """
    services: [{name: pay, partitions: 1, placement: [[n1, n2, n3]]}]
    coordinator: {placement: [n1, n2, n3]}
    nodes:
      - {name: n1, port: %s, peerPort: %s}
      - {name: n2, port: %s, peerPort: %s}
      - {name: n3, port: %s, peerPort: %s}
    """;
  }

  @BeforeEach
  void startAll() throws Exception {
    up("n1", "n2", "n3");
    number();
    repeat("status");
  }

  @AfterEach
  void stopAll() throws Exception {
    down(nodes.keySet().toArray(String[]::new));
  }

  @Test
  void aRequestThatTheLosersRanAfterTheResumePaysNoSecondTime() throws Exception {
    down("n1", "n2");
    resume();
    number();
    down("n3");
    up("n1", "n2");
    number();
    Thread.sleep(1000); // A key's date has whole seconds.
    String key = "--idempotency-key=@" + Instant.now().getEpochSecond() + ".k";
    wire(500, key);
    up("n3");
    choose("n3", "n1");

    order(500, key);
    while (booked(500) == 0 && !repeat("decision", "list").toString().contains("wire")) {
      Thread.sleep(100);
    }

    assertThat(booked(500)).as("beside the losers' payment").isZero();
  }

  @Test
  void theLostTimeHasAllInWhichTheLosersServed() throws Exception {
    down("n1", "n2");
    resume();
    Instant served = Instant.now();
    number();
    down("n3");
    up("n1", "n2");
    number();
    number();
    up("n3");
    choose("n1", "n3");

    var from = Pattern.compile("may have lost what it did from (\\S+Z) to");
    Matcher lost;
    do {
      lost = from.matcher(repeat("decision", "show", "1:history-lost").toString());
    } while (!lost.find());
    assertThat(Instant.parse(lost.group(1))).isBefore(served);
  }

  @Test
  void serialNumbersGoOnAboveTheLosers() throws Exception {
    down("n3");
    Thread.sleep(15_000); // The loser will skip for longer than the winners are away.
    number();
    down("n1", "n2");
    up("n3");
    resume();
    long lost = number();
    up("n1", "n2");
    choose("n1", "n3");

    assertThat(number()).isGreaterThan(lost);
  }

  @Test
  void theLosersOrdersAreListed_andWhatItsRepairsSent() throws Exception {
    wire(111, "--as=early");
    wire(500, "--as=bot");
    exits(0, "call", "pay.number", sum(0), "--as=idle");
    revokeAndSettle("early");
    down("n1");
    number(); // These need n3, which so has all before them.
    revoke("idle");
    down("n2");
    resume();
    revoke("bot");
    up("n1", "n2");
    choose("n2", "n3");

    assertThat(dropped(0)).contains("Stop bot").doesNotContain("Stop early");
    assertThat(dropped(1)).contains("\"reference\":\"payee500\"").doesNotContain("payee111");
  }

  @Test
  void aStepThatBothSidesHaveTakenUnderOneRepairsNumberIsListed() throws Exception {
    wire(500, "--as=bot");
    down("n1");
    number();
    down("n2");
    resume();
    revokeAndSettle("bot");
    down("n3");
    up("n1", "n2");
    number();
    revokeAndSettle("bot");
    up("n3");
    choose("n2", "n3");

    assertThat(dropped(1)).contains("\"reference\":\"payee500\"");
  }

  @Test
  void soIsOneOfARepairThatHadEndedBeforeTheFork() throws Exception {
    wire(500, "--as=bot");
    refusesRefunds = true;
    revoke("bot");
    while (!repeat("decision", "list").toString().contains("refused")) {
      Thread.sleep(100);
    }
    refusesRefunds = false;
    number();
    down("n1");
    number();
    down("n2");
    resume();
    refundAgain();
    down("n3");
    up("n1", "n2");
    number();
    refundAgain();
    up("n3");
    choose("n2", "n3");

    assertThat(booked(500)).isZero();
    assertThat(dropped(1)).contains("\"reference\":\"payee500\"");
  }

  private void revokeAndSettle(String agent) throws InterruptedException {
    revoke(agent);
    awaitSettled();
  }

  private void refundAgain() throws InterruptedException {
    assertThat(booked(500)).isEqualTo(500);
    while (booked(500) == 500) {
      for (JsonNode group : repeat("decision", "list").json().path("groups")) {
        String id = "--group=" + group.get("id").asText();
        String seen = "--seen=" + group.get("seen").asText();
        run(cluster, "decision", "resolve", "--outcome=send", id, seen, "--reason=Open again");
      }
    }
    awaitSettled();
    assertThat(booked(500)).as("after this side's refund").isZero();
  }

  private void awaitSettled() throws InterruptedException {
    while (!exits(0, "repair", "show", "1").findValue("settled").asBoolean()) {
      Thread.sleep(100);
    }
  }

  private void revoke(String agent) {
    exits(0, "revoke", agent, "--since=1h", "--apply", "--reason=Stop " + agent);
  }

  private String dropped(int group) throws Exception {
    Path list = folder.resolve("dropped-" + group);
    number();
    exits(0, "replica", "dropped", kept("n3", group).toString(), "--out=" + list);
    return Files.readString(list);
  }

  private void resume() throws InterruptedException {
    repeat("replica", "resume", "--gone=n1,n2", "--reason=Lost");
  }

  private void choose(String winner, String loser) throws InterruptedException {
    while (!Files.exists(kept(loser, 0)) || !Files.exists(kept(loser, 1))) {
      repeat("replica", "choose", "--winner=" + winner, "--reason=Back");
    }
  }

  private Path kept(String node, int group) {
    return folder.resolve("data/%s/group-%d.kept-1".formatted(node, group));
  }

  private long number() {
    return exits(0, "call", "pay.number", sum(0), "--forget-reads").get("answer").asLong();
  }

  private void wire(long cents, String option) throws InterruptedException {
    order(cents, option);
    while (booked(cents) == 0) {
      Thread.sleep(100);
    }
  }

  private void order(long cents, String option) {
    exits(0, "call", "pay.wire", sum(cents), "--forget-reads", option);
  }

  /** What has been committed. A handler's runs tell nothing, since followers rehearse them. */
  private long booked(long payee) throws InterruptedException {
    return repeat("get", "pay.books", "payee" + payee).json().findPath("sum").asLong();
  }

  private static String sum(long cents) {
    return "{\"to\":\"payee%d\",\"cents\":%d}".formatted(cents, cents);
  }

  /** Each is as on a machine of its own, where a resume cannot erase the others' marks. */
  private void up(String... names) throws IOException {
    for (String name : names) {
      String text =
          Files.readString(cluster.file())
              .replaceAll("name: ((?!" + name + ")n\\d),", "$0 data: elsewhere/$1,");
      Path file = Files.writeString(folder.resolve(name + ".yaml"), text);
      nodes.put(name, Node.start(ClusterFile.read(file), name, List.of(service), () -> {}));
    }
  }

  private void down(String... names) throws Exception {
    for (String name : names) {
      nodes.remove(name).close();
    }
  }
}
