package dev.skald.core.call.outgoing;

import dev.skald.api.KeyPolicy;
import java.util.Map;

/**
 * Short hashes of declared accounts, or 0 for none. Another account does not know a call's effect,
 * and its 404 could pass for success. So the call's successors and its undo stay with the first.
 */
public final class Accounts {
  private Accounts() {}

  public static int declaredIn(KeyPolicy keys) {
    return shortened(Scope.accountOf(keys));
  }

  /** The account that the trail's effect went to. If that does not say, it is the present one. */
  public static int of(CallProgress progress, KeyPolicy keys) {
    SavedRequest request = progress.request();
    Map<String, Long> scope = request == null ? null : request.scope().digests();
    long saved =
        scope == null
            ? progress.work().account()
            : scope.getOrDefault(Scope.ACCOUNT, Scope.NO_ACCOUNT);
    return saved == Scope.NO_ACCOUNT ? declaredIn(keys) : shortened(saved);
  }

  private static int shortened(long account) {
    return account == Scope.NO_ACCOUNT ? 0 : (int) account | 1;
  }
}
