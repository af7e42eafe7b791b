package io.tenure.host.http;

import com.google.protobuf.MessageLite;
import io.netty.handler.codec.http.FullHttpResponse;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.core.gateway.Origins;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.host.net.Loop;
import io.tenure.host.net.Relay;
import io.tenure.host.net.Unread;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs routes' handlers on the core's thread for connections that are served on another. So TLS,
 * HTTP and the JSON of objects' states, which cost many times what a call does, hold up no commit.
 */
public final class Handlers {
  /** While the core is this far behind, it is given no more large bodies. */
  private static final int MOST_UNTAKEN_BYTES = 16 << 20;

  /** An answer with more takes about a millisecond to encode, and waits its turn for that. */
  private static final int PROMPT_BYTES = 256 << 10;

  /** Once so much of those is encoded, the thread sees to its sockets again. */
  private static final int BYTES_PER_TURN = 4 << 20;

  private final Loop connections;
  private final Memory memory;
  private final BiConsumer<Refusal, Consumer<Refusal>> confirm;
  private final Consumer<Origins.Naming> requireGroup;
  private final Relay requests;
  private final Relay answers;

  /** Only the connections' loop touches this. */
  private final Queue<Unsent> unsent = new ArrayDeque<>();

  /** Finds a route's thread. The id is that of the object whose shard loop is wanted, if any. */
  public interface Choice {
    Handlers of(Side side, @Nullable String id);
  }

  private record Unsent(int bytes, Runnable send) {}

  /** An answer, which {@code encode} may finish on any thread. */
  private record Answer(int bytes, boolean changedNothing, Supplier<FullHttpResponse> encode) {
    static Answer of(Object value) {
      return switch (value) {
        case Bulky bulky -> encodedLater(bulky, bulky.bytes(), bulky instanceof Shown);
        case ObjectInfo object -> encodedLater(object, object.bytes(), true);
        case Pages.Page page ->
            encodedLater(page, page.objects().stream().mapToInt(ObjectInfo::bytes).sum(), true);
        case MessageLite message -> encodedLater(message, message.getSerializedSize(), false);
        default -> {
          // It may be a view of the core's own state.
          FullHttpResponse response = Answers.of(value);
          yield new Answer(response.content().readableBytes(), false, () -> response);
        }
      };
    }

    static Answer encodedLater(Object value, int bytes, boolean changedNothing) {
      return new Answer(bytes, changedNothing, () -> Answers.of(value));
    }

    static Answer refusing(Refusal refusal) {
      return new Answer(0, false, () -> Answers.refusing(refusal));
    }
  }

  /**
   * @param confirm gives the refusal that may be sent in place of a handler's
   * @param requireGroup throws a refusal, on the core's thread, unless that is the host's group
   */
  public Handlers(
      Loop core,
      Loop connections,
      Memory memory,
      BiConsumer<Refusal, Consumer<Refusal>> confirm,
      Consumer<Origins.Naming> requireGroup) {
    this.requireGroup = requireGroup;
    this.connections = connections;
    this.confirm = confirm;
    this.memory = memory;
    requests = new Relay(connections, core);
    answers = new Relay(core, connections);
  }

  /** The handler of a call that names the group which it means, or ought to. */
  Supplier<Async<?>> onlyIn(Origins.Naming group, Supplier<Async<?>> handler) {
    return () -> {
      requireGroup.accept(group);
      return handler.get();
    };
  }

  /**
   * On the connections' loop, as {@code send} is called in the end.
   *
   * @param send its result says when the answer has left
   */
  void run(
      int bodyBytes, Supplier<Async<?>> handler, Function<FullHttpResponse, Async<Done>> send) {
    if (Memory.isLarge(bodyBytes) && requests.untakenBytes() > MOST_UNTAKEN_BYTES) {
      throw new Refusal(ErrorCode.OVERLOADED, "too many large requests are waiting", 200);
    }
    requests.pass(
        bodyBytes,
        () ->
            Async.attempt(() -> handler.get().map(Answer::of))
                .whenDone(
                    answer -> hold(answer, send),
                    refusal -> confirm.accept(refusal, sure -> pass(Answer.refusing(sure), send))));
  }

  private void hold(Answer answer, Function<FullHttpResponse, Async<Done>> send) {
    try {
      memory.hold(Memory.Use.UNREAD, answer.bytes(), () -> pass(answer, send));
    } catch (Refusal full) {
      pass(Answer.refusing(Unread.dropped(answer.changedNothing(), full.reason())), send);
    }
  }

  /** The core is woken to hear that an answer has left only if it counts that answer's memory. */
  private Async<Done> pass(Answer answer, Function<FullHttpResponse, Async<Done>> send) {
    var left = new Async<Done>();
    Runnable encodeAndSend =
        () -> {
          Async<Done> sent = send.apply(answer.encode().get());
          if (Memory.isLarge(answer.bytes())) {
            sent.always(() -> requests.pass(0, () -> left.complete(Done.DONE)));
          }
        };
    int bytes = answer.bytes();
    answers.pass(
        bytes,
        bytes <= PROMPT_BYTES ? encodeAndSend : () -> enqueue(new Unsent(bytes, encodeAndSend)));
    return left;
  }

  private void enqueue(Unsent answer) {
    if (unsent.isEmpty()) {
      connections.after(0, this::sendSome);
    }
    unsent.add(answer);
  }

  private void sendSome() {
    for (long bytes = 0; bytes < BYTES_PER_TURN && !unsent.isEmpty(); ) {
      Unsent answer = unsent.remove();
      bytes += answer.bytes();
      answer.send().run();
    }
    if (!unsent.isEmpty()) {
      // A timer, unlike a task, waits until the sockets have been polled.
      connections.after(0, this::sendSome);
    }
  }
}
