package dev.unpick.core.repair;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Growth;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import org.jspecify.annotations.Nullable;

/** The state of one epoch that drafting and publishing share. All of it is in the epoch's space. */
record Desk(
    long epoch,
    Parts parts,
    Rulings rulings,
    WorkQueue queue,
    Drafts drafts,
    DraftValues values,
    RemoteValues remote,
    Messenger messenger,
    Tallies tallies,
    Pace pace,
    Growth growth,
    ChainSigns signs,
    Register<Position> frontier,
    Fencing fencing) {
  static Desk open(long epoch, Parts parts) {
    int space = Spaces.ofEpoch(epoch);
    var drafts = new Drafts(parts, space);

    Register<Position> frontier =
        parts.staging().register(space, 'F', Codec.POSITION, Position.START);
    return new Desk(
        epoch,
        parts,
        new Rulings(parts.staging(), space, parts.revocations()),
        new WorkQueue(parts, space),
        drafts,
        new DraftValues(epoch, parts, drafts),
        new RemoteValues(parts.staging(), space),
        new Messenger(parts, space, epoch),
        new Tallies(parts.staging(), space),
        new Pace(parts.settings().sliceSteps()),
        new Growth(),
        new ChainSigns(),
        frontier,
        new Fencing(parts, space, drafts, frontier));
  }

  /** The action at a position, which may so far exist only in this epoch. */
  @Nullable Revised action(Position position, @Nullable Action created) {
    Revised stored = parts.history().get(position);
    return stored != null || created == null ? stored : Revised.never(created);
  }

  /** The run of a request that counts in this epoch. */
  Run draftedRun(Position position) {
    Draft draft = drafts.get(position);
    if (draft != null && draft.revision() != null) {
      return draft.revision().run();
    }
    Revised stored = parts.history().get(position);
    return stored == null ? Run.CANCELLED : stored.current();
  }

  /** The input that a call has been given last, or null if it is withdrawn. */
  @Nullable String offered(Position position) {
    Visit queued = queue.get(position);
    if (queued != null && queued.offer() != null) {
      return queued.offer().input();
    }
    Draft draft = drafts.get(position);
    if (draft != null) {
      return draft.offered();
    }
    Revised stored = parts.history().get(position);
    return stored == null ? null : stored.offered();
  }
}
