package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps what an observer throws from cutting a step of the client short. */
record GuardedObserver(Observer observer, ClientPorts ports) implements Observer {
  static Observer of(Observer observer, ClientPorts ports) {
    return observer.equals(NONE) ? NONE : new GuardedObserver(observer, ports);
  }

  @Override
  public Consumer<Response> began(Request request) {
    try {
      Consumer<Response> watcher = observer.began(request);
      return verdict -> guard(() -> watcher.accept(verdict));
    } catch (RuntimeException | Error thrown) {
      report(thrown);
      return NONE.began(request);
    }
  }

  @Override
  public void ceased(Tenancy tenancy, long atNanos, @Nullable Loss why) {
    guard(() -> observer.ceased(tenancy, atNanos, why));
  }

  private void guard(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error thrown) {
      report(thrown);
    }
  }

  /** It is thrown again from a task of its own, so that it is still reported. */
  private void report(Throwable thrown) {
    ports.after(
        0,
        () -> {
          throw new IllegalStateException("the observer threw", thrown);
        });
  }
}
