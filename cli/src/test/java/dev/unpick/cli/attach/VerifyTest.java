package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.setup.Installation;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.verify.ClusterCopy;
import dev.unpick.verify.DatabaseCheck;
import dev.unpick.verify.Verification;
import dev.unpick.verify.Verification.Result;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a report says of a repair that crosses from a database into billing. */
class VerifyTest extends WithRules {
  @BeforeEach
  void damage() throws Exception {
    open();
    shop.as("bot", ShopSql.triplePrice("tea"));
    orderAndBill("a", "tea", "jam");
  }

  private void repair() throws SQLException {
    shop.revoke("bot");
    keepAll();
    shop.unpick.questions().forEach(shop.unpick::close);
  }

  private Verification verify(ClusterCopy copy) throws SQLException {
    return Shop.verify(copy, 1, List.of(DatabaseCheck.of(copy, shop.own())));
  }

  @Test
  void itIsVerifiedOnceItsReadersAreAccepted_andSaysWhatItTrusted() throws Exception {
    shop.revoke("bot");
    keepAll();
    assertThat(verify(shop.copy()).gaps()).hasSize(4).allMatch(it -> it.contains("What else read"));

    shop.unpick.questions().forEach(shop.unpick::close);
    Verification report = verify(shop.copy());
    assertThat(report.result()).isEqualTo(Result.VERIFIED);
    assertThat(report.untraced()).hasSize(4).contains("shop.items");
    assertThat(report.trusted()).anyMatch(it -> it.contains("Nothing but the rules"));
  }

  @Test
  void butNotWithoutTheDatabase() throws Exception {
    repair();
    Verification report = Shop.verify(shop.copy(), 1, List.of());
    assertThat(report.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(report.gaps()).singleElement().asString().contains("--db");
  }

  @Test
  void writesAfterTheCopyChangeNothing() throws Exception {
    repair();
    ClusterCopy copy = shop.copy();
    run("clerk", ShopSql.oneMore("a"));
    shop.feed();
    run("buyer", ShopSql.setPrice("tea", 7));
    assertThat(verify(copy).result()).isEqualTo(Result.VERIFIED);
  }

  @Test
  void aTotalThatTheDatabaseHasNotTakenIsAnError() throws Exception {
    shop.admin.script("alter table orders add check (total <> 150)");
    shop.revoke("bot");
    Verification report = verify(shop.copy());
    assertThat(report.result()).isEqualTo(Result.WRONG);
    assertThat(report.examples()).contains("orders a has total = 350, and should have 150");
  }

  @Test
  void soIsARowThatChangedBehindTheJournal() throws Exception {
    repair();
    shop.admin.script(
        """
        update pg_trigger set tgenabled = 'D' where tgrelid = 'bills'::regclass;
        update pg_class set relhastriggers = true where oid = 'bills'::regclass\
        """);
    shop.connect("test").script("update bills set pence = 1");
    assertThat(verify(shop.copy()).examples()).contains("bills a is not as the journal left it");
  }

  @Test
  void anUndoThatCameAfterTheCopyIsAGap() throws Exception {
    shop.unpick.startRevoking("bot");
    shop.feed();
    ClusterCopy copy = shop.copy();
    shop.settle();
    Verification report = verify(copy);
    assertThat(report.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(report.gaps()).anyMatch(it -> it.contains("still being put right: 4"));
  }

  @Test
  void anotherInstallationIsRefused() throws Exception {
    repair();
    Installation.remove(shop.own());
    install(ShopSql.RULES);
    assertThatThrownBy(() -> verify(shop.copy())).hasMessageContaining("this installation");
  }
}
