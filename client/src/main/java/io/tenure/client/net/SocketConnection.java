package io.tenure.client.net;

import com.google.protobuf.CodedOutputStream;
import io.tenure.client.port.Connection;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Names;
import io.tenure.protocol.tls.TlsFailures;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Frames on a socket. All requests made in one turn of the loop leave in one write. */
final class SocketConnection implements Connection {
  private static final byte[] PREAMBLE = "TNC1".getBytes(StandardCharsets.US_ASCII);
  private static final int USUAL_BYTES = 32 << 10;
  private static final int MAX_KEPT_BYTES = 1 << 20;
  private static final int MAX_UNSENT_BYTES = 64 << 20;

  /** Allows for one lost packet, which TCP repeats after a second. */
  private static final long CONNECT_NANOS = 1_400_000_000L;

  /** How long a host may leave a request unanswered before its name is looked up again. */
  private static final long REVIEW_NANOS = 250_000_000L;

  private final EventLoop loop;
  private final Listener listener;
  private ByteBuffer in = ByteBuffer.allocate(USUAL_BYTES);

  /** Unsent bytes lie between its position and its limit. */
  private ByteBuffer out = ByteBuffer.allocate(USUAL_BYTES).put(PREAMBLE).flip();

  private @Nullable SocketChannel channel;
  private @Nullable SelectionKey key;
  private @Nullable Wire wire;
  private @Nullable Runnable tryNext;
  private @Nullable InetSocketAddress named;
  private boolean oneOfSeveral;
  private boolean awaitsAnswer;
  private boolean reviewDue;
  private boolean connected;
  private boolean reached;
  private boolean flushDue;
  private boolean closed;

  SocketConnection(EventLoop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  /** Connects to the first of the addresses that accepts in time. */
  void open(Queue<InetSocketAddress> addresses, Selector selector, @Nullable SSLContext tls) {
    InetSocketAddress address = addresses.poll();
    if (closed) {
      return;
    }
    oneOfSeveral |= !addresses.isEmpty();
    tryNext = addresses.isEmpty() ? null : () -> open(addresses, selector, tls);
    try {
      if (address == null) {
        throw new UnknownHostException("unknown host");
      }
      named = Names.isName(address.getHostString()) ? address : null;
      reviewSoon();
      SocketChannel attempt = SocketChannel.open();
      channel = attempt;
      attempt.configureBlocking(false);
      attempt.setOption(StandardSocketOptions.TCP_NODELAY, true);
      wire =
          tls == null
              ? new Wire.Plain(attempt)
              : new TlsWire(attempt, tls, address.getHostString(), address.getPort());
      key = attempt.register(selector, SelectionKey.OP_CONNECT, this);
      loop.after(CONNECT_NANOS, () -> requireConnected(attempt));
      connected = attempt.connect(address);
      flush();
    } catch (IOException failure) {
      fail(failure);
    }
  }

  @Override
  public boolean isConnected() {
    return connected;
  }

  @Override
  public boolean isOneOfSeveral() {
    return oneOfSeveral;
  }

  private void requireConnected(SocketChannel attempt) {
    if (attempt.isOpen() && !connected) {
      // It may be this process that was paused, so the socket is asked once more.
      ready();
      if (attempt.isOpen() && !connected) {
        fail(new SocketTimeoutException("it accepted no connection"));
      }
    }
  }

  private void reviewSoon() {
    if (named != null && !reviewDue) {
      reviewDue = true;
      loop.after(REVIEW_NANOS, this::reviewName);
    }
  }

  /** A machine that is gone resets nothing, and silence alone is borne for seconds. */
  private void reviewName() {
    reviewDue = false;
    InetSocketAddress at = named;
    if (!closed && awaitsAnswer && at != null) {
      loop.lookUp(at.getHostString(), current -> leaveUnlessAt(at, current));
    }
  }

  /** A name that is missing may soon be back. */
  private void leaveUnlessAt(InetSocketAddress at, List<InetAddress> current) {
    if (awaitsAnswer
        && at.equals(named)
        && !current.isEmpty()
        && !current.contains(at.getAddress())) {
      fail(new IOException("its name has moved to another address"));
    } else {
      reviewSoon();
    }
  }

  @Override
  public boolean send(Request request) {
    int size = request.getSerializedSize();
    if (out.remaining() + size > MAX_UNSENT_BYTES) {
      return false;
    }
    int start = reserve(Integer.BYTES + size);
    out.putInt(start, size);
    try {
      request.writeTo(CodedOutputStream.newInstance(out.array(), start + Integer.BYTES, size));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    flushSoon();
    awaitsAnswer = true;
    reviewSoon();
    return true;
  }

  @Override
  public void close() {
    closed = true;
    closeChannel();
  }

  private void closeChannel() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException failure) {
      // The descriptor is freed all the same, and nothing more is expected from this host.
    }
  }

  void ready() {
    if (closed || channel == null || key == null || wire == null) {
      return;
    }
    try {
      connected = connected || channel.finishConnect();
      if (connected) {
        if (key.isReadable() || wire.buffers()) {
          read(wire);
        }
        flushSoon();
      }
    } catch (IOException failure) {
      fail(failure);
    }
  }

  void flush() {
    flushDue = false;
    if (closed || !connected || key == null || wire == null) {
      return;
    }
    int unsent = out.remaining();
    boolean reachedBefore = reached;
    try {
      // A write that throws may have sent some of it.
      reached |= unsent > 0;
      boolean full = wire.write(out);
      reached = reachedBefore || out.remaining() < unsent;
      key.interestOps(SelectionKey.OP_READ | (full ? SelectionKey.OP_WRITE : 0));
    } catch (IOException failure) {
      fail(failure);
    }
    if (!out.hasRemaining()) {
      out = (out.capacity() > MAX_KEPT_BYTES ? ByteBuffer.allocate(USUAL_BYTES) : out).limit(0);
    }
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      loop.flushSoon(this);
    }
  }

  /** Extends the unsent bytes, and says where the new ones start. */
  private int reserve(int bytes) {
    if (out.capacity() - out.limit() < bytes) {
      int capacity = Math.max(USUAL_BYTES, 2 * (out.remaining() + bytes));
      out = ByteBuffer.allocate(capacity).put(out).flip();
    }
    int start = out.limit();
    out.limit(start + bytes);
    return start;
  }

  private void read(Wire from) throws IOException {
    boolean more = true;
    while (more && !closed) {
      int count = from.read(in);
      if (count < 0) {
        throw new IOException("the host closed the connection");
      }
      more = count > 0 && (from.buffers() || !in.hasRemaining());
      if (count > 0) {
        awaitsAnswer = false;
        listener.receiving();
        deliver();
      }
    }
  }

  private void deliver() throws IOException {
    in.flip();
    int needed = 0;
    while (!closed && in.remaining() >= Integer.BYTES) {
      int size = in.getInt(in.position());
      if (size < 0 || size > Limits.FRAME_BYTES) {
        throw new IOException("it does not speak the client protocol; check the port, and TLS");
      }
      if (in.remaining() < Integer.BYTES + size) {
        needed = Integer.BYTES + size;
        break;
      }
      int start = in.position() + Integer.BYTES;
      in.position(start + size);
      Response response = Response.parser().parseFrom(in.array(), start, size);
      try {
        listener.received(response);
      } catch (RuntimeException bug) {
        // Leaving here would lose the place in the buffer, and with it every later answer.
        loop.report(bug);
      }
    }
    if (needed > in.capacity()) {
      in = ByteBuffer.allocate(needed).put(in);
    } else if (!in.hasRemaining() && in.capacity() > MAX_KEPT_BYTES) {
      in = ByteBuffer.allocate(USUAL_BYTES);
    } else if (in.position() == 0) {
      in.position(in.limit()).limit(in.capacity());
    } else {
      in.compact();
    }
  }

  private void fail(IOException failure) {
    Runnable next = tryNext;
    if (!closed && !connected && next != null) {
      closeChannel();
      next.run();
    } else if (!closed) {
      close();
      listener.closed(TlsFailures.explain(failure), reached);
    }
  }
}
