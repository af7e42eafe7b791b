package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClassPreview;
import io.tenure.core.wire.ClassPreviewReply;
import io.tenure.core.wire.ClassPreviewRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.StrayValue;
import io.tenure.placement.Rule;
import io.tenure.placement.Stray;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Asks each cluster to plan for classes that are not yet applied, and to change nothing. */
final class Previews {
  private static final long ASK_NANOS = SECONDS.toNanos(4);
  // A search for every shard of the largest table, unless its rules are badly tangled.
  private static final long EFFORT_LIMIT = 32_768;

  /** A cluster's previews; none, and why, if it did not answer. */
  private record Answer(
      String cluster, List<ClassPreview> classes, String noRoom, String silence) {}

  private final Premises known;

  Previews(Premises known, Messenger messenger) {
    this.known = known;
    messenger.serve(
        ClassPreviewRequest.class, Messenger.Scope.GROUP, (_, request) -> here(request));
  }

  Async<List<ClassEffect>> effects(List<ObjectClass> classes, Configuration joining) {
    return askAll(classes, joining)
        .map(
            answers -> {
              var effects = new ArrayList<ClassEffect>();
              for (int i = 0; i < classes.size(); i++) {
                for (Answer answer : answers) {
                  effects.add(effect(answer, i, classes.get(i).getName()));
                }
              }
              return effects;
            });
  }

  Async<List<String>> checkRules(List<ObjectClass> classes) {
    return askAll(classes, known.group().configuration())
        .map(
            answers -> {
              answers.forEach(Previews::requireRoom);
              var remarks = new ArrayList<String>();
              for (int i = 0; i < classes.size(); i++) {
                remarks.addAll(checkRules(answers, i, classes.get(i)));
              }
              return remarks;
            });
  }

  /** No force overrides this, since a class cannot be removed again. */
  private static void requireRoom(Answer answer) {
    if (!answer.noRoom().isEmpty()) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "too many classes for %s: %s".formatted(answer.cluster(), answer.noRoom()));
    }
  }

  private static List<String> checkRules(List<Answer> answers, int at, ObjectClass objects) {
    List<Answer> heard = answers.stream().filter(answer -> answer.silence().isEmpty()).toList();
    if (heard.isEmpty()) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "cannot check the rules' tags: " + answers.getFirst().silence(),
          500);
    }
    for (Rule rule : Table.of(objects).policy().rules()) {
      if (heard.stream()
          .allMatch(a -> a.classes().get(at).getUnknownTagsList().contains(rule.tag()))) {
        throw new Refusal(
            ErrorCode.INVALID,
            "class %s, rule '%s': no host of %s has the tag '%s'. Check its spelling, or start hosts with --tag %s=VALUE"
                .formatted(
                    objects.getName(),
                    rule,
                    String.join(", ", heard.stream().map(Answer::cluster).toList()),
                    rule.tag(),
                    rule.tag()));
      }
    }
    return Stray.everywhere(heard.stream().map(a -> strays(a.classes().get(at))).toList()).stream()
        .map(stray -> "class " + objects.getName() + ", rule " + stray)
        .toList();
  }

  private static List<Stray> strays(ClassPreview preview) {
    return preview.getStraysList().stream()
        .map(s -> new Stray(s.getRule(), s.getTag(), s.getWanted(), s.getNearest()))
        .toList();
  }

  private static StrayValue toWire(Stray stray) {
    return StrayValue.newBuilder()
        .setRule(stray.rule())
        .setTag(stray.tag())
        .setWanted(stray.wanted())
        .setNearest(stray.nearest())
        .build();
  }

  private static ClassEffect effect(Answer answer, int at, String name) {
    if (!answer.silence().isEmpty()) {
      return new ClassEffect(
          answer.cluster(), name, false, false, 0, 0, 0, 0, List.of(answer.silence()));
    }
    ClassPreview preview = answer.classes().get(at);
    return new ClassEffect(
        answer.cluster(),
        name,
        true,
        preview.getFeasible(),
        preview.getShards(),
        preview.getReplicasToMove(),
        preview.getRelaxedShards(),
        preview.getUnmetShards(),
        List.copyOf(preview.getReasonsList()));
  }

  /** Every joined cluster, or before the first configuration, this one. */
  private Async<List<Answer>> askAll(List<ObjectClass> classes, Configuration joining) {
    var request = ClassPreviewRequest.newBuilder().addAllClasses(classes).build();
    var answers = new ArrayList<Async<Answer>>();
    for (Seat seat : joining.getSeatsList()) {
      if (seat.getRemovedVersion() == 0) {
        boolean own = seat.getClusterId() == known.controller().clusterId();
        answers.add(answer(seat.getCluster(), own ? here(request) : ask(seat, request)));
      }
    }
    if (answers.isEmpty()) {
      answers.add(answer(known.ports().self().cluster(), here(request)));
    }
    return Async.all(answers);
  }

  private static Async<Answer> answer(String cluster, Async<ClassPreviewReply> reply) {
    return reply.handle(
        previews ->
            Async.of(new Answer(cluster, previews.getClassesList(), previews.getNoRoom(), "")),
        refusal -> Async.of(new Answer(cluster, List.of(), "", cluster + ": " + refusal.reason())));
  }

  private Async<ClassPreviewReply> ask(Seat seat, ClassPreviewRequest request) {
    return known.group().call(seat, request, ClassPreviewReply.class, ASK_NANOS);
  }

  private Async<ClassPreviewReply> here(ClassPreviewRequest request) {
    var tables = new ArrayList<Table>();
    try {
      request.getClassesList().forEach(objects -> tables.add(known.tables().read(objects)));
    } catch (IllegalArgumentException bad) {
      throw new Refusal(ErrorCode.INVALID, String.valueOf(bad.getMessage()));
    }
    return known.terrain(known.surveyor().fetch()).then(now -> preview(now, tables));
  }

  /** Planning every shard takes tens of milliseconds, for which clients would wait. */
  private Async<ClassPreviewReply> preview(Terrain now, List<Table> tables) {
    Map<Integer, String> withheld = known.withheld(now.survey(), withPresent(tables));
    var reply = ClassPreviewReply.newBuilder();
    for (Table table : tables) {
      if (withheld.containsKey(table.number()) && known.tables().find(table.number()) == null) {
        reply.setNoRoom(withheld.get(table.number()));
      }
    }
    int shardCount = known.controller().shardCount();
    boolean paused = known.orders().paused();
    return known.elsewhere(
        () -> {
          tables.forEach(
              table ->
                  reply.addClasses(
                      preview(
                          now,
                          table,
                          shardCount,
                          paused,
                          withheld.getOrDefault(table.number(), ""))));
          return reply.build();
        });
  }

  /** In the order in which the planner would open them. */
  private List<Table> withPresent(List<Table> asked) {
    var all = new TreeMap<Integer, Table>();
    all.put(ShardId.DIRECTORY, known.tables().directory(List.of()));
    Stream.concat(known.tables().all().stream(), asked.stream())
        .forEach(table -> all.put(table.number(), table));
    return List.copyOf(all.values());
  }

  /**
   * @param noRoom why the table would not be opened; empty if it would be
   */
  private static ClassPreview preview(
      Terrain now, Table table, int shardCount, boolean paused, String noRoom) {
    var plan =
        new TablePlan(
            table,
            shardCount,
            now,
            MoveBudget.Grant.ALWAYS,
            Absences.Outlook.NOBODY,
            Ramp.Ages.ALL_WARM);
    int tried = plan.conform(EFFORT_LIMIT);
    List<ShardPlacement> outcome = plan.outcome();
    int moves = 0;
    for (ShardState shard : now.shards(table.number())) {
      List<String> before = shard.getPlacement().getHostsList();
      List<String> after = outcome.get(shard.getPlacement().getIndex()).getHostsList();
      moves += (int) after.stream().filter(host -> !before.contains(host)).count();
    }
    var tags = new TreeSet<String>();
    now.sites().forEach(site -> tags.addAll(site.tags().keySet()));
    List<String> unknown = table.policy().withUnknownTag(tags).stream().map(Rule::tag).toList();
    var reasons = new LinkedHashSet<String>();
    if (tried < shardCount) {
      reasons.add(
          "the rules are slow to satisfy, so only "
              + tried
              + " shards were tried; repair will be slow too");
    }
    unknown.forEach(tag -> reasons.add("no host has the tag '" + tag + "'"));
    outcome.forEach(placement -> reasons.addAll(now.complaints(table, placement)));
    var exposure = new Exposure(now, table);
    outcome.forEach(placement -> exposure.count(placement.getHostsList()));
    reasons.addAll(exposure.remarks());
    reasons.addAll(Stray.unjudged(table.policy(), now.sites()));
    var refusing = new BitSet();
    outcome.forEach(each -> refusing.set(each.getIndex(), !now.unmet(each).isEmpty()));
    for (ShardState shard : now.shards(table.number())) {
      int index = shard.getPlacement().getIndex();
      String outOfReach = now.outOfReach(shard);
      if (!outOfReach.isEmpty()) {
        refusing.set(index);
        reasons.add(outOfReach);
      } else if (!refusing.get(index) && !now.waitForAllowedCopy(table, shard).isEmpty()) {
        // Under a pause that wait has no end.
        refusing.set(index, paused);
        reasons.add(
            "the rules exclude every copy of some shards, which save nothing until one has moved; "
                + (paused
                    ? "repair is paused, so run 'tenure repair resume'"
                    : "to avoid that wait, apply the rule with 'prefer' first"));
      }
    }
    if (!noRoom.isEmpty()) {
      refusing.set(0, outcome.size());
      reasons.add(noRoom);
    }
    int unmet = refusing.cardinality();
    return ClassPreview.newBuilder()
        .setFeasible(unmet == 0)
        .setUnmetShards(unmet)
        .addAllStrays(
            Stray.among(table.policy(), now.sites()).stream().map(Previews::toWire).toList())
        .setShards(outcome.size())
        .setReplicasToMove(moves)
        .setRelaxedShards((int) outcome.stream().filter(ShardPlacement::getRelaxed).count())
        .addAllReasons(reasons)
        .addAllUnknownTags(unknown)
        .build();
  }
}
