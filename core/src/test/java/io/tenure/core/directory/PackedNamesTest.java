package io.tenure.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PackedNamesTest {
  /** Few letters, so that names share their starts; and some take a length of two bytes. */
  @Provide
  Arbitrary<List<String>> names() {
    return Arbitraries.strings().withChars('a', 'b', 'é', '世').ofMaxLength(100).list();
  }

  @Property(tries = 200)
  void itAnswersAsASortedMapDoes(@ForAll("names") List<String> names) {
    List<ByteString> all = names.stream().map(ByteString::copyFromUtf8).toList();
    NavigableMap<ByteString, ByteString> items = PackedNames.newMap();
    all.subList(0, all.size() / 2).forEach(name -> items.put(name, name.concat(name)));

    PackedNames packed = PackedNames.of(items);

    assertThat(packed.unpack()).isEqualTo(items);
    for (ByteString name : all) {
      Map.Entry<ByteString, ByteString> floor = items.floorEntry(name);
      assertThat(packed.get(name)).isEqualTo(items.get(name));
      assertThat(packed.floor(name)).isEqualTo(floor == null ? null : floor.getValue());
    }
  }

  @Property(tries = 200)
  void mergingGivesTheNamesOfBoth(
      @ForAll("names") List<String> ours, @ForAll("names") List<String> theirs) {
    NavigableMap<ByteString, ByteString> both = items(ours, "o");
    items(theirs, "t").forEach((name, value) -> both.merge(name, value, ByteString::concat));

    PackedNames merged =
        PackedNames.of(items(ours, "o"))
            .with(PackedNames.of(items(theirs, "t")), ByteString::concat);

    assertThat(merged).isEqualTo(PackedNames.of(both));
  }

  @Property(tries = 200)
  void itIsCutIntoEvenPartsThatEachBeginAtTheirStart(
      @ForAll("names") List<String> names, @ForAll @IntRange(min = 1, max = 5) int count) {
    NavigableMap<ByteString, ByteString> items = items(names, "v");
    PackedNames packed = PackedNames.of(items);
    NavigableMap<ByteString, Boolean> starts = PackedNames.newMap();
    starts.put(ByteString.EMPTY, true);
    packed.startsOfParts(count).forEach(start -> starts.put(start, true));

    NavigableMap<ByteString, PackedNames> parts = packed.cutAt(starts.navigableKeySet());

    assertThat(parts).hasSize(Math.min(count, items.size()));
    assertThat(parts.values().stream().flatMap(part -> part.unpack().keySet().stream()))
        .containsExactlyElementsOf(items.keySet());
    parts.forEach(
        (start, part) -> {
          assertThat(part.count()).isLessThanOrEqualTo(Math.ceilDiv(items.size(), count));
          assertThat(part.unpack().keySet()).allMatch(name -> starts.floorKey(name).equals(start));
        });
  }

  @Property(tries = 200)
  void pagesThatOverlapAreDealtIntoRunsOfOnePileEach(
      @ForAll("names") List<String> one, @ForAll("names") List<String> other) {
    List<PackedNames> pages =
        List.of(PackedNames.of(items(one, "v")), PackedNames.of(items(other, "v")));

    List<PackedNames> runs = PackedNames.deal(pages, name -> name.length() % 3);

    assertThat(runs)
        .allMatch(
            run -> run.allMatch((name, _) -> name.length() % 3 == run.firstName().length() % 3));
    assertThat(runs.stream().flatMap(run -> run.unpack().entrySet().stream()))
        .containsExactlyInAnyOrderElementsOf(
            pages.stream().flatMap(page -> page.unpack().entrySet().stream()).toList());
  }

  private static NavigableMap<ByteString, ByteString> items(List<String> names, String mark) {
    NavigableMap<ByteString, ByteString> items = PackedNames.newMap();
    names.forEach(
        name -> items.put(ByteString.copyFromUtf8(name), ByteString.copyFromUtf8(mark + name)));
    return items;
  }

  @Test
  void theStoredBytesStayAsTheyAre() {
    NavigableMap<ByteString, ByteString> items = PackedNames.newMap();
    items.put(ByteString.copyFromUtf8("ann"), ByteString.copyFromUtf8("x"));
    items.put(ByteString.copyFromUtf8("andy"), ByteString.EMPTY);

    assertThat(PackedNames.of(items).bytes().toStringUtf8()).isEqualTo("\0\4andy\0\2\1n\1x");
  }
}
