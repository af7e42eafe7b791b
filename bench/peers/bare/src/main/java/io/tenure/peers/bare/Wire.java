package io.tenure.peers.bare;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One end of a connection. A message is a length, the length of its answer, and filler. */
final class Wire {
  /** Told of each request. */
  interface Handler {
    void request(int bytes, int answerBytes);
  }

  static final int MOST_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final SocketChannel socket;
  private final Queue<Runnable> unanswered = new ConcurrentLinkedQueue<>();
  private final ByteBuffer out = ByteBuffer.allocateDirect(4 * MOST_BYTES);

  Wire(SocketChannel socket) throws IOException {
    this.socket = socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  /** Answers come in the order of the calls. */
  synchronized void call(int bytes, int answerBytes, Runnable answered) {
    unanswered.add(answered);
    put(bytes, answerBytes);
  }

  void answer(int bytes) {
    put(bytes, 0);
  }

  synchronized void flush() {
    Threads.orExit(
        () -> {
          for (out.flip(); out.hasRemaining(); ) {
            socket.write(out);
          }
          out.clear();
        });
  }

  void readAnswers(Runnable afterEachRead) {
    readRequests((_, _) -> unanswered.remove().run(), afterEachRead);
  }

  void readRequests(Handler handler, Runnable afterEachRead) {
    Threads.start(
        () -> {
          var in = ByteBuffer.allocateDirect(2 * MOST_BYTES);
          for (; socket.read(in) >= 0; in.compact()) {
            for (in.flip(); holdsMessage(in); ) {
              int bytes = in.getInt();
              handler.request(bytes, in.getInt());
              in.position(in.position() + bytes);
            }
            afterEachRead.run();
          }
        });
  }

  private synchronized void put(int bytes, int answerBytes) {
    if (out.remaining() < HEADER_BYTES + bytes) {
      flush();
    }
    out.putInt(bytes).putInt(answerBytes).position(out.position() + bytes);
  }

  private static boolean holdsMessage(ByteBuffer in) {
    return in.remaining() >= HEADER_BYTES
        && in.remaining() - HEADER_BYTES >= in.getInt(in.position());
  }
}
