package io.tenure.host.net;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What one connection has yet to send, packed so that a turn's frames cost one system call. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Outbox {
  private static final int FIRST_CHUNK_BYTES = 8 << 10;
  private static final int LATER_CHUNK_BYTES = 64 << 10;
  private static final int MAX_BYTES = 48 << 20;

  /** What a connection may queue however much the others have, so slow peers starve nobody. */
  private static final int ASSURED_BYTES = 128 << 10;

  private static final long MAX_HOST_BYTES = 256 << 20;

  /** How much is encrypted or decrypted in one turn. Megabytes at once would stall the thread. */
  private static final int TLS_TURN_BYTES = 512 << 10;

  private static final int LARGEST_READ_BYTES = 64 << 10;

  /** What all of a host's outboxes share. */
  static final class Pool {
    private final Loop loop;
    private final Scratch scratch = new Scratch();
    private final AtomicLong queuedBytes = new AtomicLong();

    /** Those that have frames and no connection, whose closing would discard them. */
    private final Set<Outbox> waiting = new HashSet<>();

    Pool(Loop loop) {
      this.loop = loop;
      loop.afterClose(() -> List.copyOf(waiting).forEach(Outbox::discard));
    }

    long queuedBytes() {
      return queuedBytes.get();
    }
  }

  private final Pool pool;
  private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>(2);
  private @Nullable Channel channel;
  private final AtomicLong queuedBytes = new AtomicLong();
  private int turnBytes = Integer.MAX_VALUE;
  private boolean flushDue;

  Outbox(Pool pool) {
    this.pool = pool;
  }

  /** Until this is called, frames only gather. */
  void attach(Channel connected) {
    channel = connected;
    pool.waiting.remove(this);
    if (connected.pipeline().get(SslHandler.class) != null) {
      turnBytes = TLS_TURN_BYTES;
      MaxMessagesRecvByteBufAllocator reads = connected.config().getRecvByteBufAllocator();
      reads.maxMessagesPerRead(TLS_TURN_BYTES / LARGEST_READ_BYTES);
    }
    flushSoon();
  }

  /** From any thread. */
  boolean isFull() {
    return !hasRoomFor(0);
  }

  /** From any thread. */
  boolean hasRoomFor(int bytes) {
    long queued = queuedBytes.get();
    return queued <= MAX_BYTES
        && (queued + bytes <= ASSURED_BYTES || pool.queuedBytes.get() <= MAX_HOST_BYTES);
  }

  void add(MessageLite body) {
    addBody(startFrame(body.getSerializedSize()), body);
  }

  /** Writes a frame's length, and returns the buffer that has room for the rest. */
  ByteBuf startFrame(int length) {
    int needed = Integer.BYTES + length;
    ByteBuf chunk = chunks.peekLast();
    if (chunk == null || chunk.writableBytes() < needed) {
      int size = Math.max(needed, chunk == null ? FIRST_CHUNK_BYTES : LATER_CHUNK_BYTES);
      chunk = ByteBufAllocator.DEFAULT.directBuffer(size, size);
      chunks.add(chunk);
      account(size);
      if (channel == null) {
        pool.waiting.add(this);
      }
    }
    flushSoon();
    return chunk.writeInt(length);
  }

  void addBody(ByteBuf frame, MessageLite body) {
    pool.scratch.write(body, frame);
  }

  static void writeVarint(ByteBuf frame, long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      frame.writeByte((int) rest | 0x80);
    }
    frame.writeByte((int) rest);
  }

  /** The host's one, which serves for reading too. */
  Scratch scratch() {
    return pool.scratch;
  }

  void flush() {
    flushDue = false;
    if (channel == null || chunks.isEmpty()) {
      return;
    }
    write(channel, turnBytes);
    if (!chunks.isEmpty()) {
      flushDue = true;
      pool.loop.after(0, this::flush);
    }
  }

  void closeWhenSent() {
    if (channel != null) {
      write(channel, Integer.MAX_VALUE);
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  /** Drops what was never handed to a socket. */
  void discard() {
    pool.waiting.remove(this);
    while (!chunks.isEmpty()) {
      ByteBuf chunk = chunks.remove();
      account(-chunk.capacity());
      chunk.release();
    }
  }

  private void write(Channel to, int bytes) {
    for (int room = bytes; room > 0 && !chunks.isEmpty(); ) {
      ByteBuf chunk = chunks.element();
      if (chunk.readableBytes() > room) {
        to.write(chunk.readRetainedSlice(room));
        break;
      }
      room -= chunks.remove().readableBytes();
      int size = chunk.capacity();
      to.write(chunk).addListener(_ -> account(-size));
    }
    to.flush();
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      pool.loop.flushAtEndOfTurn(this::flush);
    }
  }

  /** From any thread, so that what is on its way here can count too. */
  void account(int bytes) {
    queuedBytes.addAndGet(bytes);
    pool.queuedBytes.addAndGet(bytes);
  }
}
