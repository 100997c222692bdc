package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.view.AmendmentOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An order to amend has one answer, whatever becomes of its action between two tries. */
final class RepeatedAmendmentTest {
  private final Depot depot = new Depot();
  private final ActionId charge = depot.charge("bot", 100);
  private final Control.Author author = depot.unpick.author();

  @Test
  void oneThatWasSavedGetsItsPlanAgain() {
    long plan = amend(70);
    depot.unpick.revoke("bot");

    assertThat(amend(70)).isEqualTo(plan);
    assertThatThrownBy(() -> amend(80)).hasMessageContaining("used for a different command");
  }

  @Test
  void aLateCopyOfOneThatWasRefusedDoesNothing() {
    depot.unpick.revoke("bot");
    assertThatThrownBy(() -> amend(70)).hasMessageContaining("is revoked");
    depot.unpick.reinstate("bot");

    assertThatThrownBy(() -> amend(70)).hasMessageContaining("use another");
  }

  private long amend(long amount) {
    var changes = List.of(Depot.change(charge, "amount", amount));
    return depot.operator.amend(author, new AmendmentOrder(changes, "a test", null, null)).id();
  }
}
