package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.net.EventLoop;
import io.tenure.client.port.Connection;
import io.tenure.protocol.wire.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThrowingListenerTest implements Connection.Listener {
  private final CompletableFuture<Long> next = new CompletableFuture<>();
  private final CompletableFuture<Throwable> reported = new CompletableFuture<>();

  @Test
  void theAnswerAfterOneWhoseCallbackThrewStillArrives() throws IOException {
    try (var host = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var loop = new EventLoop(null)) {
      loop.execute(
          () -> {
            Thread.currentThread().setUncaughtExceptionHandler((on, bug) -> reported.complete(bug));
            loop.connect("127.0.0.1:" + host.getLocalPort(), this);
          });
      try (Socket socket = host.accept()) {
        var frames = ByteBuffer.allocate(64);
        for (long id = 1; id <= 2; id++) {
          byte[] body = Response.newBuilder().setId(id).build().toByteArray();
          frames.putInt(body.length).put(body);
        }
        socket.getOutputStream().write(frames.array(), 0, frames.position());
        assertThat(next.join()).isEqualTo(2);
        assertThat(reported.join()).hasMessage("a callback's bug");
      }
    }
  }

  @Override
  public void received(Response response) {
    if (response.getId() == 1) {
      throw new IllegalStateException("a callback's bug");
    }
    next.complete(response.getId());
  }

  @Override
  public void receiving() {}

  @Override
  public void closed(String reason, boolean reached) {
    next.completeExceptionally(new IOException(reason));
  }
}
