package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Watches what comes of the snapshots that a leader sends. JRaft would send the same one for ever
 * to a follower that finds it damaged, or that has a newer one: that follower accepts this one, and
 * cannot match the entries after it.
 */
final class Refills {
  private final Runnable verifySnapshot;
  private final Runnable takeSnapshot;

  /** By member, the index of a snapshot that it has accepted, until its log goes on from there. */
  private final Map<String, Long> unmatched = new ConcurrentHashMap<>();

  Refills(Runnable verifySnapshot, Runnable takeSnapshot) {
    this.verifySnapshot = verifySnapshot;
    this.takeSnapshot = takeSnapshot;
  }

  /** The callback to send a request with. Outside a refill, it is the one given. */
  InvokeCallback watch(String peer, Message request, InvokeCallback callback) {
    return switch (request) {
      case InstallSnapshotRequest install ->
          watchInstall(peer, install.getMeta().getLastIncludedIndex(), callback);
      case AppendEntriesRequest append -> watchAppend(peer, append.getPrevLogIndex(), callback);
      default -> callback;
    };
  }

  private InvokeCallback watchInstall(String peer, long index, InvokeCallback callback) {
    return (response, error) -> {
      if (response instanceof ErrorResponse refusal && SnapshotFiles.suggestsDamage(refusal)) {
        verifySnapshot.run();
      }
      if (response instanceof InstallSnapshotResponse done
          && done.getSuccess()
          && Objects.equals(unmatched.put(peer, index), index)) {
        takeSnapshot.run();
      }
      callback.complete(response, error);
    };
  }

  /** A heartbeat may name the start of the log, which every follower matches. */
  private InvokeCallback watchAppend(String peer, long previousIndex, InvokeCallback callback) {
    Long index = unmatched.get(peer);
    if (index == null || previousIndex < index) {
      return callback;
    }
    return (response, error) -> {
      if (response instanceof AppendEntriesResponse done && done.getSuccess()) {
        unmatched.remove(peer, index);
      }
      callback.complete(response, error);
    };
  }
}
