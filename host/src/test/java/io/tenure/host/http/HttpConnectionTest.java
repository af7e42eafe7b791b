package io.tenure.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.host.net.Endpoints;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpConnectionTest {
  record Body(int count, @Nullable String note) {}

  record Echo(String id, Body body) {}

  record Parsed(String thread) {
    Parsed {
      thread += HttpConnectionTest.thread();
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Large(String threads, byte[] state) implements Bulky {
    @Override
    public String threads() {
      return threads + " " + thread();
    }

    @Override
    public int bytes() {
      return state.length;
    }
  }

  private static final int MAX_CALLERS = 8;

  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Loop loop = new Loop(bugs::add);
  private final Loop http = new Loop("http", bugs::add);
  private final Memory memory = new Memory(_ -> {}, 1L << 30);
  private Listener listener;

  @BeforeEach
  void start() throws IOException {
    var router = new Router();
    router.post(
        "/echo/{id}",
        Role.OPERATOR,
        Body.class,
        (call, body) -> Async.of(new Echo(call.path("id"), body)));
    router.get(
        "/later",
        Role.ANYONE,
        _ -> {
          var result = new Async<String>();
          loop.after(1, () -> result.refuse(new Refusal(ErrorCode.OVERLOADED, "busy", 1500)));
          return result;
        });
    router.post(
        "/threads",
        Role.ANYONE,
        Parsed.class,
        (_, body) -> Async.of(new Large(body.thread() + " " + thread(), new byte[1 << 20])));
    router.get("/live", Role.PUBLIC, _ -> Async.of("alive"));
    var handlers =
        new Handlers(loop, http, memory, (refusal, send) -> send.accept(refusal), _ -> {});
    listener = new Listener(http, new Address("127.0.0.1:0"), _ -> {}, MAX_CALLERS);
    loop.execute(
        () ->
            listener.accept(
                channel ->
                    HttpConnection.setUp(http, router, Guard.NONE, (_, _) -> handlers, channel)));
  }

  @AfterEach
  void stop() {
    http.close();
    loop.close();
    assertThat(bugs).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /echo/a%2Fb+%C3%A9 | {"count":1}           | 200 | {"id":"a/b+é","body":{"count":1}}
          /echo/%FF          | {"count":1}           | 400 | percent-encoded UTF-8
          /echo/%4           | {"count":1}           | 400 | percent-encoded UTF-8
          /echo/a            | {"count":1,"nota":""} | 400 | nota: unknown key
          /echo/a            | {"count":1,"count":1} | 400 | Duplicate
          /echo/a            | {}                    | 400 | count: a value is required
          /echo/a            | null                  | 400 | expected one set of keys
          /echo/a            | {"count":             | 400 | "error":"INVALID"
          /echo              | {}                    | 404 | "error":"INVALID"
          /later             | {}                    | 405 | allow: GET
          """)
  void answers(String path, String body, int status, String text) throws IOException {
    assertThat(exchange(post(path, body, "Connection: close")))
        .startsWith("HTTP/1.1 " + status)
        .contains(text);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderEvenPastOneThatIsTooLarge() throws IOException {
    String answers =
        exchange(
            "GET /later HTTP/1.1\r\n\r\n"
                + post("/echo/a", " ".repeat(7 << 20), "Host: localhost")
                + post("/echo/b", "{\"count\":2}", "Connection: close"));
    assertThat(answers)
        .containsSubsequence(
            "429", "retry-after: 2", "\"retryAfterMs\":1500", "413", "TOO_LARGE", "200", "\"b\"");
  }

  @Test
  void aPipelineThatIsTooDeepIsRefusedInItsTurn() throws IOException {
    var stuck = new CompletableFuture<Void>();
    // So that all have arrived before the first is read.
    http.execute(stuck::join);
    try (var socket = new Socket()) {
      socket.connect(Endpoints.resolve(listener.address()));
      socket.getOutputStream().write("GET /later HTTP/1.1\r\n\r\n".repeat(400).getBytes(UTF_8));
      stuck.complete(null);
      String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(answers.split("busy", -1)).hasSizeGreaterThan(128);
      assertThat(answers.substring(answers.lastIndexOf("HTTP/1.1")))
          .contains("429", "at most 128 requests may wait");
    } finally {
      stuck.complete(null);
    }
  }

  @Test
  void soIsOneThatIsStillBeingSent() throws IOException {
    // More than the kernel's buffers hold, so the host is past its limit with much left to read.
    String request = "GET /later HTTP/1.1\r\nPadding: " + "x".repeat(1_000) + "\r\n\r\n";
    try (var socket = new Socket()) {
      socket.connect(Endpoints.resolve(listener.address()));
      var stuck = new CompletableFuture<Void>();
      http.execute(stuck::join);
      socket.getOutputStream().write("GET /later HTTP/1.1\r\n\r\n".repeat(400).getBytes(UTF_8));
      stuck.complete(null);
      socket.getOutputStream().write(request.repeat(30_000).getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("at most 128 requests may wait");
    }
  }

  @Test
  void aFullPortStillAnswersHealthChecks() throws IOException {
    var callers = new ArrayList<Socket>();
    try {
      for (int i = 0; i < MAX_CALLERS; i++) {
        var caller = new Socket();
        callers.add(caller);
        caller.connect(Endpoints.resolve(listener.address()));
        caller.getOutputStream().write("GET /live HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(caller.getInputStream().read()).isPositive();
      }
      assertThat(exchange("GET /live HTTP/1.1\r\n\r\n")).contains("alive", "connection: close");
      assertThat(exchange("GET /later HTTP/1.1\r\n\r\n")).contains("its limit of 8 connections");
    } finally {
      for (Socket caller : callers) {
        caller.close();
      }
    }
  }

  @Test
  void anUnknownExpectationIsNotAnsweredOutOfTurn() throws IOException {
    String second = post("/echo/b", "{\"count\":2}", "Expect: rain\r\nConnection: close");
    assertThat(exchange("GET /later HTTP/1.1\r\n\r\n" + second))
        .startsWith("HTTP/1.1 429")
        .contains("HTTP/1.1 200");
  }

  @Test
  void onlyTheHandlerRunsOnTheCoreAndAnAnswersMemoryIsGivenBack() throws IOException {
    assertThat(exchange(post("/threads", "{\"thread\":\"\"}", "Connection: close")))
        .contains("\"http core http\"");
    while (CompletableFuture.supplyAsync(memory::passingBytes, loop).join() > 0) {
      Thread.onSpinWait();
    }
  }

  private static String thread() {
    return Thread.currentThread().getName().replaceAll("-.*", "");
  }

  @Test
  void headIsAnsweredAsGetIsButWithoutTheBody() throws IOException {
    assertThat(exchange("HEAD /later HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 429")
        .endsWith("\r\n\r\n");
  }

  @Test
  void aPageFromElsewhereIsRefused() throws IOException {
    for (String header : List.of("Origin: http://page.example", "Host: page.example:7480")) {
      assertThat(exchange(post("/echo/a", "{\"count\":1}", header + "\r\nConnection: close")))
          .startsWith("HTTP/1.1 403");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aCallerThatShutsDownItsSendingSideGetsEveryAnswerAndThenTheEnd(int calls)
      throws IOException {
    try (var socket = new Socket()) {
      socket.connect(Endpoints.resolve(listener.address()));
      socket.getOutputStream().write("GET /later HTTP/1.1\r\n\r\n".repeat(calls).getBytes(UTF_8));
      socket.shutdownOutput();

      String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(answers.split("HTTP/1.1 429", -1)).hasSize(calls + 1);
    }
  }

  private static String post(String path, String body, String header) {
    return "POST %s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, header, body.length(), body);
  }

  private String exchange(String requests) throws IOException {
    try (var socket = new Socket()) {
      socket.connect(Endpoints.resolve(listener.address()));
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
