package io.tenure.core.controller.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import io.microraft.impl.util.ArrayRingbuffer;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Two mends that need members which MicroRaft hides. A host does not start if either is gone. */
final class Internals {
  private static final Method TASK_BODY;
  private static final Field RING;

  static {
    try {
      TASK_BODY = opened(RaftNodeStatusAwareTask.class.getDeclaredMethod("doRun"));
      RING = opened(RaftLog.class.getDeclaredField("log"));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the MicroRaft that Tenure was built for", e);
    }
  }

  private Internals() {}

  /** The task's own {@code run} would log an exception, and go on with half-changed state. */
  static void runUncaught(RaftNodeStatusAwareTask task) {
    try {
      TASK_BODY.invoke(task);
    } catch (InvocationTargetException bug) {
      throw new IllegalStateException(
          "Raft failed in " + task.getClass().getSimpleName(), bug.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  /**
   * Empties a log that ends before a snapshot's index, and moves it there. The library would clear
   * one slot for each index on the way, which for a new voter is the log's whole age.
   */
  static void skipTo(RaftLog log, long index) {
    try {
      var ring = (ArrayRingbuffer<?>) RING.get(log);
      if (ring.tailSequence() < index - RaftLog.FIRST_VALID_LOG_INDEX) {
        ring.clear();
        ring.setHeadSequence(index);
        ring.setTailSequence(index - 1);
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private static <T extends AccessibleObject> T opened(T member) {
    member.setAccessible(true);
    return member;
  }
}
