package io.tenure.core.transfer;

import io.tenure.core.catalog.Inspector;
import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.OwnerCalls;
import io.tenure.core.ownership.Owners;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.StepAnswer;
import io.tenure.core.wire.TransferStep;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Written;
import java.util.List;

/** Where clients' calls enter this package. An object that has no envelope never comes here. */
public final class Transfers {
  private final ConfigView configView;
  private final Finder finder;
  private final Courier courier;
  private final Saves saves;
  private final AtomicWrites atomicWrites;
  private final DueDesks desks;

  public Transfers(
      Ports ports,
      WorkScheduler work,
      ConfigView configView,
      ClusterRpc rpc,
      ClosableSessions sessions,
      SeatRecords records,
      Owners owners,
      Grants grants,
      OwnerCalls ownerCalls,
      Directory directory,
      Inspector inspector,
      OwedWork owed) {
    this.configView = configView;
    var mail = new Mail(ports);
    var tickets = new Tickets();
    var updates = new Updates(configView, owners, grants);
    var steps = new Steps(ports.scheduler(), configView, sessions, records, owners);
    finder = new Finder(ports, configView, rpc, directory, inspector);
    courier = new Courier(ports, configView, steps, finder, owed);
    saves = new Saves(configView, ownerCalls, mail, courier);
    atomicWrites = new AtomicWrites(configView, rpc, mail, tickets, saves);
    desks = new DueDesks(ports, configView);
    rpc.serve(ClusterRequest.KindCase.DUE, desks::offer);
    records.onChange(new DueOffers(ports, work, configView, rpc, records, owners, owed)::note);
    steps.onMade(courier::follow);
    records.onChange(this::note);
    rpc.serve(
        ClusterRequest.KindCase.STEP,
        new Reception(configView, sessions, steps, courier, saves, mail, tickets, updates)
            ::receive);
  }

  private void note(SeatRecord changed) {
    if (Courier.hasWork(changed.head())) {
      courier.note(Place.of(changed));
    }
  }

  /** A write, read or delete that has met an envelope, or a call about letters or due times. */
  public Async<Response.Builder> perform(ServedShard served, Request request) {
    Response.Builder response = Response.newBuilder();
    return switch (request.getCallCase()) {
      case WRITE ->
          write(served, List.of(Part.newBuilder().setWrite(request.getWrite()).build()))
              .map(response::setWritten);
      case TRANSACT -> {
        CallLimits.check(request.getTransact(), configView);
        yield write(served, request.getTransact().getPartsList()).map(response::setWritten);
      }
      case READ -> saves.read(served, request.getRead()).map(response::setContents);
      case INBOX -> saves.inbox(served, request.getInbox()).map(response::setInbox);
      case DUE -> desks.ask(served, request.getDue()).map(response::setDue);
      case DELETE ->
          delete(served, request.getDelete())
              .map(_ -> response.setDone(Empty.getDefaultInstance()));
      default -> throw new IllegalStateException("not an owner's call: " + request.getCallCase());
    };
  }

  /** For a write that has a patch. */
  public Async<Request> expand(ServedShard served, Request request) {
    return saves.expand(served, request);
  }

  /** For an object that has an envelope. Gives the tombstone. */
  public Async<Head> delete(ServedShard served, Hold hold) {
    return saves.delete(served, hold);
  }

  /** For a grant that is {@code wrapped}. */
  public Async<Grant.Builder> unwrap(
      ServedShard served, Hold.Builder object, Activate claim, Grant.Builder grant) {
    return saves.unwrap(served, object.setEpoch(grant.getEpoch()).build(), claim, grant);
  }

  /** For the calls that have no session, and go to the object wherever it is. */
  public Async<Response.Builder> performAnywhere(Request request, String principal) {
    return switch (request.getCallCase()) {
      case POST -> post(request.getPost());
      case UPDATE -> update(request.getUpdate(), principal);
      default -> look(request.getLook());
    };
  }

  private Async<Response.Builder> update(Update update, String principal) {
    if (!configView.groupRuns(Release.V0_5)) {
      throw Refusals.unavailable(Requests.NOT_YET_0_5);
    }
    CallLimits.check(update, configView);
    var step = TransferStep.Update.newBuilder().setUpdate(update).setPrincipal(principal);
    return ask(update.getOf(), TransferStep.newBuilder().setUpdate(step))
        .map(answer -> Response.newBuilder().setUpdated(answer.getUpdated()));
  }

  private Async<Response.Builder> post(Post post) {
    CallLimits.check(post, configView);
    return ask(post.getTo(), TransferStep.newBuilder().setPost(post))
        .handle(
            answer -> Async.of(Response.newBuilder().setPosted(answer.getPosted())),
            refusal -> {
              throw switch (refusal.code()) {
                case INVALID, FULL, TOO_OLD, NOT_FOUND, LOST, STRANDED -> refusal;
                default ->
                    new Refusal(refusal.failure().toBuilder().setCode(ErrorCode.UNKNOWN).build());
              };
            });
  }

  private Async<Response.Builder> look(ObjectRef name) {
    CallLimits.check(name, configView);
    return ask(name, TransferStep.newBuilder().setLook(Empty.getDefaultInstance()))
        .map(answer -> Response.newBuilder().setContents(answer.getContents()));
  }

  private Async<StepAnswer> ask(ObjectRef name, TransferStep.Builder step) {
    return finder.ask(name, configView.ownSeat(), step, EraFence.begin(configView));
  }

  private Async<Written> write(ServedShard served, List<Part> parts) {
    return parts.size() > 1
        ? atomicWrites.write(served, parts)
        : saves.write(
            served, parts.getFirst(), Digests.of(parts), null, EraFence.begin(configView));
  }

  /** What every tag of that id has in this era. */
  public long scopeOf(int table, String id) {
    return Digests.ofScope(configView.group().configuration(), table, id);
  }
}
