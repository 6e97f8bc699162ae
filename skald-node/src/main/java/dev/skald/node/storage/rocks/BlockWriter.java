package dev.skald.node.storage.rocks;

import dev.skald.model.wire.Output;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDBException;

/**
 * Writes the rows that one checkpoint appends to one window, as {@link KeyBlocks} and their index.
 */
final class BlockWriter {
  /** A repeated request reads one block. Smaller ones would compress worse. */
  private static final int BLOCK_BYTES = 8 << 10;

  final ExpiryWindow window;
  final TableWriter indexFile;

  private final TableWriter blockFile;
  private final Output block = new Output(BLOCK_BYTES);
  private final Output entries = new Output(1024);
  private final Output hashes;
  private final int firstBlock;
  private int number;

  /** {@code hashes} gets those of its keys, for the window's filter. */
  BlockWriter(ExpiryWindow window, TableWriter blockFile, TableWriter indexFile, Output hashes) {
    this.window = window;
    this.blockFile = blockFile;
    this.indexFile = indexFile;
    this.hashes = hashes;
    firstBlock = number = window.blocks().nextBlock();
  }

  void add(long hash, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength)
      throws RocksDBException {
    if (block.size() > 0 && block.size() + keyLength + valueLength > BLOCK_BYTES) {
      writeBlock();
      number++;
    }
    block.varint(keyLength).raw(bytes, keyAt, keyLength);
    block.varint(valueLength).raw(bytes, valueAt, valueLength);
    entries.i64(hash).i32(number);
  }

  private void writeBlock() throws RocksDBException {
    blockFile.put(KeyBlocks.keyOf(number), block.array(), 0, block.size());
    block.clear();
  }

  /** Writes the last block, and the index. */
  void end() throws RocksDBException {
    writeBlock();
    IndexRun run = new IndexRun(firstBlock, number, entries.size() / IndexRun.ENTRY_BYTES);
    RunWriter index = new RunWriter(run);
    index.write(entries, 0, run.pages(), indexFile);
    index.addHashesTo(hashes);
  }

  List<Path> files() {
    return List.of(indexFile.path, blockFile.path);
  }
}
