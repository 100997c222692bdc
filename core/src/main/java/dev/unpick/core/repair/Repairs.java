package dev.unpick.core.repair;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Report;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Problem;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A partition's open epochs, and what they mean for live traffic. */
public final class Repairs {
  private final Parts parts;
  private final Outbox outbox;
  private final Register<Directive.Standing> standing;
  private final Register<List<Long>> epochs;
  private final Map<Long, Workspace> open = new TreeMap<>();

  public Repairs(Parts parts, Outbox outbox) {
    this.parts = parts;
    this.outbox = outbox;
    standing =
        parts.staging().register(Spaces.META, 'S', ControlCodec.STANDING, Directive.Standing.NONE);
    epochs =
        parts
            .staging()
            .register(
                Spaces.META,
                'E',
                new Codec<>(
                    (out, list) -> out.list(list, Encoder::number), in -> in.list(Decoder::number)),
                List.of());
    epochs.get().forEach(epoch -> open.put(epoch, new Workspace(epoch, parts, outbox)));
  }

  public Directive.Standing standing() {
    return standing.get();
  }

  /** The workspace that drafts a repair here, if there is one. */
  public @Nullable Workspace of(long repair) {
    return open.values().stream()
        .filter(workspace -> workspace.repair() == repair)
        .findFirst()
        .orElse(null);
  }

  /** Null if the epoch is closed. Peers may speak of an epoch before the coordinator does. */
  private @Nullable Workspace epoch(long epoch) {
    if (epoch > standing.get().lastEpoch() && !open.containsKey(epoch)) {
      parts.staging().begin(Spaces.ofEpoch(epoch));
      open.put(epoch, new Workspace(epoch, parts, outbox));
      epochs.set(List.copyOf(open.keySet()));
    }
    return open.get(epoch);
  }

  /** Takes a directive that is newer than all before it. */
  public void follow(Directive directive, long now) {
    var driven = new HashSet<Long>();
    for (Directive.Drive drive : directive.drafts()) {
      driven.add(drive.epoch());
      Objects.requireNonNull(epoch(drive.epoch()))
          .drive(drive, directive.standing().horizon(), now);
    }
    for (long epoch : epochs.get()) {
      if (epoch <= directive.standing().lastEpoch() && !driven.contains(epoch)) {
        open.remove(epoch);
        parts.staging().drop(Spaces.ofEpoch(epoch));
        epochs.set(List.copyOf(open.keySet()));
      }
    }
    if (!directive.standing().equals(standing.get())) {
      standing.set(directive.standing());
    }
  }

  public void receive(int from, Frame.Packet packet) {
    Workspace workspace = epoch(packet.epoch());
    if (workspace != null) {
      workspace.receive(from, packet);
    }
  }

  public void receive(int from, Frame.Ack ack, long now) {
    Workspace workspace = open.get(ack.epoch());
    if (workspace != null) {
      workspace.acknowledged(from, ack.number(), now);
    }
  }

  public void receive(int from, Frame.Hint hint, long now) {
    Workspace workspace = open.get(hint.epoch());
    if (workspace != null) {
      workspace.receive(from, hint, now);
    }
  }

  public boolean awaitsHint() {
    return !open.isEmpty() && open.values().stream().anyMatch(Workspace::awaitsHint);
  }

  public boolean work(long now) {
    boolean more = false;
    for (Workspace workspace : open.values()) {
      more |= workspace.work(now);
    }
    return more;
  }

  /** Returns whether there is news for the coordinator. */
  public boolean flush(long now) {
    boolean news = false;
    for (Workspace workspace : open.values()) {
      news |= workspace.flush(now);
    }
    return news;
  }

  public boolean isOpen() {
    return !open.isEmpty();
  }

  /** Whether the frontier waits for this partition's clock. */
  public boolean isBounding() {
    return open.values().stream()
        .anyMatch(workspace -> workspace.isApplying() && workspace.isActive());
  }

  public List<Report.Progress> progress(long now) {
    return open.values().stream().map(workspace -> workspace.progress(now)).toList();
  }

  /** See {@link Outbox.Host#holder}. */
  public long holder(Position action, long earlier) {
    for (Workspace workspace : open.values()) {
      if (workspace.holds(action)) {
        // An epoch that has no brief yet is known only by its messages.
        return workspace.repair() == 0 ? Long.MAX_VALUE : workspace.repair();
      }
    }
    if (earlier == 0 || !standing.get().openRepairs().contains(earlier)) {
      return 0;
    }
    Workspace redrafting = of(earlier);
    return redrafting == null || redrafting.isBehind(action) || !redrafting.isApplying()
        ? earlier
        : 0;
  }

  public List<Frame.Suspicion> suspicions(RowRef row, long cells, Position point) {
    return open.isEmpty()
        ? List.of()
        : open.values().stream()
            .map(workspace -> workspace.suspicion(row, cells, point))
            .filter(Objects::nonNull)
            .toList();
  }

  /** Opens the epochs that a source has warned of, so that {@link #admit} can heed them. */
  public void hear(List<Frame.Suspicion> suspicions) {
    suspicions.forEach(suspicion -> epoch(suspicion.epoch()));
  }

  /**
   * Whether a live run may commit.
   *
   * @param told what the source of each remote read said against it
   * @param amended it is a call with an amendment that is not final yet
   */
  public Admission admit(
      Origin origin,
      Run run,
      Function<Reads.Remote, List<Frame.Suspicion>> told,
      boolean amended,
      long now) {
    if (open.isEmpty()) {
      return Admission.CLEAN;
    }
    var taints = new ArrayList<Taint>(1);
    for (Workspace workspace : open.values()) {
      Taint taint = workspace.inspect(origin, run, told);
      boolean awaited =
          taint.isAwaited() || (taint.isBesieged() && origin instanceof Origin.Request);
      if (workspace.isApplying() && (taint.isWrong() || awaited || amended)) {
        if (taint.isWrong() && !workspace.isActive()) {
          // The frontier may already have passed this partition's clock.
          return new Admission(
              taint.hasStaleReceipt() ? Problem.STALE_RECEIPT : Problem.UNDER_REPAIR, List.of());
        }
        if (workspace.isFenced(now) || (origin instanceof Origin.Request && !run.isDone())) {
          return new Admission(Problem.UNDER_REPAIR, List.of());
        }
      }
      if (taint.joins()) {
        taints.add(taint);
      }
    }
    return new Admission(null, taints);
  }

  /** The answer of {@link #admit}. */
  public static final class Admission {
    private static final Admission CLEAN = new Admission(null, List.of());

    private final @Nullable Problem refusal;
    private final List<Taint> taints;

    private Admission(@Nullable Problem refusal, List<Taint> taints) {
      this.refusal = refusal;
      this.taints = taints;
    }

    public @Nullable Problem refusal() {
      return refusal;
    }

    /** Queues the action in each epoch in which it saw wrong values. */
    public void committed(Position position) {
      taints.forEach(taint -> taint.join(position));
    }
  }

  /**
   * What a repair that is being applied has said about a waiting call.
   *
   * @param isFinal the call must then run with this input, or two rows that feed each other would
   *     reinfect each other for ever
   * @param input null if the call is withdrawn
   */
  public record Correction(boolean isFinal, @Nullable String input) {}

  public @Nullable Correction correction(Delivery delivery) {
    for (Workspace workspace : open.values()) {
      Message.Amendment amendment =
          workspace.isApplying() ? workspace.amendments().latestFor(delivery) : null;
      if (amendment != null) {
        return new Correction(workspace.isFinal(amendment.position()), amendment.input());
      }
    }
    return null;
  }

  /** A call has run and left its lane. */
  public void callRan(Delivery delivery, boolean corrected) {
    for (Workspace workspace : open.values()) {
      if (corrected && workspace.isApplying()) {
        workspace.amendments().settled(delivery);
      }
      workspace.callRan(delivery.lane());
    }
  }

  public void callsArrived() {
    open.values().forEach(Workspace::callsArrived);
  }
}
