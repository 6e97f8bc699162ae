package dev.skald.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.Context;
import dev.skald.core.context.Scan;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.Term;
import dev.skald.model.wire.Bytes;
import java.util.List;
import java.util.stream.Stream;

/** The way in to a shard's part of the indexes, for messages, look-ups and background work. */
public final class IndexEngine {
  private final Context context;
  private final Postings postings;
  private final Owners objects;
  private final Owners sagas;
  private final Coverage coverage;
  private final Entries entries;
  private final Fill fill;

  /** {@code sagaKeys} pages through {@link Table#SAGA}, with the sagas that are resident. */
  public IndexEngine(
      Context context,
      Outbox outbox,
      Postings postings,
      Owners objects,
      Owners sagas,
      KeyPage.Source sagaKeys) {
    this.context = context;
    this.postings = postings;
    this.objects = objects;
    this.sagas = sagas;
    coverage = new Coverage(context.rows);
    entries = new Entries(context.rows);
    fill = new Fill(context, outbox, postings, entries, coverage, sagaKeys, this::refresh);
    postings.doubt = fill::doubt;
    postings.unseal = fill::unseal;
  }

  public void receive(Envelope.IndexEntry entry) {
    entries.receive(entry);
  }

  public void receive(Envelope.IndexCoverage notice) {
    coverage.receive(notice);
  }

  /** A page of the entries that a term has at that hash. */
  public Response entries(int hash, Term term, String cursor, int limit) throws Failure {
    requireWhole(term);
    Key prefix = Entries.keyOf(hash, term, Bytes.EMPTY);
    Key end = prefix.endOfPrefix();
    int skip = prefix.bytes().length;
    KeyPage page = context.rows.page(Entries.keyOf(hash, term, Scan.placeOf(cursor)), end, limit);
    List<JsonObject> found =
        page.keys().stream()
            .map(key -> new JsonObject().text("key", new String(rest(key, skip), UTF_8)))
            .toList();
    Key next = page.next();
    byte[] place = next != null && next.compareTo(end) < 0 ? rest(next, skip) : null;
    return Response.ok(Cursors.page("entries", found, place));
  }

  /** The count and the sum that a term has at that hash. */
  public Response total(int hash, Term term) throws Failure {
    requireWhole(term);
    return Totals.answer(entries.totalOf(hash, term), true);
  }

  private void requireWhole(Term term) throws Failure {
    int percent = coverage.percent(term.index(), fill.history());
    if (percent < 100) {
      throw stillFilling(percent + "% of the cluster has finished");
    }
    requireChecked(term);
  }

  private static byte[] rest(Key key, int skip) {
    return key.from(skip).copyRest().toBytes();
  }

  /** An owner's row if it has the term now, and otherwise an empty body. */
  public Response match(Search.Match search) throws Failure {
    Address owner = context.catalog.address(search.type(), search.key());
    requireChecked(search.term());
    JsonObject row =
        has(owner, search.term()) ? ownersOf(owner).rowOf(owner, search.withState()) : null;
    return Response.ok(row == null ? Bytes.EMPTY : row.toBytes());
  }

  /** It goes by what the owner reads as now. One that was filed wrongly puts the rest in doubt. */
  private boolean has(Address owner, Term term) throws Failure {
    Postings.Posted posted = postings.of(owner);
    if (!anyClaims(posted.terms(), term)) {
      return false;
    }
    // An ended saga's row shows nothing of its input, which may be gone.
    if (posted.isFinal() || readsAs(owner, term)) {
      return true;
    }
    fill.doubt(owner.type());
    throw stillFilling("a stored value no longer reads as it did");
  }

  private static boolean anyClaims(List<Term> terms, Term claim) {
    return terms.stream().anyMatch(term -> term.claim().equals(claim));
  }

  private boolean readsAs(Address owner, Term term) {
    try {
      return anyClaims(ownersOf(owner).readTerms(owner).terms(), term);
    } catch (Failure notNow) {
      return true; // This very build filed it, and its row will give the error.
    }
  }

  private void requireChecked(Term term) throws Failure {
    if (!fill.isChecked(term.index())) {
      throw stillFilling("a shard has just begun again");
    }
  }

  private static Failure stillFilling(String detail) {
    return new Failure(ResultCode.CONFLICT, "the index is still being filled: " + detail);
  }

  /** Posts the owner's terms as they are now, and gives the indexes whose terms can't be told. */
  public List<IndexModel> refresh(Address owner) {
    try {
      Owners.Reading reading = ownersOf(owner).readTerms(owner);
      if (reading.untold().isEmpty()) {
        postings.set(owner, reading.filing(), reading.expiresAt());
      } else {
        String reason =
            reading.untold().getFirst()
                + " needs its input, which has gone or which this build can't read. Deploy its plan again, or purge such sagas, or wait until they expire";
        postings.fail(owner, withFiledTerms(owner, reading), new Failure(ResultCode.GONE, reason));
      }
      return reading.untold();
    } catch (Failure unreadable) {
      postings.fail(owner, postings.of(owner).terms(), unreadable);
      return context.catalog.indexesOf(owner.type());
    }
  }

  /** An index that this build has already checked still answers, so it must keep its entries. */
  private List<Term> withFiledTerms(Address owner, Owners.Reading reading) {
    List<Long> untold = reading.untold().stream().map(IndexModel::id).toList();
    return Stream.concat(
            reading.terms().stream(),
            postings.of(owner).terms().stream().filter(term -> untold.contains(term.index())))
        .toList();
  }

  private Owners ownersOf(Address owner) {
    return context.catalog.saga(owner.type()) != null ? sagas : objects;
  }

  public boolean hasWork() {
    return fill.nextDue() <= context.passed() || postings.firstDue() != null;
  }

  /** Takes back expired sagas' entries, tries unreadable owners again, and goes on filling. */
  public void run() {
    for (Address owner; (owner = postings.firstDue()) != null && context.hasRoom(); ) {
      refresh(owner);
    }
    while (fill.nextDue() <= context.passed() && context.hasRoom()) {
      fill.advance();
    }
  }

  public void tick() {
    fill.tick();
  }

  /** When the filling goes on, or the end of time if it is done. */
  public long nextFillDue() {
    return Math.max(context.passed(), fill.nextDue());
  }
}
