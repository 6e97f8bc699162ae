package dev.skald.node;

import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.ServiceModel;
import java.nio.file.Path;
import java.util.List;

/**
 * What a build's services leave undeclared. The build writes it as JSON beside its manifest.
 *
 * @param required a sentence, with its mend, for each declaration that a service must have
 * @param withoutAccount the names of the services that declare no account
 */
public record MissingDeclarations(List<String> required, List<String> withoutAccount) {
  public static MissingDeclarations of(Catalog catalog) {
    return new MissingDeclarations(
        catalog.services().stream().flatMap(each -> each.missingDeclaration().stream()).toList(),
        catalog.services().stream()
            .map(ServiceModel::service)
            .filter(service -> service.keys().account() == null)
            .map(service -> service.name())
            .toList());
  }

  public static Path beside(Path manifest) {
    return manifest.resolveSibling("omissions.json");
  }
}
