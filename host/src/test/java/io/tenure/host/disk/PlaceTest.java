package io.tenure.host.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.BootMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init") // JUnit sets the folders.
class PlaceTest {
  private static final String CARD = "class/net/eth0/address";
  private static final String FIRMWARE = "class/dmi/id/product_uuid";

  @TempDir Path sys;
  @TempDir Path folder;
  private final Map<String, String> environment = new HashMap<>();

  @Test
  void aMachineWithOnlyVirtualLinksHasNoPlace() throws IOException {
    write("class/net/veth1/address", "02:42:ac:11:00:02");

    assertThat(place()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {CARD, FIRMWARE, "credentials/machine"})
  void otherHardwareIsAnotherPlace(String id) throws IOException {
    Files.createDirectories(sys.resolve("class/net/eth0/device"));
    environment.put("CREDENTIALS_DIRECTORY", sys.resolve("credentials").toString());
    write(id, "one");
    long first = place();
    assertThat(place()).isNotZero().isEqualTo(first);

    write(id, "another");

    assertThat(place()).isNotZero().isNotEqualTo(first);
  }

  @Test
  void aNamedMachineMayChangeItsNetworkCards() throws IOException {
    Files.createDirectories(sys.resolve("class/net/eth0/device"));
    environment.put("TENURE_MACHINE", "node-1");
    write(CARD, "one");
    long first = place();

    write(CARD, "another");
    assertThat(place()).isEqualTo(first);

    environment.put("TENURE_MACHINE", "node-2");
    assertThat(place()).isNotEqualTo(first);
  }

  @Test
  void anotherVolumeOrFolderIsAnotherPlace() throws IOException {
    write(FIRMWARE, "one");
    String serial = "dev/block/" + Place.deviceOf(folder) + "/serial";
    write(serial, "vol-1");
    long first = place();
    assertThat(new Place(sys, environment).of(Files.createDirectory(folder.resolve("copy"))))
        .isNotEqualTo(first);

    write(serial, "vol-2");

    assertThat(place()).isNotEqualTo(first);
  }

  @Test
  void aRuntimeFolderThatCannotBeMadeRemembersNothing() throws IOException {
    Path blocked = Files.createFile(folder.resolve("file")).resolve("run");
    BootFile.open(blocked, 1).confirm(7);

    assertThat(BootFile.open(blocked, 1).finding(7)).isEqualTo(BootMemory.Finding.NONE);
  }

  @Test
  void aFolderIsNoLongerTheLatestOnceACopyHasBeenConfirmedOnItsMachine() {
    BootFile.open(folder, 1).confirm(7);
    assertThat(BootFile.open(folder, 2).finding(7)).isEqualTo(BootMemory.Finding.NONE);
    assertThat(BootFile.open(folder, 1).finding(7)).isEqualTo(BootMemory.Finding.LATEST);

    BootFile.open(folder, 2).confirm(7);

    assertThat(BootFile.open(folder, 1).finding(7)).isEqualTo(BootMemory.Finding.PUT_BACK);
  }

  private long place() throws IOException {
    return new Place(sys, environment).of(folder);
  }

  private void write(String name, String text) throws IOException {
    Path file = sys.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text + "\n");
  }
}
