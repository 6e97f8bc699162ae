package dev.skald.cli.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.cli.remote.Text;
import dev.skald.core.cluster.Topology;
import dev.skald.model.json.Json;
import dev.skald.model.json.ProblemDocument;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** The commands against one scripted node. The system tests run them on a real cluster. */
class OpsTest {
  private record Run(int exit, String out, String err) {}

  /** Clears the screen, sets the title, returns the cursor, and reverses the line. */
  private static final String HOSTILE = "\u001b[2J\u009b\u001b]0;x\u0007\r\n\u202eé";

  @TempDir Path dir;

  private final Queue<Map.Entry<Integer, String>> answers = new ConcurrentLinkedQueue<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final List<String> headers = new CopyOnWriteArrayList<>();
  private HttpServer node;
  private String url;

  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::serve);
    node.start();
    url = "http://127.0.0.1:" + node.getAddress().getPort();
    Files.writeString(
        dir.resolve("cluster.json"),
        "\uFEFF{\"adminToken\": \"secret\",\r\n\"nodes\": [{\"http\": \"" + url + "\"}]}");
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String shown = body.equals("{}") ? "" : body; // A node reads both alike.
      requests.add(
          (exchange.getRequestMethod() + " " + exchange.getRequestURI() + " " + shown).strip());
      headers.add(
          exchange.getRequestHeaders().getFirst("Authorization")
              + " "
              + exchange.getRequestHeaders().getFirst("Idempotency-Key"));
      var answer = answers.size() > 1 ? answers.remove() : answers.element();
      exchange.sendResponseHeaders(answer.getKey(), 0);
      exchange.getResponseBody().write(answer.getValue().getBytes(UTF_8));
    }
  }

  /** Scripts an answer, with ' for ". The last one is repeated. */
  private void answer(int status, String json) {
    answers.add(Map.entry(status, json.replace('\'', '"').replace("HOSTILE", Text.inert(HOSTILE))));
  }

  private void problem(int status, String detail) {
    answer(status, new String(ProblemDocument.toJson(status, detail), UTF_8));
  }

  private Run run(String... arguments) {
    return runAlone(
        Stream.concat(Stream.of(arguments), Stream.of("--dir", dir.toString()))
            .toArray(String[]::new));
  }

  private static Run runAlone(String... arguments) {
    CommandLine root = new CommandLine(CommandSpec.create());
    Ops.COMMANDS.forEach(root::addSubcommand);
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exit = root.setOut(new PrintWriter(out)).setErr(new PrintWriter(err)).execute(arguments);
    return new Run(exit, out.toString(), err.toString());
  }

  @Test
  void aReleaseSaysWhenCallsWillStopAndHowToEndTheRecovery() {
    answer(200, "{'format':5}"); // Its nodes have yet to meet.
    answer(200, "{'format':6}");
    answer(200, "{'released':1,'end':5,'recovering':1,'recoveryDeadlineMillis':9000000000000}");
    answer(200, "{'released':0,'recovering':0,'end':" + Topology.HASHES + "}");

    assertThat(run("release-calls").out())
        .contains("RECOVERING", "Calls stop at 2255-03-14T16:00:00", "skald end-recovery");
  }

  @Test
  void noShardTakesTheSameCourseIfAnyHasSeenAChange() {
    answer(200, "{'format':6}");
    answer(200, "{'released':1,'changed':0,'end':5}");
    answer(200, "{'released':1,'changed':1,'end':" + Topology.HASHES + "}");
    problem(409, "add --despite-changes");

    Run run = run("release-calls", "--same-course");

    assertThat(run.exit()).isOne();
    assertThat(run.err()).contains("--despite-changes");
    assertThat(requests)
        .filteredOn(request -> request.contains("same-course"))
        .containsExactly("POST /v1/admin/release-calls/5?same-course=true");
  }

  @Test
  void theEndOfARecoveryReachesTheShardsThatLostNothing() {
    answer(200, "{'ended':0,'epoch':0,'end':5}");
    answer(200, "{'ended':1,'epoch':1,'end':" + Topology.HASHES + "}");
    answer(200, "{'ended':0,'epoch':1,'end':" + Topology.HASHES + "}");

    assertThat(run("end-recovery").out()).contains("The recovery has ended");
    assertThat(requests.getLast()).isEqualTo("POST /v1/admin/end-recovery/0?epoch=1");
  }

  @Test
  void theStatusShowsARecoveryAndTheRetentionInForce() {
    String shard = "{'shard':0,'leader':0,'caughtUp':true,'gauges':{'recovering':1,'callsHeld':1}}";
    String node =
        "'reachable':true,'healthy':true,'steady':true,'stats':{'uptimeMillis':1,'heapBytes':1},'shards':["
            + shard
            + "]";
    answer(
        200,
        "{'nodes':[{'node':0,'retentionMillis':86400000,%s},{'node':1,'retentionMillis':604800000,%s}]}"
            .formatted(node, node));
    answer(200, "{}");

    assertThat(run("status").out())
        .contains("RECOVERING", "skald release-calls", "in force: 24h. A raise to 7d holds once");
  }

  @Test
  void aStuckDrainShowsWithItsReason() {
    String directory =
        """
        {'shards':4,'settled':false,'crowdedShards':0,'rebuildsHeld':false,'movesLeft':3,'splitsLeft':1,
         'nodes':[{'name':'n2','state':'draining','alive':true,'leads':0,'leadsNothing':false,'share':0.5,
                   'passedOver':false,'replicas':3,'waitsFor':'no node can take a copy',
                   'relief':'n2 fell behind.'}]}""";
    answer(200, directory);
    answer(200, "{'nodes':[{},{}]}");
    answer(200, directory);

    for (String command : List.of("nodes", "status")) {
      assertThat(run(command).out())
          .contains("3 move(s) and 1 split(s) are left")
          .contains("n2 is draining, with 3 replica(s) left", "no node can take a copy")
          .contains("n2 fell behind.");
    }
  }

  @Test
  void theStatusOfALargeClusterAsksEveryNodeOnlyIfTheDirectoryHasNoSummary() {
    answer(
        200,
        """
        {'pages':25,'nodes':[],'summary':{'nodes':600,'healthy':599,'shards':1800,'leaderless':[5],
         'unwell':[{'name':'n77','state':'silent'}],'retentionMillis':[86400000]}}""");
    answer(200, "{}");
    Run summarised = run("status");
    assertThat(summarised.out())
        .contains("599 of 600 nodes healthy, 1799 of 1800", "at most 24h", "n77 (silent)");
    assertThat(summarised.exit()).isEqualTo(1);
    assertThat(requests).doesNotContain("GET /v1/admin/cluster");

    answers.clear();
    answer(200, "{'pages':25,'nodes':[]}");
    answer(200, "{'nodes':[]}");
    run("status");
    assertThat(requests).contains("GET /v1/admin/cluster");
  }

  @Test
  void textFromUsersCannotControlTheTerminal() {
    answer(
        200,
        """
        {'stalled': [{'type': 't', 'key': 'HOSTILE', 'reason': 'HOSTILE', 'since': 0}],
         'state': {'HOSTILE': 'HOSTILE'}, 'status': 'running', 'reason': 'HOSTILE',
         'entries': [{'time': 0, 'sender': 'HOSTILE', 'body': {'a': 'HOSTILE'}}]}""");
    for (Run run :
        List.of(run("stalled"), run("get", "t/k"), run("saga", "t/k"), run("journal", "t/k"))) {
      assertThat(run.out()).contains("[2J", "é").matches("[ -~é\n]+").doesNotContain("\n\\u202e");
    }
    String json = run("stalled", "--json").out();
    assertThat(json).matches("[ -~]+\n");
    assertThat(Json.tree(json.getBytes(UTF_8)).at("/stalled/0/key").asString()).isEqualTo(HOSTILE);

    answers.clear();
    problem(422, "HOSTILE");
    assertThat(run("call", "t/k", "h").err()).startsWith("skald: refused").matches("[ -~é]+\n");
  }

  @Test
  void aCallIsRepeatedUnderOneKey() {
    answer(503, "{}");
    answer(200, "{'total': 12345678901234567890.10}");
    Run run = run("call", "wallet/a/b", "deposit", "{\"amount\":5}", "--json");
    assertThat(run).isEqualTo(new Run(0, "{\"total\":12345678901234567890.10}\n", ""));
    assertThat(requests)
        .hasSize(2)
        .containsOnly("POST /v1/objects/wallet/a%2Fb/deposit {\"amount\":5}");
    assertThat(headers.getFirst())
        .matches("Bearer secret [-0-9a-f]{36}")
        .isEqualTo(headers.getLast());
  }

  @Test
  void anUnknownOutcomeHasItsOwnExitCodeAndNamesTheKey() {
    problem(503, "no leader");
    Run run = run("call", "wallet/a", "deposit", "--idempotency-key", "k1", "--timeout", "1");
    assertThat(run.exit()).isEqualTo(3);
    assertThat(run.err()).contains("no leader", "idempotency key k1");
  }

  @Test
  void aResumedExportStillFailsForWhatItsFirstPartCouldNotRead() {
    answer(200, "{'objects': [{'key': 'a', 'entries': [{'error': 'no'}]}], 'next': 'c1'}");
    problem(500, "broken");
    answer(200, "{'objects': [{'key': 'b', 'state': {}}]}");
    String cursor = run("export", "wallet").err().replaceFirst("(?s).*(--cursor=\\S+).*", "$1");

    Run rest = run("export", "wallet", cursor);

    assertThat(requests.getLast()).endsWith("cursor=c1");
    assertThat(rest.err()).contains("an earlier part");
    assertThat(rest.exit()).isEqualTo(1);
  }

  @Test
  void aSagaIsShownWithoutItsTimelineToATokenThatMayNotReadJournals() {
    answer(200, "{'status': 'completed'}");
    problem(403, "The token help lacks the scope journal:t");

    Run run = run("saga", "t/1");

    assertThat(run.out()).contains("t/1 is completed");
    assertThat(run.err()).contains("timeline is left out", "journal:t");
    assertThat(run.exit()).isZero();
  }

  @Test
  void aListingAsksAgainForAShardThatDidNotAnswer() {
    problem(503, "Shard 7 did not answer");
    answer(200, "{'sagas': [{'type': 't', 'id': '1', 'status': 'running'}]}");

    assertThat(run("running").out()).contains("t/1   running");
    assertThat(requests).hasSize(2).containsOnly("GET /v1/admin/running?limit=50");
  }

  @Test
  void aPartialListingJoinsShortPagesAndOwnsUpToMissingShards() {
    answer(200, "{'sagas': [], 'next': 'c1', 'unavailable': [7]}");
    answer(200, "{'sagas': [{'type': 't', 'id': '1', 'status': 'running'}], 'next': 'c2'}");
    Run run = run("running", "--limit", "1", "--partial");
    assertThat(requests)
        .containsExactly(
            "GET /v1/admin/running?partial=true&limit=1",
            "GET /v1/admin/running?partial=true&limit=1&cursor=c1");
    assertThat(run.out()).contains("t/1   running", "did not answer: [7]", "--cursor=c2");
    assertThat(run.exit()).isEqualTo(1);
  }

  @Test
  void aNodeThatAnswersTheOperatorIsNotAssumedLost() throws IOException {
    Files.writeString(
        dir.resolve("cluster.json"),
        "{\"adminToken\": \"secret\", \"nodes\": [{\"name\": \"n3\", \"http\": \"" + url + "\"}]}");
    answer(200, "{'name': 'n3'}");
    Run run = run("assume-lost", "n3", "--confirm", "n3");
    assertThat(run.err()).contains("n3 still answers");
    assertThat(run.exit()).isEqualTo(1);
    assertThat(requests).containsExactly("GET /v1/admin/node");
  }

  @Test
  void aRebuildThatFindsNoDirectoryNamesTheWayOut() {
    problem(503, "no leader");
    Run run = run("rebuild", "--timeout", "1");
    assertThat(run.exit()).isEqualTo(3);
    assertThat(run.err()).contains("skald status", "skald assume-lost");
  }

  @Test
  void assumeLostNeedsTheNodesNameTwice() {
    answer(200, "{'lost': 'n3', 'told': ['n1'], 'unreachable': ['n2']}");
    for (Run refused :
        List.of(run("assume-lost", "n3"), run("assume-lost", "n3", "--confirm", "n2"))) {
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("can lose acknowledged writes", "--confirm n3");
    }
    assertThat(requests).isEmpty();
    Run run = run("assume-lost", "n3", "--confirm", "n3");
    assertThat(requests).containsExactly("POST /v1/admin/assume-lost/n3");
    assertThat(run.out()).contains("to be lost: n1", "can be reached: n2");
    assertThat(run.out()).contains("WHAT WAITS", "release-calls --same-course", "RISK");
    assertThat(run.exit()).isEqualTo(1);
  }

  @Test
  void resolveNeedsExactlyOneOutcome() {
    answer(200, "{}");
    assertThat(run("resolve", "t/k", "c").exit()).isEqualTo(2);
    assertThat(run("resolve", "t/k", "c", "--applied", "--not-applied").exit()).isEqualTo(2);
    assertThat(run("resolve", "t/k", "c", "--applied", "--result", "ch_1").err())
        .contains("quotes");
    assertThat(run("resolve", "t/k", "c", "--applied", "--result", "\"ch_1\"").exit()).isZero();
    assertThat(requests)
        .containsExactly("POST /v1/admin/resolve/t/k/c {\"applied\":true,\"result\":\"ch_1\"}");
  }

  @Test
  void aResolutionsNumbersAreSentAsTheyWereGiven() throws IOException {
    answer(200, "{}");
    String outcome = "\"applied\":true,\"result\":[-0.0,12.50]}";
    Path file = dir.resolve("outcomes.jsonl");
    Files.writeString(file, "{\"type\":\"t\",\"key\":\"k\",\"call\":\"c\"," + outcome);

    assertThat(run("resolve", "t/k", "c", "--applied", "--result=[-0.0,12.50]").exit()).isZero();
    assertThat(run("bulk", "resolve", "--file=" + file, "--yes").exit()).isZero();

    assertThat(requests).hasSize(2).containsOnly("POST /v1/admin/resolve/t/k/c {" + outcome);
  }

  @Test
  void aTokenFileReadsTheSameHoweverItWasSaved() throws IOException {
    answer(200, "{'state': {}}");
    Path file = Files.writeString(dir.resolve("token"), "\uFEFF# admin\r\n\r\n other \r\n");
    assertThat(runAlone("get", "t/k", "--url", url + "/", "--token-file", file.toString()).exit())
        .isZero();
    assertThat(headers).containsExactly("Bearer other null");
  }

  @Test
  void mistakesAreNamedWithoutQuotingSecrets() throws IOException {
    assertThat(runAlone("status").err()).contains("--dir", "--token-file");
    assertThat(run("get", "wallet").err()).contains("TYPE/KEY");
    Files.writeString(dir.resolve("cluster.json"), "{\"adminToken\": secret}");
    assertThat(run("status").err())
        .contains("not valid JSON")
        .doesNotContain("secret\n", "secret'");
    assertThat(requests).isEmpty();
  }

  @Test
  void bulkActsOnlyOnWhatMatchesAndOnlyWhenConfirmed() {
    String first =
        """
        {'stalled': [{'type': 'wallet', 'key': 'a/b', 'reason': 'closed', 'refused': 'm1'},
                     {'type': 'wallet', 'key': 'a/b', 'reason': 'closed too'},
                     {'type': 'wallet', 'key': 'c', 'reason': 'other'}], 'next': 'c1'}""";
    answer(200, first);
    answer(200, "{'stalled': [{'type': 'stock', 'key': 's', 'reason': 'closed'}]}");
    assertThat(run("bulk", "retry", "--reason=closed").out()).contains("would retry 2 in all");
    assertThat(requests).allMatch(request -> request.startsWith("GET"));

    for (String verb : List.of("retry", "dismiss")) {
      answers.clear();
      answer(200, first);
      answer(200, "{}");
      assertThat(run("bulk", verb, "--type=wallet", "--reason=closed", "--yes").exit()).isZero();
    }
    assertThat(requests)
        .filteredOn(request -> request.startsWith("POST"))
        .containsExactly(
            "POST /v1/admin/retry/wallet/a%2Fb", "POST /v1/admin/dismiss/wallet/a%2Fb/m1");
  }

  @Test
  void bulkCancelReportsEachFailureAndAnyShardThatItMissed() {
    answer(
        200,
        """
        {'sagas': [{'type': 't', 'id': 'old', 'status': 'running', 'step': 'pay', 'startedAt': 1},
          {'type': 't', 'id': 'new', 'status': 'running', 'step': 'pay', 'startedAt': NOW},
          {'type': 't', 'id': 'ahead', 'status': 'running', 'step': 'ship', 'startedAt': 1}],
         'unavailable': [7]}"""
            .replace("NOW", Long.toString(System.currentTimeMillis())));
    problem(409, "it has been decided");

    Run run = run("bulk", "cancel", "--type=t", "--step=pay", "--older-than=600", "--yes");

    assertThat(requests).hasSize(2).endsWith("POST /v1/admin/cancel/t/old/pay");
    assertThat(run.out()).contains("t/old", "it has been decided", "0 of 1", "Incomplete");
    assertThat(run.exit()).isEqualTo(1);
    assertThat(run("bulk", "cancel", "--yes").err()).contains("needs --type");
  }

  @Test
  void bulkRetryReportsTheCallsThatWereNotSent() {
    answer(200, "{'stalled': [{'type': 'run', 'key': 'may'}]}");
    answer(
        200, "{'retried': 0, 'notSent': [{'call': 'k1', 'reason': 'too old'}], 'moreNotSent': 2}");

    Run run = run("bulk", "retry", "--yes");

    assertThat(run.out())
        .contains("run/may", "k1 is NOT sent again", "too old", "2 more", "0 of 1");
    assertThat(run.exit()).isEqualTo(1);
  }

  @Test
  void aRetryThatMayHaveRunIsNotSentAgain() {
    problem(429, "busy");
    problem(503, "the leader changed");
    answer(200, "{}");

    assertThat(run("retry", "run/may").exit()).isEqualTo(3);
    assertThat(requests).hasSize(2);
  }

  @Test
  void bulkResolveSendsNothingUnlessEveryLineIsRight() throws IOException {
    answer(200, "{}");
    Path file = dir.resolve("outcomes.jsonl");
    String good =
        "\uFEFF{'type':'t','key':'1','call':'k1','reason':'x','otherKeys':{},'applied':true,'result':'ch'}\r\n\r\n";
    String bad = "{'type':'t','key':'2','call':'k2','applied':'no'}";
    Files.writeString(file, (good + bad).replace('\'', '"'));
    assertThat(run("bulk", "resolve", "--file=" + file, "--yes").err())
        .contains("line 3", "applied");
    for (String outcome :
        List.of(
            "false,'Repeat':true",
            "false,'repeat':'true'",
            "true,'repeat':true",
            "false,'afterAttempt':'7'",
            "false,'result':1")) {
      Files.writeString(file, (good + bad.replace("'no'", outcome)).replace('\'', '"'));
      assertThat(run("bulk", "resolve", "--file=" + file, "--yes").err()).contains("line 3");
    }
    assertThat(requests).isEmpty();

    Files.writeString(
        file, (good + bad.replace("'no'", "false,'afterAttempt':7")).replace('\'', '"'));
    assertThat(run("bulk", "resolve", "--file=" + file, "--yes").out()).contains("2 of 2");
    assertThat(requests)
        .containsExactlyInAnyOrder(
            "POST /v1/admin/resolve/t/1/k1 {\"applied\":true,\"result\":\"ch\"}",
            "POST /v1/admin/resolve/t/2/k2 {\"applied\":false,\"afterAttempt\":7}");
  }
}
