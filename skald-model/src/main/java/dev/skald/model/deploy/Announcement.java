package dev.skald.model.deploy;

/**
 * Tells the directory which build is about to be deployed. From then on, clients start only plans
 * and call only handlers that this build has too.
 *
 * @param firm whether handlers, too, must stop making work for parts that the build lacks
 * @param force whether to accept a build that can't read all that may be stored
 */
public record Announcement(Manifest build, boolean firm, boolean force) {}
