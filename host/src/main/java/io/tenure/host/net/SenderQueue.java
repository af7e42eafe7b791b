package io.tenure.host.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One connection's writes that go by the {@link Sender}. Either this queue or Netty's has bytes,
 * never both, so they keep their order. What the socket does not take at once goes back to Netty,
 * which waits for room and reports errors.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class SenderQueue extends ChannelOutboundHandlerAdapter {
  private static final int BUFFERS_AT_ONCE = 64;

  @SuppressWarnings("restricted")
  private static final MethodHandle DUP =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("dup"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private record Write(ByteBuf bytes, ChannelPromise promise) {}

  private final Sender sender;
  private final UnixChannel socket;
  private final Queue<Write> queue = new ArrayDeque<>(2);
  private @Nullable ChannelPromise lastOfNettys;
  private @Nullable Trip trip;

  /**
   * Netty may close its own in the middle of a write, and a log's file may then get that number.
   */
  private @Nullable FileDescriptor duplicate;

  SenderQueue(Sender sender, UnixChannel socket) {
    this.sender = sender;
    this.socket = socket;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var bytes = (ByteBuf) message;
    // The first write goes to Netty, which may still have a handshake's bytes.
    boolean nettyIsDone = lastOfNettys != null && lastOfNettys.isSuccess();
    if (!queue.isEmpty() || (nettyIsDone && sender.isWanted() && hasDuplicate())) {
      queue.add(new Write(direct(context, bytes), promise.unvoid()));
    } else {
      passOn(context, new Write(bytes, promise.unvoid()));
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (queue.isEmpty() || duplicate == null) {
      context.flush();
    } else if (trip == null) {
      trip = new Trip(context, duplicate);
      sender.take(trip);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    for (Write write; (write = queue.poll()) != null; ) {
      write.bytes.release();
      write.promise.tryFailure(new ClosedChannelException());
    }
    if (trip == null) {
      closeDuplicate();
    }
  }

  private void passOn(ChannelHandlerContext context, Write write) {
    lastOfNettys = write.promise;
    context.write(write.bytes, write.promise);
  }

  private static ByteBuf direct(ChannelHandlerContext context, ByteBuf bytes) {
    if (bytes.isDirect() && bytes.nioBufferCount() == 1) {
      return bytes;
    }
    ByteBuf copy = context.alloc().directBuffer(bytes.readableBytes()).writeBytes(bytes);
    bytes.release();
    return copy;
  }

  private boolean hasDuplicate() {
    if (duplicate == null && socket.isOpen()) {
      try {
        int number = (int) DUP.invokeExact(socket.fd().intValue());
        duplicate = number < 0 ? null : new FileDescriptor(number);
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }
    return duplicate != null && socket.isOpen();
  }

  private void closeDuplicate() {
    try {
      if (duplicate != null) {
        duplicate.close();
      }
    } catch (IOException alreadyFreed) {
      // Linux frees the number whatever it reports.
    }
    duplicate = null;
  }

  /** The front of the queue, while the sender has it. It holds the buffers even past a close. */
  private final class Trip implements Sender.Errand {
    private final ChannelHandlerContext context;
    private final FileDescriptor to;
    private final ByteBuf[] held = new ByteBuf[Math.min(queue.size(), BUFFERS_AT_ONCE)];
    private final ByteBuffer[] views = new ByteBuffer[held.length];
    private long offered;
    private long taken;

    Trip(ChannelHandlerContext context, FileDescriptor to) {
      this.context = context;
      this.to = to;
      var writes = queue.iterator();
      for (int i = 0; i < held.length; i++) {
        held[i] = writes.next().bytes.retain();
        views[i] = held[i].nioBuffer();
        offered += held[i].readableBytes();
      }
    }

    @Override
    public void send() {
      try {
        taken = offered == 0 ? 0 : to.writev(views, 0, views.length, offered);
      } catch (IOException metAgainByNetty) {
        taken = 0;
      }
    }

    @Override
    public void sent() {
      for (ByteBuf bytes : held) {
        bytes.release();
      }
      skipTaken();
      if (taken < offered) {
        for (Write write; (write = queue.poll()) != null; ) {
          passOn(context, write);
        }
      }
      trip = null;
      if (socket.isOpen()) {
        flush(context);
      } else {
        closeDuplicate();
      }
    }

    private void skipTaken() {
      long left = taken;
      while (!queue.isEmpty() && queue.element().bytes.readableBytes() <= left) {
        Write whole = queue.remove();
        left -= whole.bytes.readableBytes();
        whole.bytes.release();
        whole.promise.trySuccess();
      }
      if (!queue.isEmpty()) {
        queue.element().bytes.skipBytes((int) left);
      }
    }
  }
}
