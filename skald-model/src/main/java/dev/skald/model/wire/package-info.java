/** The binary encoding under every stored row, log entry and frame. */
package dev.skald.model.wire;
