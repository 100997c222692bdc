package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JRaft's storage of snapshots, mended so that a fetch which was cut short cannot block the next.
 */
final class SnapshotFolder extends LocalSnapshotStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFolder.class);

  private final RaftOptions options;

  SnapshotFolder(Path folder, RaftOptions options) {
    super(folder.toString(), null, options);
    this.options = options;
  }

  /** JRaft drops the leftovers of another snapshot while it iterates over their names. */
  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    SnapshotWriter plain = super.create(fromEmpty);
    if (plain == null) {
      return null;
    }
    var writer =
        new LocalSnapshotWriter(plain.getPath(), this, options) {
          @Override
          public Set<String> listFiles() {
            return Set.copyOf(super.listFiles());
          }
        };
    return writer.init(null) ? writer : null;
  }

  /** After a fetch that throws, JRaft would take itself to be fetching for ever. */
  @Override
  public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copying) {
    var copier =
        new LocalSnapshotCopier() {
          @Override
          public void join() throws InterruptedException {
            try {
              super.join();
            } catch (IllegalStateException e) {
              LOG.warn("Fetching the snapshot {} failed", uri, e);
              setError(RaftError.EINTERNAL, "%s", e);
            }
          }
        };
    copier.setStorage(this);
    if (!copier.init(uri, copying)) {
      return null;
    }
    copier.start();
    return copier;
  }
}
