package dev.skald.node;

import dev.skald.model.catalog.Catalog;
import dev.skald.node.config.ConfigException;
import java.nio.file.Path;
import java.util.List;

/**
 * What a build's services leave undeclared. The build writes it as JSON beside its manifest.
 *
 * @param required a sentence, with its mend, for each declaration that a service must have
 */
public record MissingDeclarations(List<String> required) {
  /**
   * With this system property set to true, a node refuses to start with any. {@code skald node}
   * sets it, since no {@code skald upgrade} checks the builds of containers and service managers.
   */
  public static final String REFUSE_PROPERTY = "skald.requireDeclarations";

  public static MissingDeclarations of(Catalog catalog) {
    return new MissingDeclarations(
        catalog.services().stream().flatMap(each -> each.missingDeclaration().stream()).toList());
  }

  void refuseIfAsked() {
    if (!required.isEmpty() && Boolean.getBoolean(REFUSE_PROPERTY)) {
      throw new ConfigException(String.join(". ", required));
    }
  }

  public static Path beside(Path manifest) {
    return manifest.resolveSibling("omissions.json");
  }
}
