package dev.unpick.node.transport;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A replica on this node, as the transport sees it. No method blocks. */
public interface LocalReplica {
  /** The result fails only with {@link NotLeaderException}. */
  CompletableFuture<List<Reply>> submit(List<? extends Command> commands, ReplySink each);

  /** Returns false if this replica does not lead. */
  boolean deliver(byte[] message);

  /** The node that this replica follows or is, if any. */
  @Nullable String leader();

  /** Nothing was done, so the same commands can safely go elsewhere. */
  final class NotLeaderException extends Exception {
    private static final long serialVersionUID = 1;

    public NotLeaderException() {
      super(null, null, false, false);
    }
  }
}
