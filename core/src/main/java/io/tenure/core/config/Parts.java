package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.gossip.ClusterCalls;
import io.tenure.core.gossip.Contacts;
import io.tenure.core.gossip.Gossip;
import io.tenure.core.gossip.HeldConfiguration;
import io.tenure.core.gossip.Knowledge;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.PastChange;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SurveyReply;
import io.tenure.core.wire.SurveyRequest;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import java.util.List;

/** What the protocols of this package all stand on. */
record Parts(
    Ports ports,
    Settings settings,
    Messenger messenger,
    Controller controller,
    Roster roster,
    Knowledge knowledge,
    Contacts contacts,
    Gossip gossip,
    ClusterCalls calls) {

  HeldConfiguration held() {
    return knowledge.held();
  }

  Scheduler scheduler() {
    return ports.scheduler();
  }

  long nowNanos() {
    return ports.scheduler().nowNanos();
  }

  long renewalNanos() {
    return settings.renewalNanos();
  }

  long clusterId() {
    return controller.clusterId();
  }

  /** The other joined clusters, which keep what they hear of this one. */
  List<Seat> witnesses(Configuration configuration) {
    return Seats.joined(configuration).stream()
        .filter(seat -> seat.getClusterId() != clusterId())
        .toList();
  }

  /** Takes a step of the vote at that cluster. */
  Async<VoteAnswer> vote(long cluster, VoteCommand.Builder command) {
    command.setTo(cluster).setRelease(ports.release().number());
    return calls.call(cluster, command.build(), VoteAnswer.class);
  }

  /** Asks that cluster's leader how it stands. */
  Async<SurveyReply> survey(long cluster) {
    var request = SurveyRequest.newBuilder().setTo(cluster).setWithoutEvidence(true);
    return calls.call(cluster, request.build(), SurveyReply.class);
  }

  /** The history's entry for a change that this host makes now. */
  PastChange entry(String author, String comment) {
    return PastChange.newBuilder()
        .setId(ports.random().nextLong())
        .setTimestampMs(scheduler().wallMillis())
        .setAuthor(author)
        .setComment(comment)
        .build();
  }

  void count(String event) {
    ports.probe().count(event);
  }
}
