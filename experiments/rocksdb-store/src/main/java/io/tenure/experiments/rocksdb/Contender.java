package io.tenure.experiments.rocksdb;

import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Store;
import io.tenure.host.disk.FolderDisk;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** A store in the race, on its own loop. */
record Contender(Loop loop, Store store, LongSupplier nativeBytes, Closeable files) {
  static Contender open(String name, Path folder) throws IOException {
    var loop = new Loop();
    if (name.equals("log")) {
      FolderDisk disk = FolderDisk.open(folder, OptionalLong.empty(), loop);
      var self = new Peer("race", "h1", 1, new Address("race:1"));
      var ports = new Ports(self, loop, noNetwork(), disk, new SplittableRandom(), _ -> {});
      return new Contender(loop, new LogStore(ports), () -> 0, disk::close);
    }
    var store = new RocksStore(folder, loop);
    return new Contender(loop, store, store.rocks()::memoryBytes, store::close);
  }

  private static Network noNetwork() {
    return (Network)
        Proxy.newProxyInstance(
            Network.class.getClassLoader(),
            new Class<?>[] {Network.class},
            (_, _, _) -> {
              throw new UnsupportedOperationException("A store has no network");
            });
  }
}
