package io.tenure.peers.etcd;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.DeleteRangeRequest;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.LeaseGrantRequest;
import io.etcd.jetcd.api.LeaseGrpc;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.ResponseOp;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.tenure.peers.common.Peer;
import io.tenure.peers.common.Servers;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Each call is one transaction, sent straight to the leader. The epoch is the owner key's revision.
 */
final class EtcdPeer implements Peer {
  private static final int CONNECTIONS = 16;
  private static final ByteString OWNER = ByteString.copyFromUtf8("cluster-01/host-0001");

  private final List<KVGrpc.KVStub> stubs;
  private final long lease;

  EtcdPeer(int port) {
    stubs = Stream.generate(() -> KVGrpc.newStub(channel(port))).limit(CONNECTIONS).toList();
    var request = LeaseGrantRequest.newBuilder().setTTL(86_400).build();
    lease = LeaseGrpc.newBlockingStub(stubs.getFirst().getChannel()).leaseGrant(request).getID();
  }

  static ManagedChannel channel(int port) {
    return NettyChannelBuilder.forAddress(new InetSocketAddress(Servers.ADDRESS, port))
        .usePlaintext()
        .directExecutor()
        .build();
  }

  @Override
  public CompletableFuture<Grant> activate(int[] keys) {
    var txn = TxnRequest.newBuilder();
    for (int key : keys) {
      var own = PutRequest.newBuilder().setKey(ownerKey(key)).setValue(OWNER).setLease(lease);
      txn.addCompare(
              Compare.newBuilder()
                  .setKey(ownerKey(key))
                  .setTarget(Compare.CompareTarget.CREATE)
                  .setCreateRevision(0))
          .addSuccess(RequestOp.newBuilder().setRequestPut(own))
          .addSuccess(
              RequestOp.newBuilder()
                  .setRequestRange(RangeRequest.newBuilder().setKey(stateKey(key))));
    }
    return send(keys, txn).thenApply(EtcdPeer::grant);
  }

  @Override
  public CompletableFuture<Boolean> write(int[] keys, long epoch, List<ByteBuffer> states) {
    var txn = TxnRequest.newBuilder();
    for (int i = 0; i < keys.length; i++) {
      var put =
          PutRequest.newBuilder()
              .setKey(stateKey(keys[i]))
              .setValue(ByteString.copyFrom(states.get(i)));
      txn.addCompare(fence(keys[i], epoch)).addSuccess(RequestOp.newBuilder().setRequestPut(put));
    }
    return send(keys, txn).thenApply(TxnResponse::getSucceeded);
  }

  @Override
  public CompletableFuture<Boolean> release(int[] keys, long epoch) {
    var txn = TxnRequest.newBuilder();
    for (int key : keys) {
      var delete = DeleteRangeRequest.newBuilder().setKey(ownerKey(key));
      txn.addCompare(fence(key, epoch))
          .addSuccess(RequestOp.newBuilder().setRequestDeleteRange(delete));
    }
    return send(keys, txn).thenApply(TxnResponse::getSucceeded);
  }

  private static Grant grant(TxnResponse reply) {
    if (!reply.getSucceeded()) {
      throw new IllegalStateException("Wrong answer: a free object has an owner");
    }
    List<ByteBuffer> states =
        reply.getResponsesList().stream()
            .filter(ResponseOp::hasResponseRange)
            .map(read -> state(read.getResponseRange()).asReadOnlyByteBuffer())
            .toList();
    return new Grant(reply.getHeader().getRevision(), states);
  }

  private static ByteString state(RangeResponse read) {
    return read.getKvsCount() == 0 ? ByteString.EMPTY : read.getKvs(0).getValue();
  }

  private static Compare.Builder fence(int key, long epoch) {
    return Compare.newBuilder()
        .setKey(ownerKey(key))
        .setTarget(Compare.CompareTarget.MOD)
        .setModRevision(epoch);
  }

  private CompletableFuture<TxnResponse> send(int[] keys, TxnRequest.Builder txn) {
    var answer = new CompletableFuture<TxnResponse>();
    stubs
        .get(Math.floorMod((keys[0] * 0x9e3779b9) >> 16, CONNECTIONS))
        .txn(
            txn.build(),
            new StreamObserver<>() {
              @Override
              public void onNext(TxnResponse reply) {
                answer.complete(reply);
              }

              @Override
              public void onError(Throwable failure) {
                answer.completeExceptionally(failure);
              }

              @Override
              public void onCompleted() {}
            });
    return answer;
  }

  private static ByteString ownerKey(int key) {
    return ByteString.copyFromUtf8("o/" + key);
  }

  private static ByteString stateKey(int key) {
    return ByteString.copyFromUtf8("s/" + key);
  }
}
