package dev.unpick.core.backup;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.model.api.BackupCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a machine's outputs while a backup makes its cut. That covers every way in which one
 * group can come to rely on another, receipts and effects too, and to the machine it is only a slow
 * commit. See journal/backups.md.
 */
public final class HoldingMachine implements Machine {
  private final Machine machine;
  private final long term;
  private final List<Output> held = new ArrayList<>();
  private final List<Output> replies = new ArrayList<>();
  private BackupCommand.@Nullable Hold hold;
  private long heldSinceMicros;

  public HoldingMachine(Machine machine, long term) {
    this.machine = machine;
    this.term = term;
  }

  @Override
  public void submit(long ticket, Command command, long now) {
    switch (command) {
      case BackupCommand.Hold asked -> replies.add(new Output.Respond(ticket, begin(asked, now)));
      case BackupCommand.Release asked -> replies.add(new Output.Respond(ticket, end(asked)));
      default -> machine.submit(ticket, command, now);
    }
  }

  private Reply begin(BackupCommand.Hold asked, long now) {
    if (hold != null || !machine.mayBeCut()) {
      return Reply.refuse(
          Problem.OVERLOADED, hold == null ? "It is being split" : "It is in another backup's cut");
    }
    hold = asked;
    heldSinceMicros = now;
    return new BackupCommand.Held(asked.cut(), term);
  }

  private Reply end(BackupCommand.Release asked) {
    if (hold == null || !hold.cut().equals(asked.cut())) {
      return Reply.refuse(Problem.UNAVAILABLE, "Its leader changed, or could wait no longer");
    }
    hold = null;
    return new Reply.Accepted();
  }

  @Override
  public Ready drain(long now) {
    Ready ready = machine.drain(now);
    if (hold != null && Math.abs(now - heldSinceMicros) > hold.limitMicros()) {
      hold = null;
    }
    if (hold == null && held.isEmpty() && replies.isEmpty()) {
      return ready;
    }
    var leaving = new ArrayList<>(replies);
    replies.clear();
    held.addAll(ready.outputs());
    if (hold == null) {
      leaving.addAll(held);
      held.clear();
    }
    // A release proves nothing if another leader has served meanwhile, and nor does a held read.
    return new Ready(ready.batch(), leaving, ready.batch() == null && !leaving.isEmpty());
  }

  @Override
  public void receive(byte[] message, long now) {
    machine.receive(message, now);
  }

  @Override
  public void tick(long now) {
    machine.tick(now);
  }

  @Override
  public boolean work(long now) {
    return machine.work(now);
  }

  @Override
  public List<Output.Send> hints() {
    return machine.hints();
  }

  @Override
  public boolean awaitsHint() {
    return machine.awaitsHint();
  }

  @Override
  public boolean followsChain() {
    return machine.followsChain();
  }

  @Override
  public boolean awaitsActivation() {
    return machine.awaitsActivation();
  }

  @Override
  public void activate(long now) {
    machine.activate(now);
  }

  @Override
  public boolean mayBeCut() {
    return machine.mayBeCut();
  }

  @Override
  public void committed(long batch) {
    machine.committed(batch);
  }
}
