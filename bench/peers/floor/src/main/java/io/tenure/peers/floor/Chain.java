package io.tenure.peers.floor;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;

/** One writer: a client asks a primary, which asks a backup, which appends and syncs. */
record Chain(Path file, int bytes, ExecutorService threads) {
  private interface Work {
    void run(ByteBuffer message) throws IOException;
  }

  /** In microseconds. The next request goes when the last is answered. */
  Histogram measure(Duration warmUp, Duration span)
      throws IOException, InterruptedException, ExecutionException {
    var waits = new Histogram(3);
    try (var log = FileChannel.open(file, CREATE_NEW, APPEND);
        var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      Future<?> backup;
      Future<?> primary;
      try (SocketChannel toBackup = connect(listener)) {
        backup =
            serve(
                listener,
                message -> {
                  send(log, message);
                  log.force(false);
                });
        try (SocketChannel toPrimary = connect(listener)) {
          primary = serve(listener, message -> ask(toBackup, message));
          ByteBuffer message = ByteBuffer.allocateDirect(bytes);
          long from = System.nanoTime() + warmUp.toNanos();
          for (long began = System.nanoTime();
              began - from < span.toNanos();
              began = System.nanoTime()) {
            ask(toPrimary, message);
            if (began - from >= 0) {
              waits.recordValue((System.nanoTime() - began) / 1000);
            }
          }
        }
      }
      primary.get();
      backup.get();
    }
    return waits;
  }

  private Future<?> serve(ServerSocketChannel listener, Work work) throws IOException {
    SocketChannel caller = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
    return threads.submit(
        () -> {
          try (caller) {
            ByteBuffer message = ByteBuffer.allocateDirect(bytes);
            while (receive(caller, message)) {
              work.run(message);
              send(caller, message);
            }
          }
          return null;
        });
  }

  private static SocketChannel connect(ServerSocketChannel listener) throws IOException {
    return SocketChannel.open(listener.getLocalAddress())
        .setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  private static void ask(SocketChannel server, ByteBuffer message) throws IOException {
    send(server, message);
    if (!receive(server, message)) {
      throw new IOException("A writer stopped. Is the disk full?");
    }
  }

  private static void send(ByteChannel out, ByteBuffer message) throws IOException {
    for (message.clear(); message.hasRemaining(); ) {
      out.write(message);
    }
  }

  private static boolean receive(SocketChannel in, ByteBuffer message) throws IOException {
    for (message.clear(); message.hasRemaining(); ) {
      if (in.read(message) < 0) {
        return false;
      }
    }
    return true;
  }
}
