package io.tenure.client.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** Bytes to and from a socket that never blocks, with or without TLS. */
interface Wire {
  /** As a channel's: 0 if nothing has come, and -1 at the end. */
  int read(ByteBuffer into) throws IOException;

  /** Sends what it can. True if the socket is full, so that more can go once it is writable. */
  boolean write(ByteBuffer from) throws IOException;

  /** Whether bytes may be left to read although the socket has none. */
  boolean buffers();

  /** The bytes as they are. */
  record Plain(SocketChannel channel) implements Wire {
    /** The JDK copies all that it is offered, however little the socket then takes. */
    private static final int SLICE_BYTES = 256 << 10;

    @Override
    public int read(ByteBuffer into) throws IOException {
      return channel.read(into);
    }

    @Override
    public boolean write(ByteBuffer from) throws IOException {
      while (from.hasRemaining()) {
        ByteBuffer slice = from.slice(from.position(), Math.min(from.remaining(), SLICE_BYTES));
        from.position(from.position() + channel.write(slice));
        if (slice.hasRemaining()) {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean buffers() {
      return false;
    }
  }
}
