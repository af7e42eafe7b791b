package io.tenure.core.move;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.Node;
import io.tenure.core.port.Address;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Fetch;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.PollAnswer;
import io.tenure.core.wire.PollBatch;
import io.tenure.core.wire.PollQuestion;
import io.tenure.core.wire.Seat;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Questions and answers, in one batch for each peer and turn. A question goes through a contact to
 * the name's primary, which answers the asker directly and from its own copy, unconfirmed.
 */
@SuppressWarnings("NullAway.Init") // A host sets the fields as it starts.
public final class Poll {
  static final Poll INSTANCE = new Poll();

  private static final long TIMEOUT_MS = 3_000;

  private final Map<Address, PollBatch.Builder> batches = new LinkedHashMap<>();
  private final Map<Long, Async<PollAnswer>> open = new HashMap<>();
  private final Map<List<String>, Pending> pending = new HashMap<>();
  private long tickets;
  private Node node;
  private ConfigView configView;
  private ClusterRpc rpc;

  /** This cluster's open claims on a name. Of two that race to create it, the lower seat wins. */
  static final class Pending {
    int claims;
    boolean outranked;
  }

  /** A host looks for route sets as it starts, which gives the poll its way to the messenger. */
  public static final class Hook implements RouteSet {
    @Override
    public void addTo(Router router, Node node) {
      INSTANCE.node = node;
      node.messenger()
          .on(
              PollBatch.class,
              Messenger.Scope.GROUP,
              (_, batch) -> node.loop().toControl().back().tell(() -> INSTANCE.receive(batch)));
    }
  }

  void use(ConfigView configView, ClusterRpc rpc) {
    this.configView = configView;
    this.rpc = rpc;
  }

  Pending begin(Activate claim) {
    Pending claims = pending.computeIfAbsent(name(claim), _ -> new Pending());
    claims.claims++;
    return claims;
  }

  void end(Activate claim) {
    pending.computeIfPresent(name(claim), (same, left) -> --left.claims == 0 ? null : left);
  }

  Async<List<PollAnswer>> askAll(Activate claim) {
    var question =
        PollQuestion.newBuilder()
            .setAsker(node.ports().self().address().text())
            .setFromSeat(configView.ownSeat())
            .setClaim(claim);
    var answers = new ArrayList<Async<PollAnswer>>();
    long first = tickets + 1;
    for (Seat seat : configView.group().configuration().getSeatsList()) {
      if (seat.getRemovedVersion() == 0 && seat.getId() != question.getFromSeat()) {
        var answer = new Async<PollAnswer>();
        answers.add(answer);
        open.put(++tickets, answer);
        Address contact = configView.reach().contact(seat);
        if (contact != null) {
          batchFor(contact).addQuestions(question.setTicket(tickets));
        }
      }
    }
    Async<List<PollAnswer>> all = Async.all(answers);
    var deadline =
        node.loop()
            .ports()
            .scheduler()
            .after(
                TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS + claim.getWaitMs()),
                () -> all.refuse(Refusals.unavailable("not every cluster answered")));
    all.always(
        () -> {
          deadline.cancel();
          for (int i = 0; i < answers.size(); i++) {
            open.remove(first + i);
          }
        });
    return all;
  }

  private void receive(PollBatch batch) {
    batch.getQuestionsList().forEach(question -> Async.attempt(() -> consider(question)));
    for (PollAnswer answer : batch.getAnswersList()) {
      Async<PollAnswer> waiting = open.get(answer.getTicket());
      if (waiting != null) {
        waiting.complete(answer);
      }
    }
  }

  private Async<PollQuestion> consider(PollQuestion question) {
    Activate claim = question.getClaim();
    int table = configView.objectClass(claim.getClassName()).getTable();
    var shard =
        new ShardId(table, Ids.shard(Ids.hash(claim.getId()), configView.view().shardCount()));
    PrimaryHandle primary = node.loop().shards().primary(shard);
    Address elsewhere = node.loop().shards().primaryAddress(shard);
    if (primary != null) {
      answer(question, table, primary);
    } else if (elsewhere != null && !question.getForwarded()) {
      batchFor(elsewhere).addQuestions(question.toBuilder().setForwarded(true));
    }
    return Async.of(question);
  }

  private void answer(PollQuestion question, int table, PrimaryHandle primary) {
    Activate claim = question.getClaim();
    int seat = configView.ownSeat();
    var asker = new Address(question.getAsker());
    Head head = parse(primary.head(new Key(Key.Kind.HOME, seat, 0, claim.getId()).bytes()));
    Pending ours = pending.get(name(claim));
    if (ours != null && question.getFromSeat() < seat) {
      ours.outranked = true;
    }
    var answer =
        PollAnswer.newBuilder()
            .setTicket(question.getTicket())
            .setSeat(seat)
            .setKnown(
                head.getKind() != Head.Kind.NONE
                    || (ours != null && seat < question.getFromSeat()));
    boolean pointer = head.getKind() == Head.Kind.MOVED && head.getCarrying() == Head.Kind.NONE;
    if (head.getKind() == Head.Kind.NONE || pointer) {
      batchFor(asker).addAnswers(answer);
      return;
    }
    var fetch = Fetch.newBuilder().setForSeat(question.getFromSeat()).setClaim(claim);
    rpc.askHolder(ClusterRpc.request(table, seat, claim.getId()).setFetch(fetch))
        .whenDone(
            sent -> batchFor(asker).addAnswers(answer.setSent(sent)),
            refusal -> batchFor(asker).addAnswers(answer.setRefusal(refusal.failure())));
  }

  private PollBatch.Builder batchFor(Address peer) {
    if (batches.isEmpty()) {
      node.loop().ports().scheduler().soon(this::flush);
    }
    return batches.computeIfAbsent(peer, _ -> PollBatch.newBuilder());
  }

  private void flush() {
    batches.forEach((peer, batch) -> node.loop().messenger().send(peer, batch.build()));
    batches.clear();
  }

  private static Head parse(@Nullable ByteString head) {
    try {
      return head == null ? Head.getDefaultInstance() : Head.parseFrom(head);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<String> name(Activate claim) {
    return List.of(claim.getClassName(), claim.getId());
  }
}
