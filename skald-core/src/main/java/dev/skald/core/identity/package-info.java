/** Sees that a saga's id and a call's name are used once, and makes calls' keys from them. */
package dev.skald.core.identity;
