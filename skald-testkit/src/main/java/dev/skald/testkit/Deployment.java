package dev.skald.testkit;

import dev.skald.api.App;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.deploy.Announcement;
import dev.skald.model.deploy.BuildsView;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.UpgradeCheck;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayDeque;
import java.util.Deque;
import tools.jackson.databind.JsonNode;

/**
 * A build on its way onto the nodes, from {@link Sim#deploy}. Between calls of {@link #nextNode},
 * some nodes run the old build and some the new, and the test may do anything with them.
 */
public final class Deployment {
  private static final long DRAIN_MILLIS = 120_000;

  /** Under faults the nodes may never all be well at once, and then the next goes regardless. */
  private static final long STEADY_MILLIS = 10_000;

  private final Cluster cluster;
  private final Caller caller;
  private final App app;
  private final Deque<Node> waiting;
  private boolean finished;

  Deployment(Cluster cluster, Caller caller, App app) {
    this.cluster = cluster;
    this.caller = caller;
    this.app = app;
    waiting = new ArrayDeque<>(cluster.nodes());
  }

  void check(Manifest build, boolean force) {
    UpgradeCheck check = new UpgradeCheck(new Operator(), build);
    if (force) {
      check.force();
    } else {
      check.run(DRAIN_MILLIS, DRAIN_MILLIS);
    }
  }

  /** Restarts one more node on the new build. Returns false if there was none left. */
  public boolean nextNode() {
    Node node = waiting.poll();
    if (node == null) {
      return false;
    }
    cluster.time().runUntil(cluster::healthy, STEADY_MILLIS);
    node.install(app);
    if (node.up()) {
      node.crash();
      node.start();
    }
    return true;
  }

  /** Restarts the remaining nodes, and waits until all that the new build has is in use. */
  public void finish() {
    while (nextNode()) {
      cluster.time().runFor(100);
    }
    Operator operator = new Operator();
    for (BuildsView view = operator.ask("builds", Bytes.EMPTY);
        !view.heard() || view.next() != null;
        view = operator.ask("builds", Bytes.EMPTY)) {
      operator.sleep(250);
    }
    finished = true;
  }

  /** Until this holds, clients may get either build's plans, even if every node has restarted. */
  boolean finished() {
    return finished;
  }

  private final class Operator implements UpgradeCheck.Cluster {
    BuildsView ask(String verb, byte[] body) {
      Request request = Request.cluster(verb, "", body);
      Response response = caller.ask(request);
      if (response.code() == ResultCode.CONFLICT) {
        throw new UpgradeCheck.Refused(Caller.detail(response));
      } else if (!response.code().succeeded()) {
        throw Caller.failure(request, response);
      }
      return Json.read(response.body(), BuildsView.class);
    }

    @Override
    public BuildsView announce(Announcement next) {
      return ask("announce", Json.write(next));
    }

    @Override
    public void withdraw() {
      ask("withdraw", Bytes.EMPTY);
    }

    @Override
    public JsonNode needs(String cursor) {
      return caller.expectSuccess(Request.ListNeeds.from(cursor));
    }

    @Override
    public long millis() {
      return cluster.time().trueMillis();
    }

    @Override
    public void sleep(long millis) {
      cluster.time().runFor(millis);
    }
  }
}
