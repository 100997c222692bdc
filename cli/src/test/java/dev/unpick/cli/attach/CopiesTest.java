package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.testsupport.KnownBug;
import org.junit.jupiter.api.Test;

/** In a table with no key, work awaits a decision if it has met more copies than are right. */
class CopiesTest extends OnPostgres {
  private static final String CHARGES = "create table charges (cents int, state text);";
  private static final String CHARGE = "insert into charges values (500, 'new');";
  private static final String BILL = "update charges set state = 'billed';";

  @Test
  void anUpdateOfASoundCopyAndAWrongOneIsAsked() throws Exception {
    attach(CHARGES);
    shop.as("clerk", CHARGE);
    shop.as("bot", CHARGE);
    shop.as("clerk", BILL);
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);

    shop.decide("undo", shop.asked("wrong-row").getFirst(), "");
    assertThat(shop.rows("charges")).containsExactly("(500,new)");
  }

  @Test
  void soIsOneAfterCopiesFromBeforeTheInstallationWereDeleted() throws Exception {
    attach(CHARGES + CHARGE.repeat(3));
    shop.as("clerk", "delete from charges");
    shop.as("bot", CHARGE);
    shop.as("clerk", BILL);
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void workOnSoundCopiesIsNotAsked() throws Exception {
    attach(CHARGES + CHARGE.repeat(2));
    shop.as("clerk", CHARGE);
    shop.as("bot", CHARGE);
    shop.revoke("bot");
    shop.as("clerk", "begin;" + CHARGE + BILL + "commit");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.rows("charges")).hasSize(4);
  }

  @Test
  void oneWrongCopyAmongOldOnesRaisesAtMostOneDecision() throws Exception {
    attach(CHARGES + CHARGE.repeat(10));
    shop.as("bot", CHARGE);
    for (int billed = 0; billed < 3; billed++) {
      shop.as(
          "clerk",
          "update charges set state = 'billed'"
              + " where ctid = (select min(ctid) from charges where state = 'new')");
    }
    shop.revoke("bot");
    var asked = shop.asked("wrong-row");
    KnownBug.stillBreaks(() -> assertThat(asked).hasSizeLessThanOrEqualTo(1));
  }
}
