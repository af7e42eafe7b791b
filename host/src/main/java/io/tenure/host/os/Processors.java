package io.tenure.host.os;

/** What the machine, its limits or {@code -XX:ActiveProcessorCount} leave to this process. */
public final class Processors {
  private Processors() {}

  /**
   * Whether two loops and a disk writer can each have one. With fewer, the host is taken to share
   * them, and whatever adds wake-ups or switches only lengthens the queue for them.
   */
  public static boolean areAmple() {
    return Runtime.getRuntime().availableProcessors() >= 3;
  }
}
