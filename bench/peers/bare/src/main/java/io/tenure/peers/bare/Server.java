package io.tenure.peers.bare;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A primary to its clients and a backup to its peers. Whichever thread learns that a change is done
 * answers it, so the only hand-over is to the log.
 */
final class Server {
  private final List<Wire> backups = new ArrayList<>();
  private final List<Wire> callers = new CopyOnWriteArrayList<>();
  private final Log log;

  Server(Path file) throws IOException {
    log = new Log(file, this::sendAnswers);
  }

  void replicateTo(Server backup) throws IOException {
    Wire[] ends = connect();
    backup.callers.add(ends[1]);
    ends[1].readRequests((bytes, _) -> backup.log.append(bytes, () -> ends[1].answer(0)), () -> {});
    ends[0].readAnswers(this::sendAnswers);
    backups.add(ends[0]);
  }

  /** Returns the client's end. */
  Wire admitClient() throws IOException {
    Wire[] ends = connect();
    callers.add(ends[1]);
    ends[1].readRequests(
        (bytes, answerBytes) -> commit(bytes, () -> ends[1].answer(answerBytes)),
        () -> backups.forEach(Wire::flush));
    return ends[0];
  }

  private void commit(int bytes, Runnable committed) {
    var missing = new AtomicInteger(1 + backups.size());
    Runnable synced =
        () -> {
          if (missing.decrementAndGet() == 0) {
            committed.run();
          }
        };
    backups.forEach(backup -> backup.call(bytes, 0, synced));
    log.append(bytes, synced);
  }

  private void sendAnswers() {
    callers.forEach(Wire::flush);
  }

  private static Wire[] connect() throws IOException {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var listener = ServerSocketChannel.open().bind(anyPort)) {
      var near = new Wire(SocketChannel.open(listener.getLocalAddress()));
      return new Wire[] {near, new Wire(listener.accept())};
    }
  }
}
