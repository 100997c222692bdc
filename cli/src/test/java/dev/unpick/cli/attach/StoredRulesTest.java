package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** If this fails, mend the code: what {@link StoredJournal} wrote stands for users' databases. */
class StoredRulesTest extends WithRules {
  /** It has rules, an undo and an erasure. Ann's order is packed, and Bob's waits for that. */
  @Test
  void aDatabaseOfRelease070IsRepairedByItsRules() throws Exception {
    try (InputStream dump = getClass().getResourceAsStream("release-0.7.0.sql")) {
      openAsItIs(new String(dump.readAllBytes(), UTF_8) + "reset search_path");
    }
    assertThat(shop.faults()).isEmpty();
    assertThat(shop.admin.texts("select needs ->> 'pence' from unpick.rules where name = 'bills'"))
        .containsExactly("whole number");
    assertThat(shop.admin.texts("select proconfig from pg_proc where proname ^@ 'witness_'"))
        .singleElement()
        .asString()
        .contains("row_security=off");

    // The cluster that packed Ann's bill has charged it, but at another provider than this one's.
    // It may have charged Bob's too, since the dump was made.
    assertThat(paid()).isEmpty();
    assertThat(shop.asked("outcome-unknown")).isNotEmpty();
    for (var asked : shop.asked("outcome-unknown")) {
      shop.decide("send", asked, "");
    }

    shop.revoke("bot");
    for (var asked : shop.asked("maybe-sent")) {
      shop.decide("send", asked, "");
    }
    keepAll();

    assertThat(shop.rows("items")).containsExactly("(jam,50,96)", "(tea,100,96)");
    assertThat(shop.rows("orders")).containsExactly("(ann,ann,,150)", "(bob,bob,,150)");
    assertThat(shop.rows("bills")).containsExactly("(ann,ann,ann,150)", "(bob,bob,bob,150)");
    assertThat(paid()).isEqualTo(Map.of("ann", 150L, "bob", 150L));
  }
}
