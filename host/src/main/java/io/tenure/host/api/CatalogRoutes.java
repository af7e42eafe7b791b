package io.tenure.host.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.Node;
import io.tenure.core.catalog.Importer;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.core.port.Side;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.PageRequest;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Timings;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looking up, listing and importing objects. */
public final class CatalogRoutes implements RouteSet {
  public static final int MAX_BATCH = 1_000;

  /**
   * One line of a backup.
   *
   * @param state in base64
   * @param envelope its letters and open tickets, in base64, as an export gave them
   * @param version 1 if absent
   */
  public record Saved(
      String id,
      String state,
      @Nullable String envelope,
      @Nullable Long version,
      @Nullable String home) {
    public Saved {
      if (version != null && (version < 0 || version > 1L << 53)) {
        throw new IllegalArgumentException("version must be between 0 and 2^53");
      }
    }

    Importer.Line line() {
      return new Importer.Line(id, body(), version == null ? 1 : version, home);
    }

    /** Refuses one that is malformed or too large. */
    public Wrapped body() {
      ByteString bytes = decode("state", state);
      Refusals.checkState(bytes.size());
      return envelope == null
          ? Wrapped.bare(bytes)
          : Wrapped.imported(decode("envelope", envelope), bytes);
    }

    public int characters() {
      return state.length() + (envelope == null ? 0 : envelope.length());
    }

    private static ByteString decode(String name, String base64) {
      try {
        return UnsafeByteOperations.unsafeWrap(Base64.getDecoder().decode(base64));
      } catch (IllegalArgumentException malformed) {
        throw new Refusal(ErrorCode.INVALID, name + " is not base64: " + malformed.getMessage());
      }
    }
  }

  /** The body of an import. */
  public record Batch(List<Saved> objects) {
    int bytes() {
      return objects.stream().mapToInt(each -> each.id().length() + each.characters()).sum();
    }
  }

  /** What became of one object of a batch; {@code error} and {@code message} go with a refusal. */
  public record Outcome(Result result, @Nullable ErrorCode error, @Nullable String message) {
    public static final Outcome MINTED =
        new Outcome(Result.KEPT, null, "this group minted the id, so it cannot be imported");
  }

  /** {@code KEPT}: the name has or had another state, which was left alone. */
  public enum Result {
    CREATED,
    IDENTICAL,
    KEPT,
    REFUSED
  }

  /** In the order of the batch. */
  public record Outcomes(List<Outcome> outcomes) {}

  private interface Loading {
    Async<List<Async<RestoreOutcome>>> start(Importer importer, List<Importer.Line> lines);
  }

  @Override
  public Side side() {
    return Side.SHARDS;
  }

  @Override
  public void addTo(Router router, Node node) {
    router
        .get(
            "/v1/objects/{class}/{id}",
            Role.READER,
            call -> inTurn(node, call.flag("state"), () -> show(node, call)))
        .describe(
            "showObject",
            ObjectInfo.class,
            "Shows an object without claiming it",
            "state",
            "placement");
    router.get(
        "/v1/catalog/{class}",
        Role.READER,
        call ->
            Async.of(
                call.flag("erasures")
                    ? node.objects().pages().sourcesOfErasures(call.path("class"))
                    : node.objects().pages().sources(call.path("class"))));
    router.get(
        "/v1/catalog/{class}/rivals/{id}",
        Role.READER,
        call ->
            inTurn(
                node,
                call.flag("state"),
                () ->
                    node.objects()
                        .rivals()
                        .of(call.path("class"), call.path("id"), call.flag("state"))));
    router.get(
        "/v1/catalog/{class}/page",
        Role.READER,
        call -> inTurn(node, call.flag("states"), () -> page(node, call)));
    router
        .post(
            "/v1/catalog/{class}",
            Role.OPERATOR,
            Batch.class,
            (call, batch) ->
                load(
                    node,
                    batch,
                    (importer, lines) ->
                        importer.load(call.path("class"), lines, call.flag("verify"))))
        .describe(
            "importObjects", Outcomes.class, "Creates objects, and overwrites none", "verify");
    router.post(
        "/v1/catalog/{class}/deleted",
        Role.OPERATOR,
        Batch.class,
        (call, batch) ->
            load(
                node, batch, (importer, lines) -> importer.loadDeleted(call.path("class"), lines)));
  }

  /** One large state takes the thread for milliseconds, so such calls go behind owners' saves. */
  private static <T> Async<T> inTurn(Node node, boolean readsStates, Supplier<Async<T>> call) {
    return readsStates
        ? node.work().run(Work.CLAIM, 0, Timings.COMMAND_PATIENCE_NANOS, call)
        : call.get();
  }

  private static Async<ObjectInfo> show(Node node, Call call) {
    if (call.path("id").equals("look") && call.parameters().isEmpty()) {
      throw new Refusal(
          ErrorCode.INVALID,
          "this may be a look at the id '.', which HTTP libraries drop from a path: percent-encode it. To show the object 'look', add ?state=false");
    }
    if (call.flag("listed")) {
      return node.objects()
          .inspector()
          .list(call.path("class"), call.path("id"), call.flag("state"));
    }
    // Only this spelling tells the export of 0.3.1, as it asks for an object that has just moved.
    boolean isOldExport = call.parameters().equals(Map.of("state", "true"));
    return node.objects()
        .inspector()
        .show(call.path("class"), call.path("id"), call.flag("state"), call.flag("placement"))
        .map(
            object -> {
              requireEnvelopesKept(call, isOldExport && object.envelope() != null);
              return object;
            });
  }

  private static Async<Pages.Page> page(Node node, Call call) {
    if (!call.flag("rereads") && !call.flag("directory")) {
      throw new Refusal(
          ErrorCode.INVALID,
          "a tenure command before 0.3.1 can miss objects during a handover; use that of "
              + node.ports().release());
    }
    var request =
        PageRequest.newBuilder()
            .setHash(number(call, "hash"))
            .setEndHash(number(call, "end"))
            .setCursor(number(call, "cursor"))
            .setStates(call.flag("states"))
            .setSetAside(call.flag("aside"))
            .setErasures(call.flag("erasures"));
    int seat = Math.clamp(number(call, "seat"), 0, Integer.MAX_VALUE);
    return node.objects()
        .pages()
        .read(call.path("class"), seat, call.flag("directory"), request.build())
        .map(
            page -> {
              requireEnvelopesKept(
                  call, page.objects().stream().anyMatch(each -> each.envelope() != null));
              return page;
            });
  }

  /** An older command would leave them out, and report success. */
  static void requireEnvelopesKept(Call call, boolean any) {
    if (any && !call.flag("envelopes")) {
      throw new Refusal(
          ErrorCode.INVALID,
          "a tenure command before 0.4.0 cannot save objects' letters; use a later one. A program that keeps `envelope` adds &envelopes");
    }
  }

  private static long number(Call call, String name) {
    try {
      return Long.parseLong(String.valueOf(call.query(name)));
    } catch (NumberFormatException absentOrMalformed) {
      throw new Refusal(ErrorCode.INVALID, name + " must be given as a whole number");
    }
  }

  private static Async<Outcomes> load(Node node, Batch batch, Loading loading) {
    if (batch.objects().size() > MAX_BATCH) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a batch is at most " + MAX_BATCH + " objects");
    }
    return node.work()
        .memory()
        .hold(
            Memory.Use.MOVING,
            batch.bytes(),
            () ->
                node.work()
                    .run(
                        Work.BULK,
                        batch.bytes(),
                        WorkScheduler.NO_DEADLINE,
                        () -> load(node.objects().importer(), loading, batch.objects())))
        .map(outcomes -> explainMinted(node, batch, outcomes));
  }

  /** Such a line is kept out without a look at what its id has, or whether it has anything. */
  private static Outcomes explainMinted(Node node, Batch batch, List<Outcome> outcomes) {
    long group = node.loop().views().current().group().configuration().getGroup();
    return new Outcomes(
        IntStream.range(0, outcomes.size())
            .mapToObj(
                i ->
                    outcomes.get(i).result() == Result.KEPT
                            && Ids.minted(group, batch.objects().get(i).id()).isPresent()
                        ? Outcome.MINTED
                        : outcomes.get(i))
            .toList());
  }

  private static Async<List<Outcome>> load(
      Importer importer, Loading loading, List<Saved> objects) {
    var lines = new ArrayList<Importer.Line>();
    var malformed = new TreeMap<Integer, Refusal>();
    for (int i = 0; i < objects.size(); i++) {
      try {
        lines.add(objects.get(i).line());
      } catch (Refusal refusal) {
        malformed.put(i, refusal);
      }
    }
    return loading
        .start(importer, lines)
        .then(
            started -> {
              var all = new ArrayList<>(started);
              malformed.forEach((i, refusal) -> all.add(i, Async.refused(refusal)));
              return Async.all(all.stream().map(CatalogRoutes::outcome).toList());
            });
  }

  private static Async<Outcome> outcome(Async<RestoreOutcome> restored) {
    return restored.handle(
        outcome -> Async.of(new Outcome(result(outcome), null, null)),
        refusal -> Async.of(new Outcome(Result.REFUSED, refusal.code(), refusal.reason())));
  }

  private static Result result(RestoreOutcome outcome) {
    return switch (outcome) {
      case RESTORE_CREATED -> Result.CREATED;
      case RESTORE_IDENTICAL -> Result.IDENTICAL;
      case RESTORE_KEPT, UNRECOGNIZED -> Result.KEPT;
    };
  }
}
