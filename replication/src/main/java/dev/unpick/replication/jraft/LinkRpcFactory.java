package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Found by JRaft's service loader. It makes JRaft send through its group, in place of Bolt. */
@SPI(priority = 10)
public final class LinkRpcFactory implements RaftRpcFactory {
  /** The options are all that JRaft passes to a client, so they carry the group. */
  static final class Options extends NodeOptions {
    final RaftGroup group;

    Options(RaftGroup group) {
      this.group = group;
    }
  }

  public LinkRpcFactory() {}

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("Requests arrive through RaftService");
  }

  private static final class Client implements RpcClient {
    private @Nullable RaftGroup group;

    @Override
    public boolean init(RpcOptions options) {
      group = ((Options) options).group;
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint peer, Object request, InvokeContext context, InvokeCallback done, long timeout) {
      Objects.requireNonNull(group).send(peer.getIp(), (Message) request, done);
    }

    // Links dial on demand. If told no, JRaft would wait for a connection while holding its lock.
    @Override
    public boolean checkConnection(Endpoint peer) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
      return true;
    }

    @Override
    public Object invokeSync(Endpoint peer, Object request, InvokeContext context, long timeout) {
      throw new UnsupportedOperationException("JRaft only blocks to check a connection");
    }

    @Override
    public void closeConnection(Endpoint peer) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
  }
}
