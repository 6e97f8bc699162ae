package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.PartialStore;
import dev.skald.core.port.Position;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A store that holds only a position and a hash of the entries up to it. */
final class MemoryStore extends PartialStore {
  /** What a store holds. */
  record Contents(Position position, long hash, byte[] membership) {
    static final Contents EMPTY = new Contents(Position.NONE, 0, Bytes.EMPTY);

    /** A header, an empty file, and filler that differs from one checkpoint to the next. */
    List<byte[]> files(int fillerBytes) {
      byte[] filler = new byte[fillerBytes];
      new SplittableRandom(hash).nextBytes(filler);
      Output header =
          new Output(20).i32(position.term()).i64(position.index()).i64(hash).bytes(membership);
      return List.of(header.toBytes(), Bytes.EMPTY, filler);
    }
  }

  private final Run run;
  int openTransfers;

  MemoryStore(Run run) {
    this.run = run;
  }

  void save(Contents contents, Runnable done) {
    run.afterDisk(
        () -> {
          if (contents.position().index() > position().index()) {
            run.machine.stored = contents;
          }
          done.run();
        });
  }

  @Override
  public Position position() {
    return run.machine.stored.position();
  }

  @Override
  public void export(Consumer<Export> done) {
    run.afterDisk(() -> done.accept(run.group.mishap() ? null : new Files(run.machine.stored)));
  }

  @Override
  public Import beginImport(List<Part> parts) {
    return new Arrival(parts);
  }

  private final class Files implements Export {
    private final long verifiedAt = run.group.micros() + run.machine.verifyMicros;
    private final Contents contents;
    private final List<byte[]> files;

    Files(Contents contents) {
      this.contents = contents;
      files = contents.files(run.group.snapshotBytes);
      openTransfers++;
    }

    @Override
    public Position position() {
      return contents.position();
    }

    @Override
    public List<Part> parts() {
      return IntStream.range(0, files.size())
          .mapToObj(i -> new Part("part" + i, files.get(i).length))
          .toList();
    }

    @Override
    public void read(int part, long offset, int length, Consumer<byte[]> done) {
      byte[] bytes = Arrays.copyOfRange(files.get(part), (int) offset, (int) offset + length);
      Runnable read = () -> run.afterDisk(() -> done.accept(run.group.mishap() ? null : bytes));
      if (run.group.micros() < verifiedAt) {
        run.group.at(verifiedAt, read);
      } else {
        read.run();
      }
    }

    @Override
    public void close() {
      openTransfers--;
    }
  }

  private final class Arrival implements Import {
    private final List<ByteArrayOutputStream> files;

    Arrival(List<Part> parts) {
      files = parts.stream().map(part -> new ByteArrayOutputStream()).toList();
      openTransfers++;
    }

    @Override
    public void append(int part, byte[] bytes, Consumer<Boolean> done) {
      files.get(part).writeBytes(bytes);
      run.afterDisk(() -> done.accept(!run.group.mishap()));
    }

    @Override
    public void install(Consumer<Boolean> done) {
      openTransfers--;
      Input header = new Input(files.getFirst().toByteArray());
      Contents contents =
          new Contents(new Position(header.i32(), header.i64()), header.i64(), header.bytes());
      assertThat(
              Arrays.mismatch(
                  files.getLast().toByteArray(), contents.files(run.group.snapshotBytes).getLast()))
          .isEqualTo(-1);
      boolean ok = !run.group.mishap();
      run.afterDisk(
          () -> {
            if (ok) {
              run.machine.stored = contents;
            }
            Runnable report = () -> run.afterDisk(() -> done.accept(ok));
            if (run.installMillis == 0) {
              report.run();
            } else {
              run.group.after(run.installMillis, report);
            }
          });
    }

    @Override
    public void abandon() {
      openTransfers--;
    }
  }
}
