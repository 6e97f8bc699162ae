package dev.skald.simulation.planted;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import java.lang.reflect.Method;
import java.util.List;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** A program that runs tests, each given as {@code package.Class#method}, until one fails. */
public final class NamedTests implements TestExecutionListener {
  /** Begins the line that reports a failure. */
  static final String FAILED = "Test failed: ";

  public static void main(String[] tests) throws ClassNotFoundException {
    var request = LauncherDiscoveryRequestBuilder.request();
    for (String test : tests) {
      String[] parts = test.split("#", 2);
      Class<?> type = Class.forName(parts[0]);
      List<Method> methods =
          ReflectionSupport.findMethods(
              type, method -> method.getName().equals(parts[1]), HierarchyTraversalMode.TOP_DOWN);
      if (methods.isEmpty()) {
        throw new IllegalArgumentException("There is no test " + test);
      }
      methods.forEach(method -> request.selectors(selectMethod(type, method)));
    }
    LauncherFactory.create().execute(request.build(), new NamedTests());
    System.exit(0);
  }

  @Override
  @SuppressWarnings("SystemExitOutsideMain") // The other cases would only cost time.
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (result.getStatus() == TestExecutionResult.Status.FAILED) {
      System.out.println(FAILED + test.getUniqueId());
      result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
      System.exit(1);
    }
  }
}
