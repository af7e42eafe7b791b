package io.tenure.peers.jraft;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * Pipelined frames on a socket, flushed whenever none waits. The load's window bounds the queue.
 */
final class Frames {
  private static final int BUFFER_BYTES = 128 << 10;

  private final BlockingQueue<byte[]> outbox = new LinkedBlockingQueue<>();
  private final DataInputStream in;
  private final DataOutputStream out;

  Frames(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
  }

  void start(Consumer<byte[]> receiver, Consumer<Exception> onEnd) {
    Thread.ofPlatform().daemon().start(() -> read(receiver, onEnd));
    Thread.ofPlatform().daemon().start(() -> write(onEnd));
  }

  void send(byte[] frame) {
    outbox.add(frame);
  }

  private void read(Consumer<byte[]> receiver, Consumer<Exception> onEnd) {
    try {
      while (true) {
        var frame = new byte[in.readInt()];
        in.readFully(frame);
        receiver.accept(frame);
      }
    } catch (IOException closed) {
      onEnd.accept(closed);
    }
  }

  private void write(Consumer<Exception> onEnd) {
    try {
      while (true) {
        byte[] frame = outbox.take();
        out.writeInt(frame.length);
        out.write(frame);
        if (outbox.isEmpty()) {
          out.flush();
        }
      }
    } catch (IOException | InterruptedException closed) {
      onEnd.accept(closed);
    }
  }
}
