package io.tenure.archive;

import io.tenure.cli.CommandFailure;
import io.tenure.host.json.Json;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Prints a tail's lines, and keeps its cursor's file. */
final class TailOutput {
  private static final Path STDOUT = Path.of("/dev/stdout");
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFSOCK = 0xc000;

  private final PrintWriter out;
  private final @Nullable Path file;

  /** Waits until it is known whether a cursor goes with it. */
  private @Nullable Object held;

  TailOutput(PrintWriter out, @Nullable Path file) {
    this.out = out;
    this.file = file;
  }

  /** Whether standard output goes to another program, which may die with lines unhandled. */
  static boolean hasReader() throws IOException {
    int type = Files.exists(STDOUT) ? (int) Files.getAttribute(STDOUT, "unix:mode") & S_IFMT : 0;
    return type == S_IFIFO || type == S_IFSOCK;
  }

  static String encode(byte[] cursor) {
    return Base64.getUrlEncoder().encodeToString(cursor);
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
      line.put("cursor", encode(cursor));
      held = null;
      out.print(Json.printable(line) + "\n");
      if (out.checkError()) {
        throw CommandFailure.refused(
            "cannot write the changes: the disk is full, or their reader gone");
      }
    }
    save(cursor);
  }

  boolean holdsLine() {
    return held != null;
  }

  private void save(byte[] cursor) {
    if (file == null) {
      return;
    }
    try {
      if (Files.isRegularFile(STDOUT)) {
        FileDescriptor.out.sync(); // Or a power cut could keep the cursor and lose its lines.
      }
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
