package dev.skald.verify.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.verify.history.Cart;
import dev.skald.verify.history.Entry;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Entry.Checkout;
import dev.skald.verify.history.Entry.Header;
import dev.skald.verify.history.Entry.ProbeWrite;
import dev.skald.verify.history.History;
import dev.skald.verify.history.HistoryWriter;
import dev.skald.verify.history.Names;
import dev.skald.verify.history.Status;
import dev.skald.verify.http.Answer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A small, correct run, in which a test plants one violation. */
final class Scene {
  static final Names NAMES = new Names("t", "a");
  static final long SECOND = 1_000_000;
  static final long DUE = 1_800_000_000_000L;
  static final Cart CART = new Cart(0, new int[] {0, 0}, new int[] {1, 2}, 50, 700, false, false);
  static final Cart BAD_ADDRESS = new Cart(0, new int[] {0}, new int[] {1}, 20, 300, false, true);

  final List<Entry> entries = new ArrayList<>();
  final List<Entry> otherClient = new ArrayList<>();
  final Ledger ledger = new Ledger();
  private final Map<String, Answer> world = new HashMap<>();

  Scene() {
    entries.add(calls(Calls.Kind.RESTOCK, 100, "a", 0));
    entries.add(calls(Calls.Kind.DEPOSIT, 1000, "a", 0));
    checkout(0, CART, Status.COMPLETED, Status.RUNNING, Status.COMPLETED);
    ledger.charge(NAMES.checkout(0), "ch0", 700, false);
    shipment(0, "ch0", 2);
    checkout(1, BAD_ADDRESS, Status.COMPENSATED, Status.COMPENSATED);
    ledger.charge(NAMES.checkout(1), "ch1", 300, true);
    checkout(2, CART, Status.MISSING);
    stock(97, 3);
    wallet(950, 50);

    entries.add(calls(Calls.Kind.FORWARD, 0, "aaa", 0, 0, 0));
    entries.add(calls(Calls.Kind.EVENT, 0, "arau", 1, 1, 2, 2));
    customer(NAMES.viewer(0), 3, 0, 3);
    customer(NAMES.listener(0), 3, (1 * 31 + 2) * 31 + 3, 0);
    customer(NAMES.viewer(1), 1, 0, 0);
    customer(NAMES.viewer(2), 1, 0, 0);

    entries.add(new ProbeWrite(0, 1, 10, 20, true));
    entries.add(new ProbeWrite(0, 2, 30, 60, true));
    customer(NAMES.probe(0), 2, 33, 0);

    entries.add(calls(Calls.Kind.REMIND, DUE, "ar", 0, 1));
    sleeper(0, 1, DUE + 5);
    sleeper(1, 0, 0);
  }

  static Calls calls(Calls.Kind kind, long value, String outcomes, int... keys) {
    return new Calls("calls", kind, keys, value, outcomes, 0, 1);
  }

  /** One that the client saw in those statuses within a second, and that is {@code last} now. */
  void checkout(int number, Cart cart, Status last, Status... seen) {
    add(new Checkout("", number, cart, 0, SECOND, 1, List.of(seen), List.of(), false, null), last);
  }

  void add(Checkout checkout, Status last) {
    entries.removeIf(entry -> entry instanceof Checkout old && old.number() == checkout.number());
    entries.add(checkout);
    saga(checkout.number(), last);
    world.putIfAbsent(
        NAMES.orderPath(checkout.number()), answer(200, "{'state':{'shipment':null}}"));
  }

  void saga(int number, Status status) {
    String body = "{'status':'" + status.name().toLowerCase(Locale.ROOT) + "'}";
    world.put(NAMES.sagaPath(number), answer(status == Status.MISSING ? 404 : 200, body));
  }

  void expire(int number) {
    world.put(NAMES.sagaPath(number), answer(410, "{}"));
  }

  void shipment(int number, String chargeId, int secondQuantity) {
    String lines = "[{'sku':'t-s0','quantity':1},{'sku':'t-s0','quantity':" + secondQuantity + "}]";
    state(
        NAMES.orderPath(number),
        "{'shipment':{'customer':'t-w0','lines':%s,'walletAmount':50,'cardAmount':700,'chargeId':'%s'}}"
            .formatted(lines, chargeId));
  }

  void stock(long available, long reserved) {
    state(
        "/v1/objects/stock/t-s0", "{'available':%d,'reserved':%d}".formatted(available, reserved));
  }

  void wallet(long balance, long spent) {
    state("/v1/objects/wallet/t-w0", "{'balance':%d,'spent':%d}".formatted(balance, spent));
  }

  void customer(String key, long events, long digest, long sent) {
    state(
        Names.customerPath(key),
        "{'events':%d,'digest':%d,'sent':%d}".formatted(events, digest, sent));
  }

  void sleeper(int number, int fired, long firedAt) {
    String list = fired == 0 ? "" : "{'dueAt':%d,'firedAt':%d}".formatted(DUE, firedAt);
    state(
        Names.customerPath(NAMES.sleeper(number)),
        "{'remindersFired':%d,'reminders':[%s]}".formatted(fired, list));
  }

  void state(String path, String json) {
    world.put(path, answer(200, "{'state':" + json + "}"));
  }

  void unavailable(String path) {
    world.put(path, answer(503, "{}"));
  }

  private static Answer answer(int status, String json) {
    return new Answer(status, json.replace('\'', '"').getBytes(UTF_8), 0);
  }

  /** Goes through real history files. */
  Findings audit(Path folder) {
    return audit(folder, false);
  }

  Findings audit(Path folder, boolean sagasExpire) {
    write(folder, NAMES, entries);
    write(folder, new Names("t", "b"), otherClient);
    return new Audit(
            paths -> paths.stream().map(path -> requireNonNull(world.get(path), path)).toList(),
            new Audit.Options(Duration.ZERO, 1, sagasExpire),
            new Audit.Listener() {})
        .run(new History(List.of(folder)), () -> ledger);
  }

  private static void write(Path folder, Names names, List<Entry> entries) {
    try (HistoryWriter out =
        new HistoryWriter(folder, new Header(Entry.VERSION, names, 1, 1, 0), 0)) {
      entries.forEach(out::add);
    }
  }
}
