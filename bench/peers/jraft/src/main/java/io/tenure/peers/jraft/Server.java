package io.tenure.peers.jraft;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.util.RpcFactoryHelper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * One member. Arguments: its folder, all members, itself, its port for clients, how many objects.
 */
final class Server {
  private Server() {}

  static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    PeerId self = JRaftUtils.getPeerId(args[2]);
    var options = new NodeOptions();
    options.setFsm(new Machine(Integer.parseInt(args[4])));
    options.setLogUri(folder.resolve("log").toString());
    options.setRaftMetaUri(folder.resolve("meta").toString());
    options.setElectionTimeoutMs(3000);
    options.setInitialConf(JRaftUtils.getConfiguration(args[1]));
    options.getRaftOptions().setSync(true);
    options.getRaftOptions().setApplyBatch(256);

    // The stock factory would listen on every interface.
    RpcFactoryHelper.rpcFactory().ensurePipeline();
    var rpc = new BoltRpcServer(new RpcServer(self.getIp(), self.getPort(), true));
    RaftRpcServerFactory.addRaftRequestProcessors(rpc);
    Node node = new RaftGroupService("peer", self, options, rpc).start();

    try (var listener =
        new ServerSocket(Integer.parseInt(args[3]), 50, InetAddress.getLoopbackAddress())) {
      while (true) {
        var client = new Frames(listener.accept());
        client.start(
            request ->
                node.apply(new Task(ByteBuffer.wrap(request), new Machine.Call(client, request))),
            _ -> {});
      }
    }
  }
}
