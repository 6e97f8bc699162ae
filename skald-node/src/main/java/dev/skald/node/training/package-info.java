/**
 * The training run: a short-lived cluster with a made-up application, from which the JVM learns
 * which classes a node loads and which code it runs most.
 */
package dev.skald.node.training;
