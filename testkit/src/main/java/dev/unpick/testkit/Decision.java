package dev.unpick.testkit;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Ruling;

/** An action that awaits a decision, and the verdicts that could settle it. */
public record Decision(ActionId action, String handler, String key, Doubt doubt) {
  public Ruling.Verdict keep() {
    return new Ruling.Verdict(action, Ruling.Choice.KEEP, "", doubt.seen());
  }

  public Ruling.Verdict undo() {
    return new Ruling.Verdict(action, Ruling.Choice.UNDO, "", 0);
  }

  /** For a call that is too deep. */
  public Ruling.Verdict run() {
    return Ruling.Verdict.run(action);
  }

  public Ruling.Verdict replace(Record input) {
    return new Ruling.Verdict(action, Ruling.Choice.REPLACE, Json.write(input), 0);
  }
}
