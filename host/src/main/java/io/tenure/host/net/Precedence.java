package io.tenure.host.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/**
 * Puts a thread ahead of its machine's others. A failover fills every core, just when the thread
 * that keeps leases alive has most to do. See journal/bugs/hosts/killed-rack-costs-leases.md.
 */
public final class Precedence {
  /** It then weighs as much as nine others. */
  private static final int NICENESS = -10;

  private static final int THIS_THREAD = 0;
  private static final int SCHED_OTHER = 0;

  /** The threads that it starts would otherwise inherit its place. */
  private static final int SCHED_RESET_ON_FORK = 0x4000_0000;

  private Precedence() {}

  /** False, and as good as nothing changes, unless Linux lets this process lower a niceness. */
  public static boolean claimForThisThread() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return false;
    }
    MethodHandle getPolicy = function("sched_getscheduler", JAVA_INT);
    MethodHandle setPolicy = function("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
    MethodHandle nice = function("nice", JAVA_INT);
    try (Arena arena = Arena.ofConfined()) {
      int policy = SCHED_OTHER | SCHED_RESET_ON_FORK;
      // Any other policy is an operator's choice.
      return (int) getPolicy.invokeExact(THIS_THREAD) == SCHED_OTHER
          && (int) setPolicy.invokeExact(THIS_THREAD, policy, arena.allocate(JAVA_INT)) == 0
          && (int) nice.invokeExact(NICENESS) != -1;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
