package io.tenure.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.work.Memory;
import io.tenure.host.net.Endpoints;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One thread encodes all answers, and also accepts connections and reads their requests. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeAnswersTest {
  private static final int LOOKS = 24;

  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Loop core = new Loop(bugs::add);
  private final Loop http = new Loop("http", bugs::add);
  private final List<Socket> callers = new ArrayList<>();
  private final AtomicInteger encoded = new AtomicInteger();
  private final CompletableFuture<Void> encodingBegan = new CompletableFuture<>();
  private final CompletableFuture<Void> newcomerAsked = new CompletableFuture<>();
  private final List<Integer> encodedAtEachRequest = new CopyOnWriteArrayList<>();

  /** It counts as the largest state. None is encoded until the newcomers have asked. */
  final class State implements Bulky {
    public int getNumber() {
      encodingBegan.complete(null);
      newcomerAsked.join();
      return encoded.incrementAndGet();
    }

    @Override
    public int bytes() {
      return Limits.STATE_BYTES;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void newConnectionsWaitForFewOfThem(int newcomers) throws IOException {
    Listener listener = serve();
    for (int look = 0; look < LOOKS; look++) {
      ask(listener, "/look");
    }
    encodingBegan.join();

    for (int newcomer = 0; newcomer < newcomers; newcomer++) {
      ask(listener, "/renew");
    }
    newcomerAsked.complete(null);

    for (Socket caller : callers) {
      assertThat(caller.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
    }
    assertThat(encodedAtEachRequest.getLast()).isLessThan(LOOKS / 4);
  }

  /** Answers the looks all at once. */
  private Listener serve() throws IOException {
    var router = new Router();
    var state = new Async<State>();
    var looks = new AtomicInteger();
    router.get(
        "/look",
        Role.ANYONE,
        _ -> {
          if (looks.incrementAndGet() == LOOKS) {
            state.complete(new State());
          }
          return state;
        });
    router.get("/renew", Role.ANYONE, _ -> Async.DONE);
    var handlers =
        new Handlers(
            core, http, new Memory(_ -> {}, 4L << 30), (no, send) -> send.accept(no), _ -> {});
    var listener = new Listener(http, new Address("127.0.0.1:0"), _ -> {});
    listener.accept(
        channel ->
            HttpConnection.setUp(
                http,
                router,
                Guard.NONE,
                (_, _) -> {
                  encodedAtEachRequest.add(encoded.get());
                  return handlers;
                },
                channel));
    return listener;
  }

  private void ask(Listener listener, String path) throws IOException {
    var caller = new Socket();
    callers.add(caller);
    caller.connect(Endpoints.resolve(listener.address()));
    caller.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
  }

  @AfterEach
  void stop() throws IOException {
    newcomerAsked.complete(null);
    for (Socket caller : callers) {
      caller.close();
    }
    http.close();
    core.close();
    assertThat(bugs).isEmpty();
  }
}
