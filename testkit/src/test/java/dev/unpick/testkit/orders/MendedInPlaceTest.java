package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.exec.StatefulHandlerCheck;
import dev.unpick.core.exec.Watched;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Handler;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A handler that was edited without a new version is meant to do other things than it did. */
final class MendedInPlaceTest {
  /** Like the code of a jar that has a static array. */
  private record WithState(Handler.Body<Depot.Charge> code)
      implements Handler.Body<Depot.Charge>, Watched {
    @Override
    public @Nullable Object run(Context context, Depot.Charge input) {
      return code.run(context, input);
    }

    @Override
    public void pause() {}

    @Override
    public void resume() {}

    @Override
    public boolean mayKeepState() {
      return true;
    }

    @Override
    public StatefulHandlerCheck bar() {
      return new StatefulHandlerCheck();
    }
  }

  @Test
  void runRunsIt_thoughItNoLongerReproducesTheRecord() {
    var depot = new Depot();
    depot.unpick.amend(Depot.change(depot.charge("till", 100), "amount", Depot.UNLUCKY));
    depot.deploy(Depot.ledger(1).withBody(new WithState(Depot.ledger(3).body())));

    depot.decide("run");

    assertThat(depot.asked()).isEmpty();
    depot.assertOwed(Depot.UNLUCKY + 3);
  }
}
