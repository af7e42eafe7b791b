package io.tenure.cli;

import io.tenure.protocol.wire.ErrorCode;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Ends a command with one message and no stack trace. */
public final class CommandFailure extends RuntimeException {
  /** The exit status when something was refused or a check failed. */
  public static final int REFUSED = 1;

  /** The exit status for bad usage or input. */
  public static final int BAD_INPUT = 2;

  private final int status;
  private final @Nullable ErrorCode code;

  private CommandFailure(int status, @Nullable ErrorCode code, String message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  public static CommandFailure refused(String message) {
    return new CommandFailure(REFUSED, null, message);
  }

  public static CommandFailure badInput(String message) {
    return new CommandFailure(BAD_INPUT, null, message);
  }

  /** A host's refusal. */
  public static CommandFailure of(ErrorCode code, String message) {
    return new CommandFailure(
        code == ErrorCode.INVALID ? BAD_INPUT : REFUSED, code, code + ": " + message);
  }

  /** A refusal with the same code, in other words. */
  public CommandFailure reworded(String message) {
    return new CommandFailure(REFUSED, code, message);
  }

  /** What to throw for a task that failed on another thread. Any other cause is a bug. */
  public static RuntimeException unwrap(ExecutionException failed) {
    return failed.getCause() instanceof CommandFailure expected
        ? expected
        : new IllegalStateException(failed);
  }

  /** The same, naming the host that answered, for a command that uses many. */
  public CommandFailure at(HostClient host) {
    return new CommandFailure(status, code, getMessage() + " (at " + host.url() + ")");
  }

  public int status() {
    return status;
  }

  /** Null unless a host answered with this refusal. */
  public @Nullable ErrorCode code() {
    return code;
  }
}
