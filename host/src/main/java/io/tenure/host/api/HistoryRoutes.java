package io.tenure.host.api;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.Node;
import io.tenure.core.port.Side;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.FeedPull;
import io.tenure.host.http.Binary;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;

/** What archivers ask of a host, and what readers ask of archivers through it. */
public final class HistoryRoutes implements RouteSet {
  /** Has a {@code FeedPull}. The answer is a {@code FeedPages}, which is not JSON. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
  public record Pull(byte[] pull) {
    FeedPull parsed() {
      try {
        return FeedPull.parseFrom(pull);
      } catch (InvalidProtocolBufferException malformed) {
        throw new Refusal(ErrorCode.INVALID, "pull is not as `tenure archive` sends it");
      }
    }
  }

  /** Asks an archiver for an object's latest versions. */
  public record Question(long number, String className, String id) {}

  /** May be empty. */
  public record Questions(List<Question> questions) {}

  /** One version of an object, without its state. */
  public record Version(String time, String kind, long version, String writer, String cluster) {}

  /**
   * An object's latest versions, oldest first.
   *
   * @param gaps in words, the times from which some may be missing
   */
  public record Versions(List<Version> versions, List<String> gaps) {}

  /** An archiver's answer to a question. */
  public record Answer(long number, Versions found) {}

  @Override
  public Side side() {
    return Side.SHARDS;
  }

  @Override
  public void addTo(Router router, Node node) {
    router.post(
        "/v1/archive/pages",
        Role.OPERATOR_STEP,
        Pull.class,
        (call, body) -> {
          Addressee.require(node, call);
          return node.loop().pullAll(body.parsed()).map(Binary::new);
        });
    var desk = new ArchiveDesk(node.loop().ports().scheduler());
    router.post(
        "/v1/archive/questions",
        Role.OPERATOR_STEP,
        call -> {
          Addressee.require(node, call);
          return desk.awaitQuestions();
        });
    router.post(
        "/v1/archive/answers", Role.OPERATOR_STEP, Answer.class, (_, body) -> desk.answer(body));
    router
        .get(
            "/v1/history/{class}/{id}",
            Role.READER,
            call -> {
              String className = call.path("class");
              Refusals.checkId(call.path("id"));
              if (node.loop().views().current().group().configuration().getClassesList().stream()
                  .noneMatch(type -> type.getName().equals(className) && type.getHistory())) {
                throw new Refusal(
                    ErrorCode.NOT_FOUND, "no class " + className + " has 'history: true'");
              }
              return desk.ask(className, call.path("id"));
            })
        .describe("objectVersions", Versions.class, "Lists an object's latest versions");
  }
}
