package dev.skald.cli.ops;

import java.util.List;

/** The operator's commands, for the root command to list. */
public final class Ops {
  public static final List<Class<?>> COMMANDS =
      List.of(
          StatusCommand.class,
          FoundCommand.class,
          GuardCommand.class,
          NodesCommand.class,
          DrainCommand.class,
          RebuildCommand.class,
          LeadNothingCommand.class,
          SplitCommand.class,
          CallCommand.class,
          GetCommand.class,
          JournalCommand.class,
          SagaCommand.class,
          SchedulesCommand.class,
          ObjectsCommand.class,
          SagasCommand.class,
          FindCommand.class,
          ExportCommand.class,
          FollowCommand.class,
          RunningCommand.class,
          RouteCommand.class,
          StalledCommand.class,
          RetryCommand.class,
          ReleaseCallsCommand.class,
          EndRecoveryCommand.class,
          PauseCommand.class,
          ResumeCommand.class,
          CancelCommand.class,
          PurgeCommand.class,
          ResolveCommand.class,
          DismissCommand.class,
          BulkCommand.class,
          AssumeLostCommand.class);

  private Ops() {}
}
