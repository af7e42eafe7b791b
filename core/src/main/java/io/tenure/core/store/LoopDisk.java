package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Disk;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** One of several logs' part of a folder: the files with its suffix, and its share of the room. */
record LoopDisk(Disk disk, String suffix, int logs, BootMemory bootMemory) implements Disk {
  @Override
  public @Nullable ByteString load(String name) {
    return disk.load(name + suffix);
  }

  @Override
  public void save(String name, ByteString contents, Runnable synced) {
    disk.save(name + suffix, contents, synced);
  }

  @Override
  public File open(String name) {
    return disk.open(name + suffix);
  }

  @Override
  public List<String> list() {
    return disk.list().stream()
        .filter(name -> name.endsWith(suffix))
        .map(name -> name.substring(0, name.length() - suffix.length()))
        .toList();
  }

  @Override
  public void delete(String name) {
    disk.delete(name + suffix);
  }

  @Override
  public void syncDeletions(Runnable synced) {
    disk.syncDeletions(synced);
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes() / logs;
  }

  @Override
  public long freeBytesPastQuota() {
    return disk.freeBytesPastQuota() / logs;
  }

  @Override
  public long capacityBytes() {
    return disk.capacityBytes() / logs;
  }

  @Override
  public long lock() {
    return disk.lock();
  }

  @Override
  public long place() {
    return disk.place();
  }

  @Override
  public SortedSet<Long> copiedAtMillis() {
    return disk.copiedAtMillis();
  }

  @Override
  public boolean readsAreCold() {
    return disk.readsAreCold();
  }

  @Override
  public void readElsewhere(List<Read> reads, Runnable done) {
    disk.readElsewhere(reads, done);
  }

  @Override
  public void writeBoth(Write first, Write second, Runnable synced) {
    disk.writeBoth(first, second, synced);
  }

  @Override
  public void writeInOrder(Write first, Runnable firstSynced, Write second, Runnable synced) {
    disk.writeInOrder(first, firstSynced, second, synced);
  }
}
