package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the calls of JRaft's state machine thread into a {@link LogListener}'s. */
final class Applier extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  private final RaftGroup group;
  private final LogListener listener;

  private volatile Position loadedSnapshot = Position.START;
  private volatile long appliedIndex;
  private long lastTermLed;

  Applier(RaftGroup group, LogListener listener) {
    this.group = group;
    this.listener = listener;
  }

  long appliedIndex() {
    return Math.max(appliedIndex, loadedSnapshot.index());
  }

  Position loadedSnapshot() {
    return loadedSnapshot;
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      appliedIndex = entries.getIndex();
      if (!(entries.done() instanceof ProposalWindow.Slot slot && slot.commit(appliedIndex))) {
        ByteBuffer data = entries.getData();
        listener.committed(
            entries.getIndex(), data == null ? ByteBuffer.allocate(0) : data.slice());
      }
    }
  }

  @Override
  public void onLeaderStart(long term) {
    if (term == lastTermLed) {
      // After a handover that failed, JRaft resumes the term with its proposals still undecided.
      group.standAgain(term);
      return;
    }
    lastTermLed = term;
    LOG.info("{}: leading in term {}", group.name(), term);
    listener.leadershipStarted(term);
  }

  @Override
  public void onLeaderStop(Status status) {
    LOG.info("{}: no longer leading: {}", group.name(), status.getErrorMsg());
    listener.leadershipEnded();
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    LOG.info(
        "{}: following {} in term {}",
        group.name(),
        change.getLeaderId().getIp(),
        change.getTerm());
  }

  @Override
  public void onConfigurationCommitted(Configuration members) {
    LOG.info("{}: the members are {}", group.name(), Peers.names(members));
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    var _ =
        listener
            .saveSnapshot(Path.of(writer.getPath()))
            .thenAccept(files -> SnapshotFiles.seal(writer, writer.getCurrentMeta(), files))
            .whenComplete(
                (_, error) -> {
                  if (error == null) {
                    // JRaft starts no fetch while it saves.
                    group.dropStaged();
                    done.run(Status.OK());
                  } else {
                    LOG.warn("{}: no snapshot was saved: {}", group.name(), error.getMessage());
                    // Not EIO, on which JRaft would stop a replica that can well carry on.
                    done.run(new Status(RaftError.ECANCELED, "The snapshot was not saved"));
                  }
                });
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    boolean fetched = group.isStarted();
    try {
      SnapshotFiles.checkSeal(reader);
      if (!fetched) {
        group.checkLogFollows(reader.load().getLastIncludedIndex());
      }
      listener.loadSnapshot(Path.of(reader.getPath()), fetched);
    } catch (IOException | RuntimeException e) {
      group.fail(e);
      return false;
    }
    SnapshotMeta meta = reader.load();
    loadedSnapshot = new Position(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    if (fetched) {
      LOG.info("{}: installed a snapshot up to entry {}", group.name(), loadedSnapshot.index());
    }
    return true;
  }

  @Override
  public void onError(RaftException error) {
    group.fail(new IOException(error.getStatus().getErrorMsg(), error));
  }
}
