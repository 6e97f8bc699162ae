package dev.skald.model.catalog;

import dev.skald.api.Action;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.HttpAction;
import dev.skald.api.Service;
import dev.skald.model.json.Json;
import dev.skald.model.value.ValueCodec.Role;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One service, and the actions declared in its type. */
public final class ServiceModel {
  private final Service<?> service;
  private final Map<String, ActionModel> actions = new LinkedHashMap<>();

  private final int attemptMeasures;

  ServiceModel(Service<?> service, Codecs codecs, Measures measures) {
    attemptMeasures = measures.add(Measures.Kind.ATTEMPT, service.name(), "");
    this.service = service;
    for (Class<?> type : Declarations.nested(service.type(), Action.class)) {
      if (!Json.typeArgument(type, Action.class, 0).getRawClass().isInstance(service.instance())) {
        throw new IllegalArgumentException(
            type.getName() + " must be an action of the service that it is declared in");
      }
      if (overridesRun(type)) {
        throw new IllegalArgumentException(
            type.getName() + " is an HttpAction, so it must not have a run method");
      }
      if (ExternalRead.class.isAssignableFrom(type) && ExternalStep.class.isAssignableFrom(type)) {
        throw new IllegalArgumentException(
            type.getName()
                + " is an ExternalRead, which has no undo, so it can't be an ExternalStep");
      }
      ActionModel action =
          new ActionModel(
              service.name(),
              Declarations.storedName(type),
              type,
              codecs.codec(type),
              codecs.codec(Json.typeArgument(type, Action.class, 1), Role.MESSAGE));
      Declarations.putOnce(actions, action.name(), action, service.name() + " action");
    }
  }

  private static boolean overridesRun(Class<?> type) {
    return HttpAction.class.isAssignableFrom(type)
        && Arrays.stream(type.getMethods())
            .anyMatch(
                method ->
                    method.getName().equals("run")
                        && method.getParameterCount() == 2
                        && method.getDeclaringClass() != HttpAction.class
                        && method.getDeclaringClass() != Action.class);
  }

  public Service<?> service() {
    return service;
  }

  /** A position among the {@link Measures}. */
  public int measureOfAttempt(Measures.Outcome outcome) {
    return attemptMeasures + outcome.ordinal();
  }

  public Collection<ActionModel> actions() {
    return actions.values();
  }

  public @Nullable ActionModel action(String name) {
    return actions.get(name);
  }

  /** What the application must add to this service's declaration, if anything. */
  public Optional<String> missingDeclaration() {
    if (!actions.isEmpty() && actions().stream().allMatch(ActionModel::onlyReads)) {
      return Optional.empty();
    } else if (service.keys().lifetime() == null) {
      return Optional.of(
          "Service "
              + service.name()
              + " does not declare how long it remembers an idempotency key, so no call in doubt"
              + " can be repeated. Add withKeyLifetime(...) or withKeys(...) to its Service.of(...),"
              + " as the service's documentation says");
    } else if (service.keys().account() == null && hidesCredentials()) {
      return Optional.of(
          "Service "
              + service.name()
              + " names no account, and Skald can't see the login of its blocking code or TLS context,"
              + " so a call in doubt could be repeated at another account. Add withAccount(name) to its"
              + " Service.of(...), and change that name whenever the account changes");
    }
    return Optional.empty();
  }

  private boolean hidesCredentials() {
    return service.tls() != null
        || actions().stream()
            .anyMatch(action -> !action.onlyReads() && BlockingEffects.areMadeBy(action.type()));
  }

  /** The age from which a call is no longer repeated, since the service may soon forget its key. */
  public long oldestKeyMillis() {
    return service().keyLifetime().toMillis() / 10 * 9;
  }
}
