package dev.skald.core.time;

import java.util.function.BooleanSupplier;

/**
 * A test of the times that a batch has used, to be made once a peer has answered a later frame.
 *
 * @param followersCanTell whether a follower refuses the batch by itself if the test would fail, so
 *     that the batch may be sent meanwhile
 */
public record TimeCheck(BooleanSupplier timeWasRight, boolean followersCanTell) {}
