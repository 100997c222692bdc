package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Sends a node's Raft requests. JRaft's own deadlines are ignored, because they follow the election
 * timeout, which varies here, and because a link notices a silent peer by itself.
 */
final class RaftClient {
  /** A vote that arrives later than this after it was asked for does not count. */
  static final Duration VOTE_LIFETIME = Duration.ofSeconds(2);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** The response comes only once the follower has fetched every file. */
  private static final Duration INSTALL_TIMEOUT = Duration.ofHours(12);

  private final Links links;
  private final Executor workers;

  RaftClient(Links links, Executor workers) {
    this.links = links;
    this.workers = workers;
  }

  /** The callback never runs inside this call, during which JRaft holds its locks. */
  void call(String node, Message request, InvokeCallback callback) {
    Lane lane = request instanceof GetFileRequest ? Lane.SNAPSHOTS : Lane.RAFT;
    Duration timeout =
        switch (request) {
          case RequestVoteRequest _ -> VOTE_LIFETIME;
          case InstallSnapshotRequest _ -> INSTALL_TIMEOUT;
          default -> TIMEOUT;
        };
    boolean append = request instanceof AppendEntriesRequest;
    Thread caller = Thread.currentThread();
    boolean[] returned = {false};
    var _ =
        links
            .request(node, lane, Wire.encode(request), timeout)
            .thenApply(Wire::decode)
            .whenComplete(
                (response, error) -> {
                  boolean nested = Thread.currentThread().equals(caller) && !returned[0];
                  // Handling an acknowledgement on the event loop saves a wake-up for each entry.
                  if (append && !nested) {
                    callback.complete(response, error);
                  } else {
                    workers.execute(() -> callback.complete(response, error));
                  }
                });
    returned[0] = true;
  }

  CompletableFuture<Wire.Answer> status(String node, String group, boolean confirm) {
    return links
        .request(node, Lane.RAFT, Wire.encode(new Wire.Question(group, confirm)), STATUS_TIMEOUT)
        .thenApply(
            bytes -> {
              if (Wire.isStatus(bytes)) {
                return Wire.answer(bytes);
              }
              throw new IllegalStateException(((ErrorResponse) Wire.decode(bytes)).getErrorMsg());
            });
  }
}
