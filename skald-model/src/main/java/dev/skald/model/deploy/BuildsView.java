package dev.skald.model.deploy;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The directory's answer about the builds that nodes run.
 *
 * @param format the format version in use
 * @param heard whether every live node has the latest {@link Agreement}
 * @param next the announced build
 * @param leaving the parts that some node has and the announced build lacks, and the commands whose
 *     results it could not read
 * @param routes see {@link PlanRoutes}. Null from a release that has none.
 */
public record BuildsView(
    int format,
    boolean heard,
    List<Node> nodes,
    @Nullable String next,
    List<String> leaving,
    @Nullable Map<String, Integer> routes) {

  /**
   * One node, as it last reported.
   *
   * @param build its manifest's digest
   * @param format the newest format version that it knows
   */
  public record Node(int id, String build, int format) {}
}
