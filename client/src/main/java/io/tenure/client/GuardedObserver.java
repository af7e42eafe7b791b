package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps what an observer throws from cutting a step of the client short. */
record GuardedObserver(Observer observer, ClientPorts ports) implements Observer {
  static Observer of(Observer observer, ClientPorts ports) {
    return observer.equals(NONE) ? NONE : new GuardedObserver(observer, ports);
  }

  @Override
  public Consumer<Response> began(Request request) {
    var watcher = new ArrayList<Consumer<Response>>(1);
    guard(() -> watcher.add(observer.began(request)));
    return verdict -> guard(() -> watcher.forEach(told -> told.accept(verdict)));
  }

  @Override
  public void ceased(Tenancy tenancy, long atNanos, @Nullable Loss why) {
    guard(() -> observer.ceased(tenancy, atNanos, why));
  }

  /** It is thrown again from a task of its own, so that it is still reported. */
  private void guard(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error thrown) {
      ports.after(
          0,
          () -> {
            throw new IllegalStateException("the observer threw", thrown);
          });
    }
  }
}
