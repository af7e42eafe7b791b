package io.tenure.peers.jraft;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.log.RocksDBSegmentLogStorage;
import com.alipay.sofa.jraft.util.RpcFactoryHelper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * One member. Arguments: its folder, all members, itself, its port for clients, how many objects,
 * and whether to use the segment log.
 */
final class Server {
  /** Keeps large entries out of RocksDB, which would write each of them again when it compacts. */
  private static final class SegmentLog extends DefaultJRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      return RocksDBSegmentLogStorage.builder(uri, options).setValueSizeThreshold(512).build();
    }
  }

  private Server() {}

  static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    PeerId self = JRaftUtils.getPeerId(args[2]);
    var options = new NodeOptions();
    options.setFsm(new Machine(Integer.parseInt(args[4])));
    options.setLogUri(folder.resolve("log").toString());
    options.setRaftMetaUri(folder.resolve("meta").toString());
    if (Boolean.parseBoolean(args[5])) {
      options.setServiceFactory(new SegmentLog());
    }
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
