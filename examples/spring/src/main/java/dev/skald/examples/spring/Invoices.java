package dev.skald.examples.spring;

import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import java.util.concurrent.CompletionStage;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.stereotype.Component;

/** A table of invoices, as a service that sagas can call. */
@Component
public class Invoices {
  private final JdbcClient database;

  Invoices(JdbcClient database) {
    this.database = database;
  }

  /** Writes an invoice, and gives its key. */
  public record Issue(String customer, long cents) implements ExternalStep<Invoices, String> {
    @Override
    public CompletionStage<String> run(Invoices invoices, Attempt attempt) {
      String key = attempt.idempotencyKey();
      return attempt.blocking(() -> invoices.insert(key, customer, cents));
    }

    @Override
    public CompletionStage<?> undo(Invoices invoices, String key, Attempt attempt) {
      return attempt.blocking(() -> invoices.cancel(key));
    }
  }

  /** An attempt may be repeated, even at the same time, so its key is the table's primary key. */
  String insert(String key, String customer, long cents) {
    try {
      database
          .sql("insert into invoices (call_key, customer, cents) values (?, ?, ?)")
          .params(key, customer, cents)
          .update();
    } catch (DuplicateKeyException repeat) {
      // An earlier attempt has written it, but may not have synced it.
    }
    sync();
    return key;
  }

  /** The row stays. If it were deleted, a delayed attempt could insert it again. */
  int cancel(String key) {
    int rows =
        database.sql("update invoices set cancelled = true where call_key = ?").param(key).update();
    if (rows == 0) {
      throw new IllegalStateException("The database has no invoice " + key);
    }
    sync();
    return rows;
  }

  /**
   * Skald never repeats an action that has returned, and H2 returns from a commit before it has
   * written it. Leave this out with a database that syncs each commit, such as PostgreSQL.
   */
  private void sync() {
    database.sql("checkpoint sync").update();
  }
}
