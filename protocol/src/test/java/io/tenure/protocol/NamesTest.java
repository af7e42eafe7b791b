package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.Security;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NamesTest {
  @Test
  void eachLookUpSpellsTheNameAnew() {
    assertThat(LongStream.range(0, 4).mapToObj(n -> Names.afresh("a-1.b", n, List::of)))
        .containsExactly(List.of("a-1.b"), List.of("A-1.b"), List.of("a-1.B"), List.of("A-1.B"));
  }

  @Test
  void aShortNamesSpellingsOutlastTheJvmsCache() {
    assertThat(4 * Names.nanosBetweenLookUps("eu-1")).isBetween(30_000_000_000L, 32_000_000_000L);
    assertThat(Names.nanosBetweenLookUps("eu-1.example.com")).isEqualTo(Names.FRESH_NANOS);
  }

  @Test
  @ExpectedToFail(
      value = "short-names-go-stale: two letters have only four spellings",
      withExceptions = AssertionError.class)
  void aShortNameIsAsFreshAsAnyOther() {
    assertThat(Names.nanosBetweenLookUps("eu-1")).isEqualTo(Names.FRESH_NANOS);
  }

  @Test
  void withoutThatCacheAShortNameIsAsFreshAsAnyOther() {
    Names.switchOffTheJvmsCache();
    try {
      assertThat(Names.nanosBetweenLookUps("eu-1")).isEqualTo(Names.FRESH_NANOS);
    } finally {
      Security.setProperty("networkaddress.cache.ttl", "30");
    }
  }

  @Test
  void aResolverThatMindsCapitalsStillFindsTheName() {
    for (long lookUps = 0; lookUps < 4; lookUps++) {
      assertThat(Names.afresh("Db", lookUps, spelt -> spelt.equals("Db") ? List.of(7) : List.of()))
          .containsExactly(7);
    }
  }
}
