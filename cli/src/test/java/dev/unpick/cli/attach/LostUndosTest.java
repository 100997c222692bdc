package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.Billing;
import dev.unpick.model.api.Control;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.testkit.Group;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that takes over, and gets the same revocations, comes to the same rows. */
class LostUndosTest extends WithRules {
  private List<String> repairTwoIncidents(String first) throws Exception {
    open();
    shop.as("bot", first);
    shop.revoke("bot");
    shop.as("clerk", "update items set pence = pence + 200");
    orderAndBill("bob", "tea", "jam");
    shop.revoke("clerk");
    keepAll();
    assertThat(total("bob")).isEqualTo("150");
    List<String> right = rows();
    shop.close();
    shop = new Shop(shop, catalog());
    return right;
  }

  private List<String> rows() throws SQLException {
    return shop.rows("(select * from lines join orders on id = ord join bills using (id))");
  }

  @ParameterizedTest
  @CsvSource({
    "update items set stock = 5 where sku = 'tea', bot, clerk",
    "update items set pence = pence + 7 where sku = 'tea', bot, clerk",
    "update items set pence = pence + 7 where sku = 'tea', clerk, bot",
    "update items set pence = 7 where sku = 'tea', bot, clerk",
    "update items set pence = 7 where sku = 'tea', clerk, bot"
  })
  void workAfterALostUndoIsRepairedAgain(String first, String one, String other) throws Exception {
    List<String> right = repairTwoIncidents(first);
    shop.revoke(one);
    shop.revoke(other);
    shop.unpick.settle();
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.unpick.get(Billing.TOTAL, "bob/bob")).isEqualTo(150);
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void whileOneRevocationIsMissingItsPriceDoesNotComeBackUnasked() throws Exception {
    List<String> right = repairTwoIncidents("update items set pence = 7 where sku = 'tea'");
    shop.revoke("clerk");
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.refusals()).isNotEmpty().allMatch(it -> it.contains("given again"));
    shop.revoke("bot");
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.refusals()).isEmpty();
  }

  @Test
  void whileAReinstatementIsMissingItsPriceDoesNotGoUnasked() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    shop.as("clerk", "update items set pence = 150 where sku = 'jam'");
    orderAndBill("bob", "tea", "jam");
    shop.revoke("bot");
    keepAll();
    List<Group> groups = shop.unpick.cluster().groups();
    List<Group.Point> backup = groups.stream().map(Group::point).toList();
    reinstate("bot");
    shop.revoke("clerk");
    keepAll();
    assertThat(total("bob")).isEqualTo("350");
    List<String> right = rows();

    groups.forEach(group -> group.resumeFrom(backup.get(group.number())));
    groups.forEach(Group::start);
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    shop.restartAdapter();
    var _ = shop.unpick.startRevoking("clerk");
    sendWhatMayHaveBeenSent();
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.refusals()).isNotEmpty().allMatch(it -> it.contains("given again"));

    reinstate("bot");
    sendWhatMayHaveBeenSent();
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.refusals()).isEmpty();
  }

  private void reinstate(String principal) throws SQLException {
    shop.order(new Control.Reinstate(shop.unpick.author(), principal, true));
  }

  private void sendWhatMayHaveBeenSent() throws SQLException {
    shop.settle();
    for (DecisionGroup group : shop.inspect().decisionGroups(DecisionFilter.OPEN)) {
      if (group.id().startsWith("maybe-sent:shop:")) {
        var _ =
            shop.inspect()
                .decide(DecisionOrder.ofGroup("send", "test", group.id()).asSeen(group.seen()));
      }
    }
    shop.settle();
  }
}
