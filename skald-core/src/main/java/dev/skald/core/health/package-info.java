/** What a node says of itself: whether it is alive, ready, slow, or safe to stop. */
package dev.skald.core.health;
