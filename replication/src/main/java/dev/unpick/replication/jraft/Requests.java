package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;

/** Requests that a replica makes of its own JRaft node, where that has no method for the job. */
final class Requests {
  private Requests() {}

  /** Granted unless a vote was already cast in the term, whatever the log holds. */
  static RequestVoteRequest voteForSelf(NodeImpl node, long term) {
    String self = node.getServerId().toString();
    return RequestVoteRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(self)
        .setPeerId(self)
        .setPreVote(false)
        .setTerm(term)
        .setLastLogTerm(Long.MAX_VALUE)
        .setLastLogIndex(Long.MAX_VALUE)
        .build();
  }

  static TimeoutNowRequest timeoutNow(NodeImpl node, long term) {
    String self = node.getServerId().toString();
    return TimeoutNowRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(self)
        .setPeerId(self)
        .setTerm(term)
        .build();
  }

  static ReadIndexRequest readIndex(NodeImpl node) {
    return ReadIndexRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(node.getServerId().toString())
        .build();
  }

  static RpcRequestClosure unheard() {
    return Responder.of("self", _ -> {});
  }
}
