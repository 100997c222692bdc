package dev.unpick.core.outbox;

import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;

/** The host of an outbox that is only read. */
record NoHost(Releases releases) implements OutboxHost {
  @Override
  public boolean isApplying(long repair) {
    return false;
  }

  @Override
  public long holder(Position action, long earlier) {
    throw readOnly();
  }

  @Override
  public void dispatch(Attempt attempt) {
    throw readOnly();
  }

  @Override
  public void runResult(
      Origin.Result origin, String key, String handler, String input, boolean again, long payer) {
    throw readOnly();
  }

  @Override
  public String inputOf(Position result) {
    throw readOnly();
  }

  @Override
  public void requestVerdict(Ruling.Verdict verdict) {
    throw readOnly();
  }

  private static IllegalStateException readOnly() {
    return new IllegalStateException("This outbox was opened only to be read");
  }
}
