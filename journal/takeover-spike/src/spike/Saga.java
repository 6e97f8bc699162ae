package spike;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A running saga with its calls. {@link #apply} is the one meaning of each of its records. */
final class Saga {
  static final class Branch {
    byte[] target;
    int verdict;
    byte[] result = {};
    byte[] call = {};
    long attempts;
  }

  byte[] id;
  byte[] input;
  long deadline;
  final List<Branch> branches = new ArrayList<>(4);

  void apply(int kind, Buf in) {
    switch (kind) {
      case Ledger.START -> {
        id = in.field();
        deadline = in.num();
        input = in.field();
      }
      case Ledger.STAGE -> {
        for (long left = in.num(); left > 0; left--) {
          Branch branch = new Branch();
          branch.target = in.field();
          branches.add(branch);
        }
      }
      case Ledger.SETTLE -> {
        Branch branch = branches.get(in.u8());
        branch.verdict = in.u8();
        branch.result = in.field();
      }
      case Ledger.CALL -> branches.get(in.u8()).call = in.field();
      case Ledger.ATTEMPT -> branches.get(in.u8()).attempts++;
      default -> throw new IllegalStateException("kind " + kind);
    }
  }

  byte[] toRow(Buf out) {
    out.at = 0;
    out.field(id).num(deadline).field(input).num(branches.size());
    for (Branch each : branches) {
      out.field(each.target).u8(each.verdict).field(each.result).field(each.call).num(each.attempts);
    }
    return Arrays.copyOf(out.bytes, out.at);
  }

  static Saga fromRow(byte[] row) {
    Buf in = new Buf(row, 0);
    Saga saga = new Saga();
    saga.apply(Ledger.START, in);
    for (long left = in.num(); left > 0; left--) {
      Branch branch = new Branch();
      branch.target = in.field();
      branch.verdict = in.u8();
      branch.result = in.field();
      branch.call = in.field();
      branch.attempts = in.num();
      saga.branches.add(branch);
    }
    return saga;
  }
}
