package dev.unpick.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.bench.Figures;
import dev.unpick.model.ActionId;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ListingsTest {
  private final Logbook logbook = new Logbook(Writer.nullWriter(), _ -> {});
  private List<OutsideEffect> listed = List.of();
  private final Inspector inspector =
      (Inspector)
          Proxy.newProxyInstance(
              Inspector.class.getClassLoader(),
              new Class<?>[] {Inspector.class},
              (_, method, _) ->
                  new Page<>(method.getName().equals("outside") ? listed : List.of(), null));
  private final Listings listings =
      new Listings(inspector, List.of("shop"), logbook, new SplittableRandom(1));

  @Test
  void aStatusMayRise() {
    assertThat(regressions(Status.PENDING, Status.AWAITING_DECISION, Status.COMPENSATED)).isZero();
  }

  @Test
  void aStatusMayNotFallOrChangeWithinItsRank() {
    assertThat(regressions(Status.AWAITING_DECISION, Status.PENDING)).isOne();
    assertThat(regressions(Status.UNDONE, Status.COMPENSATED)).isEqualTo(2);
  }

  @Test
  void anEffectMayNotLeaveItsListing() {
    assertThat(regressions(Status.PENDING)).isZero();

    listed = List.of();
    listings.finish(new Figures());
    assertThat(logbook.count(Violation.STATUS_REGRESSIONS)).isOne();
  }

  private long regressions(Status... statuses) {
    var action = ActionId.parse("1-1");
    for (Status status : statuses) {
      listed =
          List.of(
              new OutsideEffect(
                  "1-1:mail", 1, action, "mail", "shop", "mail", "", status, null, null, null, ""));
      for (int poll = 0; poll < 20; poll++) {
        listings.poll(List.of(1L));
      }
    }
    return logbook.count(Violation.STATUS_REGRESSIONS);
  }
}
