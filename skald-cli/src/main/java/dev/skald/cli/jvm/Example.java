package dev.skald.cli.jvm;

/**
 * The application that a cluster runs unless {@code --main} names another.
 *
 * @param providerClass the main class of its simulated payment provider, which takes {@code --port}
 */
public record Example(String mainClass, String providerClass) {}
