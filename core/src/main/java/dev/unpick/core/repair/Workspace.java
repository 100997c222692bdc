package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Report;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.scout.Signal;
import dev.unpick.core.state.Growth;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One epoch of one repair in one partition. Until it is applied, it is a plan. */
public final class Workspace {
  /** How many drafts a slice may publish for each visit that it may make. */
  private static final int PER_VISIT = 2;

  /** About a full packet. */
  private static final int MESSAGES_PER_SLICE = 64;

  private final Desk desk;
  private final Scouting scouting;
  private final Parts parts;
  private final Notices notices;
  private final Amendments amendments;
  private final Drafter drafter;
  private final Publisher publisher;
  private final HandFixes handFixes;
  private final ProvisionalSerials serials;
  private final Register<Boolean> applying;
  private final Register<Position> frontier;

  /** The latest notice that the frontier has not passed, or the start. */
  private final Register<Position> latestNotice;

  private boolean news = true;

  Workspace(long epoch, Parts parts, Outbox outbox) {
    int space = Spaces.ofEpoch(epoch);
    this.parts = parts;
    desk = Desk.open(epoch, parts);
    notices = new Notices(desk);
    var guesses = new Guesses(desk, space);
    amendments = new Amendments(desk, space, guesses);
    scouting = new Scouting(desk, guesses, new Surveyor(desk, amendments));
    var guards = new GuardWatch(desk, space);
    publisher = new Publisher(desk, outbox, guards);
    applying =
        parts.staging().register(space, 'y', new Codec<>(Encoder::flag, Decoder::flag), false);
    handFixes = new HandFixes(desk, space);
    serials = new ProvisionalSerials(desk, space, applying);
    drafter = new Drafter(desk, outbox, notices, scouting, guards, handFixes, serials);
    frontier = desk.frontier();
    latestNotice = parts.staging().register(space, 'N', Codec.POSITION, Position.START);
  }

  /** 0 until the coordinator's brief arrives. */
  public long repair() {
    return desk.rulings().repair();
  }

  public Drafts drafts() {
    return desk.drafts();
  }

  Amendments amendments() {
    return amendments;
  }

  boolean isApplying() {
    return applying.get();
  }

  boolean isFinal(Position position) {
    return position.isBefore(frontier.get());
  }

  boolean isFenced(long now) {
    return desk.fencing().isUp(now);
  }

  /** Once a partition has been seen idle, only a repair message may make it active again. */
  boolean isActive() {
    return desk.rulings().count() == 0
        || !desk.queue().isEmpty()
        || !amendments.isEmpty()
        || !serials.lowMark().equals(Position.END)
        || !scouting.lowMark().equals(Position.END)
        || !latestNotice.get().equals(Position.START)
        || !desk.drafts().firstUnpublished().equals(Position.END);
  }

  void drive(Directive.Drive drive, long horizon, long now) {
    if (drive.brief() != null) {
      desk.rulings().take(drive.brief(), horizon, desk.queue());
      news = true;
    }
    desk.messenger().forget(drive.reported());
    scouting.safeUpTo(drive.drafted());
    if (drive.applying() && !applying.get()) {
      applying.set(true);
      news = true;
    }
    if (frontier.get().isBefore(drive.frontier())) {
      frontier.setLazily(drive.frontier());
      if (!latestNotice.get().equals(Position.START) && isFinal(latestNotice.get())) {
        latestNotice.set(Position.START);
        news = true;
      }
    }
    if (drive.applying() && isActive()) {
      parts.clock().advance(drive.clock());
    }
    desk.fencing().drive(drive, now);
  }

  void receive(int from, Frame.Packet packet) {
    desk.messenger().links().receive(from, packet);
  }

  private void take(Message message, int from) {
    parts.clock().advance(message.position().clock());
    switch (message) {
      case Message.Amendment amendment -> amendments.receive(from, amendment);
      case Message.Notice notice -> {
        notices.receive(from, notice);
        latestNotice.set(Position.max(latestNotice.get(), notice.position()));
      }
      case Message.Ask ask -> notices.receive(from, ask);
      case Message.Answer answer -> notices.receive(from, answer);
    }
  }

  void receive(int from, Frame.Hint hint, long now) {
    scouting.receive(from, Signal.CODEC.decode(hint.signal()), now);
    news = true;
  }

  boolean awaitsHint() {
    return scouting.isUnderway();
  }

  void callRan(Delivery.Lane lane) {
    if (!amendments.isEmpty()) {
      amendments.callRan(lane);
    }
  }

  void callsArrived() {
    amendments.callsArrived();
  }

  void acknowledged(int by, long packet, long now) {
    desk.messenger().links().acknowledged(by, packet, now);
  }

  /** One slice. Returns whether there is more to do before the next drain. */
  boolean work(long now) {
    Growth growth = desk.growth();
    if (!hasWork() || growth.isFull()) {
      return false;
    }
    int steps = parts.settings().sliceSteps();
    // A quiet partition's clock lags, and would make old notices look recent.
    parts.clock().advance(now);
    if (growth.wasFull()) {
      // Or large drafts would take the room of every drain.
      publisher.work(PER_VISIT * steps, frontier.get(), now);
    }
    // Messages go first: drafting without them would only have to be done again.
    Links<Message> links = desk.messenger().links();
    for (int taken = 0; taken < MESSAGES_PER_SLICE && links.hasArrivals() && !growth.isFull(); ) {
      long held = parts.staging().heldBytes();
      taken += links.take(this::take);
      links.loopBack(parts.id(), now);
      growth.add(parts.staging().heldBytes() - held);
    }
    serials.queueSome(steps);
    if (!links.hasArrivals()) {
      drafter.work(steps, frontier.get(), now);
    }
    scouting.work(steps, now);
    publisher.work(PER_VISIT * steps, frontier.get(), now);
    links.loopBack(parts.id(), now);
    news = true;
    return hasWork() && !growth.isFull();
  }

  private boolean hasWork() {
    boolean drafting = !desk.queue().isEmpty() && scouting.admits(desk.queue().firstPosition());
    return desk.rulings().count() > 0
        && (drafting
            || !serials.lowMark().equals(Position.END)
            || scouting.hasWork()
            || desk.messenger().links().hasArrivals()
            || isFinal(desk.drafts().firstUnpublished()));
  }

  /** Whether an action's outside effects must wait. */
  boolean holds(Position position) {
    return desk.drafts().get(position) != null || desk.queue().get(position) != null;
  }

  /** Whether drafting has yet to get as far as a position. */
  boolean isBehind(Position position) {
    return !position.isBefore(desk.queue().firstPosition());
  }

  /** What a reader elsewhere must be told about some cells at a read point, if anything. */
  Frame.@Nullable Suspicion suspicion(RowRef row, long cells, Position point) {
    long wrong;
    if (row.table() == RowRef.ANSWERS) {
      wrong = desk.drafts().get(Position.parse(row.key())) == null ? 0 : cells;
    } else {
      wrong = desk.drafts().wrongCells(row, cells & parts.schema().cells(row.table()), point);
    }
    long awaited =
        (desk.queue().awaitedCells(row) & cells) | desk.fencing().besiegedCells(row, cells);
    return (wrong | awaited) == 0 ? null : new Frame.Suspicion(desk.epoch(), wrong, awaited);
  }

  Taint inspect(Origin origin, Run run, Function<Reads.Remote, List<Frame.Suspicion>> told) {
    return new Taint(desk, run.reads(), handFixes, handFixes.impliedReads(origin, run), told);
  }

  /** Returns whether the coordinator should hear of this epoch soon. */
  boolean flush(long now) {
    desk.growth().drained();
    scouting.tick(now);
    desk.messenger().links().flush(now);
    if (news) {
      desk.tallies().flush();
    }
    return news;
  }

  Report.Progress progress(long now) {
    news = false;
    Position lowMark =
        Position.min(
            desk.queue().firstPosition(), Position.min(amendments.lowMark(), scouting.lowMark()));
    lowMark = Position.min(lowMark, serials.lowMark());
    if (applying.get() && isActive()) {
      lowMark = Position.min(lowMark, Position.before(parts.clock().advance(now) + 1));
    }
    return new Report.Progress(
        desk.epoch(),
        desk.rulings().count(),
        applying.get(),
        lowMark,
        desk.messenger().sent(),
        desk.messenger().links().received(),
        desk.tallies().get());
  }
}
