package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatchTriesTest {
  private final PatchTries tries = new PatchTries();

  @Test
  void everySaveIsTriedWhileStatesAreAlike() {
    assertThat(triedAmong(100, true)).hasSize(100);
  }

  @Test
  void oneSaveInSixteenIsTriedAfterFourUnlikeStates() {
    assertThat(triedAmong(64, false)).containsExactly(1, 2, 3, 4, 16, 32, 48, 64);
  }

  @Test
  void oneAlikeStateHasEverySaveTriedAgain() {
    triedAmong(64, false);

    assertThat(triedAmong(19, true)).containsExactly(16, 17, 18, 19);
  }

  private List<Integer> triedAmong(int saves, boolean alike) {
    var tried = new ArrayList<Integer>();
    for (int save = 1; save <= saves; save++) {
      if (tries.isWorthOne()) {
        tries.tried(alike);
        tried.add(save);
      }
    }
    return tried;
  }
}
