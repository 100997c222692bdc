package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** If this fails, mend the code: the dump stands for users' databases. Never make it anew. */
class StoredJournalTest extends OnPostgres {
  /** It has an undo and a block. Half of the bot's work is packed, and half waits in the inbox. */
  @Test
  void aDatabaseOfRelease060IsBroughtUpToDateWithItsJournalWhole() throws Exception {
    try (InputStream dump = getClass().getResourceAsStream("release-0.6.0.sql")) {
      attach(new String(dump.readAllBytes(), UTF_8) + "reset search_path");
    }
    undoesTheBot(shop);
  }

  /** Each release's dump tells the same story. */
  static void undoesTheBot(Shop shop) throws SQLException {
    assertThat(shop.faults()).isEmpty();
    shop.as("clerk", "update items set stock = stock + 1 where id = 2");
    shop.revoke("bot");
    assertThat(shop.refusals()).isEmpty();
    assertThat(
            shop.admin.texts(
                "select concat(tag, length(body), sum = 'sha256:' || encode(sha256(body::bytea),"
                    + " 'hex')) from docs"))
        .containsExactly("v14200t", "v14200t");
    String rest = " 2.5 1580702706.000000 \"t\\ea\", \u00e9 \\x00ff";
    assertThat(
            shop.admin.texts(
                "select concat_ws(' ', stock, price, extract(epoch from at), note, raw) from items"
                    + " order by id"))
        .containsExactly(
            105 + rest, 106 + rest, 100 + rest, 100 + rest, "NaN", "1" + "0".repeat(120));
    assertThat(shop.rows("log")).containsExactly("(a)");
    assertThat(shop.asked("wrong-row")).hasSize(2);
    assertThat(shop.faults()).isEmpty();
  }
}
