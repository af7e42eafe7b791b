package io.tenure.archive;

import io.tenure.cli.CommandFailure;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Prints a tail's lines, and keeps its cursor's file. A consumer reads from a pipe again once it
 * has handled what it had. So the last line's end is sent only when the pipe is empty, and once
 * that is read too, all lines but the last have been handled.
 */
final class TailOutput {
  private final PrintWriter out;
  private final @Nullable Path file;
  private final @Nullable Pipe pipe;

  /** Waits until it is known whether a cursor goes with it. */
  private @Nullable Object held;

  private byte[] reached;
  private byte[] beforeLastLine;

  TailOutput(PrintWriter out, @Nullable Path file, byte[] start) throws IOException {
    this.out = out;
    this.file = file;
    pipe = file != null && Pipe.exists() ? new Pipe() : null;
    reached = start;
    beforeLastLine = start;
  }

  void print(Object line) {
    if (held != null) {
      out.print(Json.printable(held) + "\n");
    }
    held = line;
  }

  /** All lines before that cursor have been given to {@link #print}. */
  void checkpoint(byte[] cursor) {
    if (held != null) {
      ObjectNode line = Json.TOLERANT.valueToTree(held);
      line.put("cursor", Base64.getUrlEncoder().encodeToString(cursor));
      held = null;
      handOver(Json.printable(line));
      handOver("\n");
      beforeLastLine = reached;
    }
    reached = cursor;
    save(cursor);
  }

  boolean holdsLine() {
    return held != null;
  }

  boolean watchesReader() {
    return pipe != null;
  }

  void requireReader() {
    require(pipe == null || pipe.hasReader());
  }

  private void handOver(String text) {
    out.print(text);
    try {
      require(!out.checkError() && (pipe == null || pipe.awaitEmpty()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void require(boolean delivered) {
    if (!delivered) {
      if (pipe != null) {
        save(beforeLastLine); // The consumer may have died of that line.
      }
      throw CommandFailure.refused(
          "cannot write the changes: the disk is full, or their reader gone");
    }
  }

  private void save(byte[] cursor) {
    if (file == null) {
      return;
    }
    try {
      Path next =
          Files.write(
              Path.of(file + ".new"),
              cursor,
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.DSYNC);
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw CommandFailure.refused("cannot write the cursor: " + failure);
    }
  }
}
