package io.tenure.peers.bare;

import java.io.IOException;

/** The model's threads run until the process ends, and a failure in any of them ends it. */
final class Threads {
  /** Work on sockets and files. */
  interface Work {
    void run() throws IOException, InterruptedException;
  }

  private Threads() {}

  static Thread start(Work work) {
    return Thread.ofPlatform().daemon().start(() -> orExit(work));
  }

  static void orExit(Work work) {
    try {
      work.run();
    } catch (IOException | InterruptedException | RuntimeException failed) {
      System.err.println("The model stopped: " + failed);
      System.exit(1);
    }
  }
}
