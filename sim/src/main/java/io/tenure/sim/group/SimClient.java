package io.tenure.sim.group;

import com.google.protobuf.ByteString;
import io.tenure.check.Call;
import io.tenure.client.AtomicWrite;
import io.tenure.client.Callback;
import io.tenure.client.Claim;
import io.tenure.client.ClientCore;
import io.tenure.client.Holding;
import io.tenure.client.ObjectName;
import io.tenure.client.Observer;
import io.tenure.client.Options;
import io.tenure.client.port.Connection;
import io.tenure.core.Node;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Inbox;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Posted;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Updated;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.history.Recorder;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** A game server: the client library on a machine of its own, with its calls recorded. */
public final class SimClient {
  private record Library(ClientCore core, Observer recorder) {}

  private final SimGroup group;
  private final Options options;
  private final Machine<Library> machine;
  private Consumer<Call> history;
  private boolean likeHttp;

  SimClient(SimGroup group, String cluster, String name, Options options) {
    this.group = group;
    history = group.history()::add;
    this.options = options.withLabel(cluster + "/" + name);
    machine = group.world().machine(cluster, name, this::build);
    machine.start();
  }

  private Library build(Ports ports) {
    var recorder =
        new Recorder(
            machine.cluster(),
            ports.scheduler()::nowNanos,
            reading -> machine.trueNanos(reading) / 1000,
            object -> true,
            call -> history.accept(call));
    var clientPorts = new SimClientPorts(group, machine, ports, () -> likeHttp);
    var core = new ClientCore(clientPorts, options.withObserver(recorder));
    return new Library(core, recorder);
  }

  /**
   * From now on it knows only what a game server on HTTP must heed: it hears of claimants only as
   * it renews, and of standing only from each grant.
   */
  public SimClient likeHttp() {
    likeHttp = true;
    return this;
  }

  /** From now on its calls are recorded there, and not in the group's history. */
  public SimClient recordingTo(Consumer<Call> other) {
    history = other;
    return this;
  }

  /** To kill, pause or cut off. */
  public Machine<?> machine() {
    return machine;
  }

  public Async<Long> session() {
    return ask(callback -> machine.get().core().awaitSession(callback));
  }

  public Async<Holding> activate(String className, String id, Claim claim) {
    return ask(callback -> machine.get().core().activate(className, id, claim, callback));
  }

  public Async<List<Holding>> activateTogether(List<ObjectName> names, Claim claim) {
    return ask(callback -> machine.get().core().activateTogether(names, claim, callback));
  }

  public Async<Holding> mint(String className) {
    return ask(callback -> machine.get().core().mint(className, callback));
  }

  public Async<Holding> mint(String className, ByteString state) {
    return ask(callback -> machine.get().core().mint(className, state, callback));
  }

  public Async<Holding> mint(String className, ByteString state, long dueAtMs) {
    var draft = Mint.newBuilder().setClassName(className).setState(state).setDueAtMs(dueAtMs);
    return ask(callback -> machine.get().core().mint(draft.build(), callback));
  }

  public Async<Optional<Holding>> claimDue(String className, Duration wait) {
    return ask(callback -> machine.get().core().claimDue(className, wait, callback));
  }

  public Async<Boolean> prefetch(String className, String id, boolean create) {
    return ask(callback -> machine.get().core().prefetch(className, id, create, callback));
  }

  public Async<Written> write(Holding holding, ByteString state) {
    return ask(callback -> holding.write(state, callback));
  }

  public Async<Written> write(Holding holding, String state) {
    return write(holding, ByteString.copyFromUtf8(state));
  }

  public Async<Written> writeAndRelease(Holding holding, ByteString state) {
    return ask(callback -> holding.writeAndRelease(state, callback));
  }

  public Async<Written> write(Holding holding, Part draft) {
    return ask(callback -> holding.write(draft, callback));
  }

  public Async<Written> writeAndRelease(Holding holding, Part draft) {
    return ask(callback -> holding.writeAndRelease(draft, callback));
  }

  public Async<Written> writeAll(List<AtomicWrite.Entry> entries) {
    return ask(callback -> AtomicWrite.start(entries, callback));
  }

  public Async<Inbox> inbox(Holding holding) {
    return ask(holding::inbox);
  }

  public Async<Posted> post(
      String className, String id, String key, long issuedAtMs, ByteString body) {
    return ask(
        callback -> machine.get().core().post(className, id, key, issuedAtMs, body, callback));
  }

  public Async<Contents> look(String className, String id) {
    return ask(callback -> machine.get().core().look(className, id, callback));
  }

  public Async<Updated> update(String className, String id, String tag, ByteString state) {
    return update(className, id, tag, state, OptionalLong.empty());
  }

  public Async<Updated> update(
      String className, String id, String tag, ByteString state, OptionalLong dueAtMs) {
    return ask(
        callback -> machine.get().core().update(className, id, tag, state, dueAtMs, callback));
  }

  public Async<Contents> read(Holding holding) {
    return ask(holding::read);
  }

  public Async<Empty> release(Holding holding) {
    return ask(holding::release);
  }

  public Async<Empty> delete(Holding holding) {
    return ask(holding::delete);
  }

  public Async<Empty> deleteWithLetters(Holding holding) {
    return ask(callback -> holding.delete(true, callback));
  }

  public Async<Done> close() {
    return ask(callback -> machine.get().core().close(() -> callback.done(Done.DONE)));
  }

  /**
   * Sends one request past the library, as a careless client might: no retry, deadline or lease.
   * One that concerns an object is recorded.
   */
  public Async<Response> raw(Machine<Node> host, Request.Builder request) {
    return ask(callback -> sendRaw(host, request.setId(1).build(), callback::done));
  }

  private void sendRaw(Machine<Node> host, Request request, Consumer<Response> answered) {
    Consumer<Response> verdict =
        switch (request.getCallCase()) {
          case PREFETCH, RESERVE, OPEN_SESSION, RENEW, CLOSE_SESSION, ROUTES, CALL_NOT_SET ->
              answered;
          default -> machine.get().recorder().began(request).andThen(answered);
        };
    var listener =
        new Connection.Listener() {
          @Override
          public void received(Response response) {
            if (response.getId() != 0) {
              verdict.accept(response);
            }
          }

          @Override
          public void receiving() {}

          @Override
          public void closed(String reason, boolean reached) {
            var failure =
                Failure.newBuilder()
                    .setCode(reached ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE)
                    .setMessage(reason);
            verdict.accept(Response.newBuilder().setFailure(failure).build());
          }
        };
    new ClientSocket(group.world(), machine, host, () -> false, listener).send(request);
  }

  private <T> Async<T> ask(Consumer<Callback<T>> call) {
    var result = new Async<T>();
    machine.submit(
        () -> call.accept(Callback.of(result::complete, no -> result.refuse(new Refusal(no)))));
    return result;
  }
}
