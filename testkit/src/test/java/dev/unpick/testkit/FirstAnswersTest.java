package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.webhook.WebhookEndpoint;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A copy of an order that wakes in a paused node does nothing, whatever its first answer was. */
final class FirstAnswersTest {
  private static final Table CUSTOMERS = Table.of("shop", "customers");

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(Service.named("shop").tables(CUSTOMERS).build(), 1),
          Settings.defaults("test").withApprovals(new ApprovalPolicy(1L, 1L, null)));

  @Test
  void aRefusedErasureIsNotTheSecondApprovalOfALaterOne() {
    Command late = erasure("ann", "1");
    assertThat(problemOf(late)).isEqualTo(Problem.CONFLICT);
    assertThat(problemOf(erasure("bob", "2"))).isNull();
    unpick.advance(Duration.ofSeconds(1));
    unpick.as("clerk").upsert(CUSTOMERS, "c17", Map.of());
    assertThat(problemOf(erasure("bob", "3"))).isEqualTo(Problem.CONFLICT);

    assertThat(problemOf(late)).isEqualTo(Problem.CONFLICT);

    unpick.advance(Duration.ofSeconds(1));
    assertThat(unpick.exists(CUSTOMERS, "c17")).isTrue();
  }

  @Test
  void norIsAnEndorsementTheFirstWordOfALaterOrder() {
    List<Command> late = List.of(endorsement("ann", "1"), endorsement("bob", "2"));
    assertThat(late).map(this::problemOf).containsExactly(Problem.CONFLICT, null);
    unpick.advance(Duration.ofHours(2));

    assertThat(late.reversed()).map(this::problemOf).containsExactly(null, Problem.CONFLICT);

    assertThat(problemOf(endorsement("cem", "3"))).isEqualTo(Problem.CONFLICT);
  }

  @Test
  void aRemovedWebhookDoesNotComeBack() {
    Command late = addition("1");
    assertThat(problemOf(late)).isNull();
    assertThat(problemOf(late)).isNull();
    assertThat(problemOf(removal("2"))).isNull();

    assertThat(problemOf(late)).isEqualTo(Problem.CONFLICT);

    assertThat(webhooks()).isZero();
  }

  @Test
  void norIsALaterOneRemoved() {
    assertThat(problemOf(removal("refused"))).isEqualTo(Problem.NOT_FOUND);
    for (String round : List.of("1", "2")) {
      assertThat(problemOf(addition("add " + round))).isNull();
      assertThat(problemOf(removal(round))).isNull();
    }
    assertThat(problemOf(addition("last"))).isNull();

    assertThat(problemOf(removal("refused"))).isEqualTo(Problem.NOT_FOUND);
    assertThat(problemOf(removal("1"))).isNull();

    assertThat(webhooks()).isOne();
  }

  /** That release has left only their entries in the audit trail. */
  @Test
  void theSameHoldsForWebhookOrdersThatRelease070Took() {
    ask(new AuditCommand.Note(author("ann", "1"), "webhook-add", "alerts to http://127.0.0.1"));
    ask(new AuditCommand.Note(author("ann", "2"), "webhook-remove", "alerts"));

    assertThat(problemOf(addition("1"))).isEqualTo(Problem.CONFLICT);
    assertThat(problemOf(addition("3"))).isNull();
    assertThat(problemOf(removal("2"))).isNull();

    assertThat(webhooks()).isOne();
  }

  @Test
  void anUnblockingOfSomebodyWhoWasNotBlockedLetsNobodyInLater() {
    Command late = new Control.Unblock(author("ann", "1"), "bot");
    assertThat(problemOf(late)).isEqualTo(Problem.NOT_FOUND);
    unpick.revoke("bot");

    assertThat(problemOf(late)).isEqualTo(Problem.NOT_FOUND);
  }

  @Test
  void whatARevokedOperatorOrderedStaysRefusedWhenSheIsLetInAgain() {
    unpick.revoke("ann");
    List<Command> late =
        List.of(
            erasure("ann", "1"),
            endorsement("ann", "2"),
            addition("3"),
            new AuditCommand.Note(author("ann", "4"), "release", "repair 1"));
    assertThat(late).map(this::problemOf).containsOnly(Problem.REVOKED);
    unpick.unblock("ann");

    assertThat(late).map(this::problemOf).containsOnly(Problem.REVOKED);

    assertThat(problemOf(addition("5"))).isNull();
  }

  private static Command erasure(String operator, String key) {
    return new ErasureCommand.Erase(author(operator, key), List.of("shop"), List.of("c17"), 0);
  }

  private static Command endorsement(String operator, String key) {
    return new Command.Endorse(author(operator, key), 7, 7, 2, false);
  }

  private static Command addition(String key) {
    String url = "http://127.0.0.1";
    return new WebhookCommand.AddWebhook(
        author("ann", key), new WebhookEndpoint("alerts", url, url, List.of(), "whsec_a"));
  }

  private static Command removal(String key) {
    return new WebhookCommand.RemoveWebhook(author("ann", key), "alerts");
  }

  private static Control.Author author(String operator, String key) {
    return new Control.Author(operator, "A test", key);
  }

  private int webhooks() {
    return ((Reply.Subscriptions) ask(new WebhookCommand.ListWebhooks())).all().size();
  }

  private @Nullable Problem problemOf(Command command) {
    return ask(command) instanceof Reply.Refused refused ? refused.problem() : null;
  }

  private Reply ask(Command command) {
    return unpick.cluster().call(unpick.cluster().coordinator(), command);
  }
}
