/** The kinds of frame that nodes send each other, and their common header. */
package dev.skald.core.frame;
