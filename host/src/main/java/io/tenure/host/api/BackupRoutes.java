package io.tenure.host.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.Node;
import io.tenure.core.backup.Backups;
import io.tenure.core.backup.Growth;
import io.tenure.core.backup.Holder;
import io.tenure.core.backup.LostIds;
import io.tenure.core.backup.Restores;
import io.tenure.core.backup.Source;
import io.tenure.core.config.GroupView;
import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Absence;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutPages;
import io.tenure.core.wire.SavedObject;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.http.Binary;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The steps of {@code tenure backup} and {@code tenure restore}. */
public final class BackupRoutes implements RouteSet {
  public static final int MAX_BATCH = 1_000;

  /** One object, as it is sent and as a line of a backup's file. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
  public record Line(String id, long version, byte[] state, byte @Nullable [] envelope) {
    public int bytes() {
      return state.length + (envelope == null ? 0 : envelope.length);
    }

    /** Refuses a line that no restore could put. Gives its body. */
    public Wrapped check() {
      Refusals.checkId(id);
      if (version < 0 || version > 1L << 62) {
        throw new Refusal(ErrorCode.INVALID, "a version is between 0 and 2^62");
      }
      SavedObject saved = saved();
      return Wrapped.imported(saved.getEnvelope(), saved.getState());
    }

    private SavedObject saved() {
      return SavedObject.newBuilder()
          .setId(id)
          .setVersion(version)
          .setState(UnsafeByteOperations.unsafeWrap(state))
          .setEnvelope(envelope == null ? ByteString.EMPTY : ByteString.copyFrom(envelope))
          .build();
    }
  }

  /**
   * An id that was lost, or else deleted, as it is sent and as a line of a backup's file.
   *
   * @param postsAfterMs when the latest post that it took was issued, if it took any
   */
  public record Absent(String className, String id, boolean lost, @Nullable Long postsAfterMs) {
    public static Absent of(String className, Absence absence) {
      long afterMs = absence.getPostsAfterMs();
      return new Absent(
          className, absence.getId(), absence.getLost(), afterMs == 0 ? null : afterMs);
    }

    Absence absence() {
      return Absence.newBuilder()
          .setId(id)
          .setLost(lost)
          .setPostsAfterMs(postsAfterMs == null ? 0 : postsAfterMs)
          .build();
    }
  }

  /**
   * A cut, with the configuration that it was made under.
   *
   * @param lostIds null if some host's release is too old to say what was lost
   * @param closed the classes that are closed; null if none is, or before release 0.5.1
   * @param seats how many the group has had; null before release 0.5.1
   */
  public record Taken(
      long cut,
      int pausedMs,
      long version,
      int era,
      List<String> clusters,
      Map<String, ClassEntry> classes,
      List<Source> sources,
      Map<String, List<Holder>> holders,
      @Nullable List<LostIds> lostIds,
      @Nullable Origin origin,
      @Nullable List<String> closed,
      @Nullable Integer seats) {}

  /**
   * A group, and the archives that list what it has erased so far. From release 0.4.0.
   *
   * @param durableErasures from now on, no erasure succeeds before the directory knows of it. Null
   *     until every host runs 0.5.0, as older commands refuse the key
   */
  public record Origin(
      String group, List<PurgeRoutes.ErasureList> erasures, @Nullable Boolean durableErasures) {
    static Origin of(Configuration configuration, GroupView group) {
      return new Origin(
          Ids.groupTag(configuration.getGroup()),
          configuration.getErasuresList().stream()
              .map(each -> new PurgeRoutes.ErasureList(each.getId(), each.getPlace()))
              .toList(),
          group.runs(Release.V0_5) ? Boolean.TRUE : null);
    }
  }

  /** Names a cut. */
  public record CutRef(long cut, List<Source> sources) {}

  /** Asks for some shards' next pages. The answer is a {@code CutPages}, which is not JSON. */
  public record PageRef(Backups.Reading reading, List<Backups.Cursor> cursors) {}

  /** The shards of a class that a host serves. */
  public record Served(List<Integer> shards) {}

  /**
   * How the group stands toward a restore.
   *
   * @param backup the one that is being restored, if any
   * @param homes for each cluster that has ever joined, the one that has its objects now
   * @param envelopes whether every host knows letters and open tickets
   * @param classes their names, oldest first; null before release 0.4.1
   * @param withLostMarks the classes whose erasures only the directory may know; null until every
   *     host runs 0.4.1
   * @param release one that every host runs at least; null until that is 0.5.1
   * @param maySetAside whether a rebuild may have set states aside; null before 0.5.1
   */
  public record Standing(
      @Nullable String backup,
      Map<String, String> homes,
      int era,
      boolean envelopes,
      @Nullable Origin origin,
      @Nullable List<String> classes,
      @Nullable List<String> withLostMarks,
      @Nullable String release,
      @Nullable Boolean maySetAside) {
    /** For 0.5.0 and later ones. */
    public boolean runs(Release wanted) {
      return release != null
          ? Release.parse(release).atLeast(wanted)
          : origin != null && origin.durableErasures() != null && Release.V0_5.atLeast(wanted);
    }

    /** Whether a restore may have changed objects, and has yet to end. */
    @JsonIgnore
    public boolean isRewriting() {
      return backup != null && !backup.endsWith(ConfigView.ONLY_LOOKS);
    }
  }

  /** Ids of a backup's objects, and the first era whose erasures count against them. */
  public record SavedIds(String className, List<String> ids, int sinceEra) {}

  /** Erasures that the directory may have forgotten. */
  public record Reminder(List<Restores.Erasure> erasures) {}

  /** When the directory has any of them as erased. */
  public record Marks(Map<String, Long> erasedMs) {}

  /** How many objects of a batch were left out, as their tombstones show them to be erased. */
  public record LeftOut(int erased) {}

  /** What a restore would add to the group. */
  public record Additions(List<Growth> growth) {}

  /** Ids that a backup has as lost or deleted. */
  public record AbsentIds(String className, List<String> ids) {}

  /** The clusters that would save their tombstones. */
  public record Homes(List<String> clusters) {}

  /** The era that a restore has begun. */
  public record Begun(int era) {}

  /** Objects that were saved in one cluster. */
  public record Put(long restore, String className, String home, List<Line> objects) {}

  /** Ids that had no object. */
  public record PutAbsent(long restore, List<Absent> ids) {}

  /** Asks for a step of a shard's sweep. */
  public record Clear(long restore, Source source, String className, int shard) {}

  /** Asks for the same sweep, of these objects alone. */
  public record ClearIds(long restore, String className, List<String> ids) {}

  /** Whether the shard needs another step. */
  public record Cleared(boolean more) {}

  /** Names a restore. */
  public record Finish(long restore, @Nullable Integer era) {}

  @Override
  public Side side() {
    return Side.SHARDS;
  }

  @Override
  public void addTo(Router router, Node node) {
    Backups backups = node.objects().backupService().backups();
    router.post(
        "/v1/backup",
        Role.OPERATOR,
        call -> {
          if (call.query("losses") == null) {
            throw new Refusal(
                ErrorCode.INVALID,
                "a tenure command before 0.3.1 cannot record what is lost; use that of "
                    + node.ports().release());
          }
          GroupView beforeTheCut = node.loop().views().current().group();
          return backups.cut().map(cut -> taken(cut, beforeTheCut));
        });
    router.post(
        "/v1/backup/page",
        Role.OPERATOR_STEP,
        PageRef.class,
        (call, body) ->
            backups
                .pages(body.reading(), body.cursors())
                .map(pages -> unlessDropped(call, pages))
                .map(pages -> new Binary(CutPages.newBuilder().addAllPages(pages).build())));
    router.get(
        "/v1/backup/served/{class}",
        Role.OPERATOR,
        call ->
            node.loop()
                .askAll(
                    loop ->
                        Async.of(
                            loop.objects().backupService().backups().served(call.path("class"))))
                .map(all -> new Served(all.stream().flatMap(List::stream).toList())));
    router.post(
        "/v1/backup/keep",
        Role.OPERATOR_STEP,
        CutRef.class,
        (_, body) -> backups.keep(body.cut(), body.sources()));
    router.post(
        "/v1/backup/end",
        Role.OPERATOR,
        CutRef.class,
        (_, body) -> backups.end(body.cut(), body.sources()));

    Restores restores = node.objects().backupService().restores();
    router.get(
        "/v1/restore",
        Role.OPERATOR,
        _ ->
            node.loop()
                .toControl()
                .ask(node.group().operator()::current)
                .map(held -> standing(held, restores, node.loop().views().current().group())));
    router.post(
        "/v1/restore",
        Role.OPERATOR,
        Restores.Begin.class,
        (call, body) -> restores.begin(body, call.principal()).map(Begun::new));
    router.post(
        "/v1/restore/check",
        Role.OPERATOR_STEP,
        Restores.Begin.class,
        (_, body) -> restores.check(body));
    router.post(
        "/v1/restore/heaps",
        Role.OPERATOR_STEP,
        Additions.class,
        (_, body) -> restores.requireHeaps(TransferRoutes.listed("growth", body.growth())));
    router.post(
        "/v1/restore/homes",
        Role.OPERATOR_STEP,
        AbsentIds.class,
        (_, body) ->
            restores
                .homesOf(body.className(), batch(TransferRoutes.listed("ids", body.ids())))
                .map(Homes::new));
    router.post(
        "/v1/restore/marks",
        Role.OPERATOR_STEP,
        SavedIds.class,
        (_, body) ->
            restores
                .lostMarks(
                    body.className(),
                    batch(TransferRoutes.listed("ids", body.ids())),
                    body.sinceEra())
                .map(Marks::new));
    router.post(
        "/v1/restore/erased",
        Role.OPERATOR_STEP,
        Reminder.class,
        (_, body) -> restores.remember(batch(TransferRoutes.listed("erasures", body.erasures()))));

    router.get(
        "/v1/restore/plan/{backup}",
        Role.OPERATOR,
        call -> restores.plan(call.path("backup"), era(call.query("era"))));
    router.post(
        "/v1/restore/objects", Role.OPERATOR_STEP, Put.class, (_, body) -> put(restores, body));
    router.post(
        "/v1/restore/absent",
        Role.OPERATOR_STEP,
        PutAbsent.class,
        (_, body) -> put(restores, body));
    router.post(
        "/v1/restore/clear",
        Role.OPERATOR_STEP,
        Clear.class,
        (_, body) ->
            restores
                .clear(body.restore(), body.source(), body.className(), body.shard())
                .map(Cleared::new));
    router.post(
        "/v1/restore/room",
        Role.OPERATOR_STEP,
        Clear.class,
        (_, body) ->
            restores
                .makeRoom(body.restore(), body.source(), body.className(), body.shard())
                .map(Cleared::new));
    router.post(
        "/v1/restore/clear-ids",
        Role.OPERATOR_STEP,
        ClearIds.class,
        (_, body) -> restores.clear(body.restore(), body.className(), batch(body.ids())));
    router.post(
        "/v1/restore/room-ids",
        Role.OPERATOR_STEP,
        ClearIds.class,
        (_, body) -> restores.makeRoom(body.restore(), body.className(), batch(body.ids())));
    router.post(
        "/v1/restore/finish",
        Role.OPERATOR,
        Finish.class,
        (call, body) -> restores.finish(body.restore(), body.era(), call.principal()));
  }

  private static List<CutPage> unlessDropped(Call call, List<CutPage> pages) {
    CatalogRoutes.requireEnvelopesKept(
        call,
        pages.stream()
            .flatMap(page -> page.getRecordsList().stream())
            .anyMatch(record -> !record.getObject().getEnvelope().isEmpty()));
    return pages;
  }

  private static Taken taken(Backups.Taken cut, GroupView group) {
    Configuration under = cut.configuration();
    return new Taken(
        cut.id(),
        cut.pausedMs(),
        under.getVersion(),
        under.getEra(),
        Seats.names(Seats.joined(under)),
        ClassRoutes.listing(under).classes(),
        cut.sources(),
        cut.holders(),
        cut.lostIds(),
        Origin.of(under, group),
        ClassRoutes.listing(under).closed(),
        under.getSeatsCount());
  }

  private static Standing standing(Configuration held, Restores restores, GroupView group) {
    var homes = new TreeMap<String, String>();
    restores.homes().forEach((cluster, seat) -> homes.put(cluster, seat.getCluster()));
    return new Standing(
        held.hasRestore() ? held.getRestore().getBackup() : null,
        homes,
        held.getEra(),
        group.runs(Release.V0_4),
        Origin.of(held, group),
        held.getClassesList().stream().map(each -> each.getName()).toList(),
        group.runs(Release.V0_4_1) ? restores.classesWithLostMarks() : null,
        group.runs(Release.V0_5_1) ? Release.V0_5_1.toString() : null,
        held.getRebuildsCount() > 0 && group.runs(Release.V0_5_1));
  }

  private static @Nullable Integer era(@Nullable String text) {
    try {
      return text == null ? null : Integer.valueOf(text);
    } catch (NumberFormatException bad) {
      throw new Refusal(ErrorCode.INVALID, "era must be a number");
    }
  }

  private static <T> List<T> batch(List<T> objects) {
    if (objects.size() > MAX_BATCH) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a batch is at most " + MAX_BATCH + " objects");
    }
    return objects;
  }

  private static Async<Done> put(Restores restores, PutAbsent body) {
    var byClass = new TreeMap<String, List<Absence>>();
    for (Absent absent : batch(body.ids())) {
      Refusals.checkId(absent.id());
      byClass.computeIfAbsent(absent.className(), _ -> new ArrayList<>()).add(absent.absence());
    }
    var parts = new ArrayList<Async<Done>>();
    byClass.forEach((name, absences) -> parts.add(restores.put(body.restore(), name, absences)));
    return Async.all(parts).map(all -> Done.DONE);
  }

  private static Async<LeftOut> put(Restores restores, Put body) {
    var objects = new ArrayList<SavedObject>();
    for (Line line : batch(body.objects())) {
      var _ = line.check();
      objects.add(line.saved());
    }
    return restores.put(body.restore(), body.className(), body.home(), objects).map(LeftOut::new);
  }
}
