package io.tenure.client;

import io.tenure.client.net.EventLoop;
import io.tenure.protocol.Repeats;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Posted;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Carries calls from the application's threads to the client's, and outcomes back. */
final class Bridge {
  private static final int MAX_OPEN_CALLS = 200_000;
  private static final Failure TOO_MANY =
      Failures.of(ErrorCode.OVERLOADED, MAX_OPEN_CALLS + " calls are under way");
  private static final long THREAD_RETRY_NANOS = 100_000_000L;
  private static final int THREADS_FOR_LOSSES = 256;

  private final EventLoop loop;
  private final Set<Callback<?>> open = ConcurrentHashMap.newKeySet();
  private final Listeners wanted;
  private final Listeners lost;
  private final Steps steps;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  Bridge(EventLoop loop) {
    this.loop = loop;
    var threads = Executors.newCachedThreadPool(EventLoop.daemons("tenure-listener"));
    Consumer<Runnable> later = again -> tryRun(() -> loop.after(THREAD_RETRY_NANOS, again));
    wanted = new Listeners(Integer.MAX_VALUE, threads, later);
    lost = new Listeners(THREADS_FOR_LOSSES, threads, later);
    steps = new Steps(threads, later);
  }

  <T, R> CompletableFuture<R> call(Consumer<Callback<T>> call, Function<T, R> convert) {
    return call(call, convert, unclaimed -> {});
  }

  /** {@code unclaimed} gets a result whose future the application cancelled or timed out. */
  <T, R> CompletableFuture<R> call(
      Consumer<Callback<T>> call, Function<T, R> convert, Consumer<T> unclaimed) {
    return isFull() ? refused(TOO_MANY) : start(call, convert, unclaimed);
  }

  <R> CompletableFuture<R> post(Consumer<Callback<Posted>> call, Function<Posted, R> convert) {
    return isFull() ? refused(Repeats.ofPost(TOO_MANY)) : start(call, convert, unclaimed -> {});
  }

  private boolean isFull() {
    return open.size() >= MAX_OPEN_CALLS;
  }

  private static <R> CompletableFuture<R> refused(Failure failure) {
    return CompletableFuture.failedFuture(new TenureException(failure));
  }

  /** A call that lets an object go. Refusing it for the number of others would keep the object. */
  <T, R> CompletableFuture<R> part(Consumer<Callback<T>> call, Function<T, R> convert) {
    return start(call, convert, unclaimed -> {});
  }

  private <T, R> CompletableFuture<R> start(
      Consumer<Callback<T>> call, Function<T, R> convert, Consumer<T> unclaimed) {
    var future = new CompletableFuture<R>();
    var callback =
        new Callback<T>() {
          @Override
          public void done(T result) {
            open.remove(this);
            if (!future.complete(convert.apply(result))) {
              unclaimed.accept(result);
            }
          }

          @Override
          public void failed(Failure failure) {
            open.remove(this);
            future.completeExceptionally(new TenureException(failure));
          }
        };
    open.add(callback);
    if (!tryRun(() -> call.accept(callback))) {
      callback.failed(Failures.CLOSED);
    }
    return future;
  }

  /** Makes a call and waits for it. Every call has a deadline, so an interrupt is only kept. */
  <T> T await(Supplier<CompletableFuture<T>> call) {
    requireMayBlock();
    try {
      return call.get().join();
    } catch (CompletionException failed) {
      if (failed.getCause() instanceof TenureException cause) {
        // A fresh one, so that the stack trace is the caller's.
        throw new TenureException(cause.failure());
      }
      // What a function of the application's has thrown, such as a change to a live object.
      throw failed.getCause() instanceof RuntimeException thrown ? thrown : failed;
    }
  }

  void requireMayBlock() {
    if (loop.isCurrent()) {
      throw new IllegalStateException(
          "a blocking call on the client's own thread would never return; use its Async form");
    }
  }

  /** Waits, unless on the client's own thread, where the call then goes on unwatched. */
  void awaitIfAble(CompletableFuture<?> call) {
    if (!loop.isCurrent()) {
      await(() -> call);
    }
  }

  /** False if the client is closed. */
  boolean tryRun(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  /** The owner has 2 s to save, so its listener waits only if the process can start no thread. */
  void tellWanted(Runnable listener) {
    wanted.run(listener);
  }

  /** For a loss or a letter, which may concern every object at once, and have no deadline. */
  void tellUnhurried(Runnable listener) {
    lost.run(listener);
  }

  /** For a live object's work. Listeners wait for it, so it shares no bound with them. */
  void runStep(Runnable step) {
    steps.execute(step);
  }

  /** Completes once the client is closed, and no call is open. */
  CompletableFuture<Boolean> closed() {
    return closed;
  }

  /** On the client's thread. Calls that wait for a timer would otherwise never finish. */
  void close() {
    loop.close();
    var failure = Failures.of(ErrorCode.UNKNOWN, "the client was closed during the call");
    open.forEach(callback -> callback.failed(failure));
    closed.complete(true);
  }
}
