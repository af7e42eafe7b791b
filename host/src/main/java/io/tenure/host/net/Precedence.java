package io.tenure.host.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the control thread, and what calls wait for in a failover, ahead of the host's other
 * threads. A failover fills every core, just when those have most to do. See journal/lost-rack.md.
 */
public final class Precedence {
  /** In niceness. A thread that is ahead by this weighs as much as nine others. */
  private static final int LEAD = 10;

  private static final int THIS_THREAD = 0;
  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_OTHER = 0;

  /** The threads that it starts would otherwise inherit a negative niceness. */
  private static final int SCHED_RESET_ON_FORK = 0x4000_0000;

  /** Only inside a container whose threads share one weight against the machine's others. */
  private static final Path CONTAINERS_WEIGHT = Path.of("/sys/fs/cgroup/cpu.weight");

  /** The niceness of the thread that has claimed its place; null until one has. */
  private static volatile @Nullable Integer first;

  private Precedence() {}

  /** False, and as good as nothing changes, if Linux allows no way. */
  public static boolean claimForThisThread() {
    return "Linux".equals(System.getProperty("os.name"))
        && claim(ProcessHandle.current().pid() == 1 && Files.exists(CONTAINERS_WEIGHT));
  }

  /**
   * Going ahead takes a privilege, and holding the others back does not. But that would also put
   * them behind other programs.
   *
   * @param alone whether niceness ranks this process's threads only among themselves
   */
  static boolean claim(boolean alone) {
    int policy = SCHED_OTHER | SCHED_RESET_ON_FORK;
    try (Arena arena = Arena.ofConfined()) {
      // Any other policy is an operator's choice.
      if (call(Linux.GET_POLICY, THIS_THREAD) != SCHED_OTHER
          || call(Linux.SET_POLICY, THIS_THREAD, policy, arena.allocate(JAVA_INT)) != 0) {
        return false;
      }
    }
    int usual = call(Linux.GET_NICENESS, PRIO_PROCESS, THIS_THREAD);
    if (setNiceness(THIS_THREAD, usual - LEAD)) {
      first = usual - LEAD;
    } else if (alone && holdOthersAt(usual + LEAD)) {
      first = usual;
    } else {
      return false;
    }
    return true;
  }

  /** For a thread that the claimant has just started: it goes beside that, or among the rest. */
  static void placeThisThread(boolean ahead) {
    Integer niceness = first;
    if (niceness != null) {
      setNiceness(THIS_THREAD, ahead ? niceness : niceness + LEAD);
    }
  }

  private static boolean holdOthersAt(int niceness) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      Path own = Path.of("/proc/thread-self").toRealPath().getFileName();
      threads
          .map(Path::getFileName)
          .filter(thread -> !thread.equals(own))
          .forEach(thread -> setNiceness(Integer.parseInt(thread.toString()), niceness));
      return true;
    } catch (IOException noProc) {
      return false;
    }
  }

  private static boolean setNiceness(int thread, int niceness) {
    return call(Linux.SET_NICENESS, PRIO_PROCESS, thread, niceness) == 0;
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Linked at first use, which only Linux comes to. */
  private static final class Linux {
    static final MethodHandle GET_POLICY = function("sched_getscheduler", JAVA_INT);
    static final MethodHandle SET_POLICY =
        function("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
    static final MethodHandle GET_NICENESS = function("getpriority", JAVA_INT, JAVA_INT);
    static final MethodHandle SET_NICENESS = function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
  }
}
