package io.tenure.host.lab;

import com.google.protobuf.ByteString;
import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** A real disk whose syncs are reported late. */
record SlowDisk(Disk real, DelayLine syncs) implements Disk {
  @Override
  public @Nullable ByteString load(String name) {
    return real.load(name);
  }

  @Override
  public void save(String name, ByteString contents, Runnable synced) {
    real.save(name, contents, () -> syncs.add(synced));
  }

  @Override
  public long lock() {
    return real.lock();
  }

  @Override
  public long place() {
    return real.place();
  }

  @Override
  public BootMemory bootMemory() {
    return real.bootMemory();
  }

  @Override
  public SortedSet<Long> copiedAtMillis() {
    return real.copiedAtMillis();
  }

  @Override
  public File open(String name) {
    return new SlowFile(real.open(name), syncs);
  }

  private static Write toReal(Write write) {
    return new Write(
        ((SlowFile) write.file()).real(), write.offset(), write.data(), write.finish());
  }

  private static Read toReal(Read read) {
    return new Read(((SlowFile) read.file()).real(), read.offset(), read.into());
  }

  @Override
  public List<String> list() {
    return real.list();
  }

  @Override
  public void delete(String name) {
    real.delete(name);
  }

  @Override
  public void syncDeletions(Runnable synced) {
    real.syncDeletions(() -> syncs.add(synced));
  }

  @Override
  public long freeBytes() {
    return real.freeBytes();
  }

  @Override
  public long freeBytesPastQuota() {
    return real.freeBytesPastQuota();
  }

  @Override
  public long capacityBytes() {
    return real.capacityBytes();
  }

  @Override
  public boolean readsAreCold() {
    return real.readsAreCold();
  }

  @Override
  public void readElsewhere(List<Read> reads, Runnable done) {
    real.readElsewhere(reads.stream().map(SlowDisk::toReal).toList(), done);
  }

  @Override
  public void writeInOrder(Write first, Runnable firstSynced, Write second, Runnable synced) {
    if (syncs.passesAtOnce()) {
      real.writeInOrder(
          toReal(first), () -> syncs.add(firstSynced), toReal(second), () -> syncs.add(synced));
    } else {
      Disk.super.writeInOrder(first, firstSynced, second, synced);
    }
  }

  private record SlowFile(File real, DelayLine syncs) implements File {
    @Override
    public long size() {
      return real.size();
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      real.read(offset, into);
    }

    @Override
    public boolean isCached(long offset, int bytes) {
      return real.isCached(offset, bytes);
    }

    @Override
    public void fetch(long offset, int bytes, Runnable fetched) {
      real.fetch(offset, bytes, fetched);
    }

    @Override
    public void write(long offset, ByteBuffer data, Runnable synced) {
      real.write(offset, data, () -> syncs.add(synced));
    }

    @Override
    public void write(long offset, ByteBuffer data, Runnable finish, Runnable synced) {
      real.write(offset, data, finish, () -> syncs.add(synced));
    }
  }
}
