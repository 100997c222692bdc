package dev.unpick.core.upgrade;

import dev.unpick.core.DiskRoom;
import dev.unpick.core.GossipPeers;
import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The first leader of a store that an earlier release wrote. It commits a step of the conversion,
 * and then opens the next machine. The group's own therefore only ever sees the current format.
 */
final class Upgrading implements Machine {
  /** The disk's reserve covers a step of up to this size, and reads and expiry wait for it. */
  private static final long SMALL_STEP_BYTES = 16 << 10;

  private final Staging conversion;
  private final LongFunction<Machine> openAt;

  /** The step, from when it is sealed until there is room for it. */
  private @Nullable Batch step;

  private Supplier<DiskRoom> room = () -> DiskRoom.ENOUGH;

  /** These wait for one commit. If it fails, the host drops this machine and answers them. */
  private final Map<Long, Command> waiting = new LinkedHashMap<>();

  private long lastNow;

  /** What the host has told this machine at its opening, and must tell the next. */
  private final List<Consumer<Machine>> briefing = new ArrayList<>();

  private @Nullable Machine machine;

  Upgrading(Staging conversion, LongFunction<Machine> openAt) {
    this.conversion = conversion;
    this.openAt = openAt;
  }

  @Override
  public void resumed(long lineage, long partedMicros, long now) {
    briefing.add(next -> next.resumed(lineage, partedMicros, lastNow));
  }

  @Override
  public void rebooted() {
    briefing.add(Machine::rebooted);
  }

  @Override
  public void checkDeploymentsWith(LongPredicate runs) {
    briefing.add(next -> next.checkDeploymentsWith(runs));
  }

  @Override
  public void gossipWith(GossipPeers peers) {
    briefing.add(next -> next.gossipWith(peers));
  }

  @Override
  public void checkRoomWith(Supplier<DiskRoom> room) {
    this.room = room;
    briefing.add(next -> next.checkRoomWith(room));
  }

  @Override
  public void checkBacklogWith(LongSupplier unreadMicros) {
    briefing.add(next -> next.checkBacklogWith(unreadMicros));
  }

  @Override
  public boolean awaitsActivation() {
    return machine != null && machine.awaitsActivation();
  }

  @Override
  public void activate(long now) {
    if (machine != null) {
      machine.activate(now);
    }
  }

  @Override
  public void retire() {
    if (machine != null) {
      machine.retire();
    }
  }

  @Override
  public void submit(long ticket, Command command, long now) {
    if (machine == null) {
      waiting.put(ticket, command);
    } else {
      machine.submit(ticket, command, now);
    }
  }

  @Override
  public void receive(byte[] message, long now) {
    if (machine != null) {
      machine.receive(message, now);
    }
  }

  @Override
  public void tick(long now) {
    if (machine != null) {
      machine.tick(now);
    }
  }

  @Override
  public boolean work(long now) {
    return machine != null && machine.work(now);
  }

  @Override
  public List<Output.Send> hints() {
    return machine == null ? List.of() : machine.hints();
  }

  @Override
  public boolean awaitsHint() {
    return machine != null && machine.awaitsHint();
  }

  @Override
  public boolean followsChain() {
    return machine != null && machine.followsChain();
  }

  @Override
  public boolean holdsUpASeal() {
    return machine != null && machine.holdsUpASeal();
  }

  @Override
  public boolean isDrainDue() {
    return machine != null && machine.isDrainDue();
  }

  @Override
  public Ready drain(long now) {
    lastNow = now;
    if (machine != null) {
      return machine.drain(now);
    }
    Batch due = step == null ? conversion.seal() : step;
    boolean isLarge = due != null && Upgrade.bytesOf(due) > SMALL_STEP_BYTES;
    DiskRoom found = isLarge ? room.get() : DiskRoom.ENOUGH;
    step = found == DiskRoom.ENOUGH ? null : due;
    return switch (found) {
      case ENOUGH -> new Ready(due, List.of(), false);
      case SCARCE -> new Ready(null, List.of(), false);
      case NONE -> new Ready(null, refuseWaiting(), false);
    };
  }

  private List<Output> refuseWaiting() {
    Reply refusal =
        Reply.refuse(
            Problem.OVERLOADED,
            "The group needs room on its disks to convert an earlier release's data. Add space");
    List<Output> answers =
        waiting.keySet().stream().<Output>map(it -> new Output.Respond(it, refusal)).toList();
    waiting.clear();
    return answers;
  }

  @Override
  public void committed(long batch) {
    if (machine == null) {
      Machine opened = openAt.apply(lastNow);
      machine = opened;
      briefing.forEach(it -> it.accept(opened));
      waiting.forEach((ticket, command) -> opened.submit(ticket, command, lastNow));
      waiting.clear();
    } else {
      machine.committed(batch);
    }
  }
}
