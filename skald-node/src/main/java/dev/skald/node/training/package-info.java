/** The made-up application of the training run, with its clients and its outside service. */
package dev.skald.node.training;
