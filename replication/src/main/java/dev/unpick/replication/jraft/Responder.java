package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.google.protobuf.Message;
import java.util.function.Consumer;

/** Where JRaft puts its response to one request. */
record Responder(String peer, Consumer<Message> respond) implements RpcContext {
  static RpcRequestClosure of(String peer, Consumer<Message> respond) {
    return new RpcRequestClosure(new Responder(peer, respond));
  }

  @Override
  public void sendResponse(Object response) {
    respond.accept((Message) response);
  }

  @Override
  public Connection getConnection() {
    throw new UnsupportedOperationException("Only JRaft's own request processors need this");
  }

  @Override
  public String getRemoteAddress() {
    return peer;
  }
}
